"""A replica repairs any number of damaged snapshot pieces without a restart by an operator."""

import dataclasses
import os

import pytest

from support.history import submit_history
from support.programs import wait_until

SETTINGS = {"snapshot_interval_entry_count": 2000, "segment_bytes": 16384}
# Of the pieces in this test, only runs are larger.
MIN_RUN_BYTES = 8000


@pytest.mark.parametrize("has_certified_file", [True, False])
def test_damaged_runs_cost_at_most_one_reload(start_cluster, has_certified_file):
    """The log of r2 does not reach back to genesis, and its retries read every run."""
    cluster = start_cluster(settings=SETTINGS)
    client = cluster.connect_client("bank01")
    history = []

    def submit_until_two_snapshots():
        history.extend(submit_history(client, f"old-{len(history)}", batch_count=1))
        return cluster.get_metric("r2", "lemark_events_total", event="snapshot_certified") >= 2

    while not submit_until_two_snapshots():
        pass
    retries = [transfer for transfer, _ in history[::200]]
    client.submit_transfers([dataclasses.replace(retries[0], reference="with retries"), *retries])
    history += submit_history(client, "new", batch_count=1)
    commit_index = history[-1][1].index
    wait_until(lambda: cluster.get_metric("r2", "lemark_durable_index") > commit_index, "r2 has the retries")
    cluster.kill_replicas("r2")
    data_directory = cluster.directory / "data/r2"
    min(data_directory.glob("log/*.log")).unlink()
    for path in data_directory.glob("snapshots/pieces/" + "?" * 64):
        if path.stat().st_size >= MIN_RUN_BYTES:
            os.truncate(path, path.stat().st_size // 2)
    if not has_certified_file:
        (data_directory / "snapshots/certified").unlink()

    cluster.start_replica("r2")
    cluster.wait_until_healthy()
    assert cluster.read_log("r2").count("reloading from the disk") <= int(has_certified_file)
    balance = cluster.run_json("balance", "--account=bank02", "--currency=EUR", "--replica=r2")
    assert balance["balance_minor"] == len(history) + 1
