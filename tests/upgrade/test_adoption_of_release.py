"""The archives of the previous release are certified after an upgrade, and a wiped replica adopts them."""

import json
import shutil
from contextlib import ExitStack

from support.cluster import Cluster
from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.previous_release import PreviousReleaseCluster, build_previous_release
from support.programs import reserve_ports, wait_until


def test_history_that_each_replica_has_cut_differently_is_adopted(tmp_path, archives):
    build_previous_release()
    old, new = PreviousReleaseCluster(tmp_path / "cluster"), Cluster(tmp_path / "cluster")
    # A restart cuts a segment at the latest snapshot.
    settings = SMALL_HISTORY | {"snapshot_interval_entry_count": 70, "history.segment_entry_count": 256}
    with reserve_ports(11) as ports, ExitStack() as stack:
        stack.callback(new.tear_down)
        layout = ("--replicas", 3, "--members", 2, "--base-port", ports[0])
        old.start_all(*layout, format_directories_option(archives), settings=settings)
        client, history = new.connect_client("bank01"), []
        for name in old.get_replica_names():
            history += submit_history(client, name, batch_count=5)
            old.stop_replica(name)
            old.start_all()
        history += submit_history(client, "last")
        wait_until_evicted(old)
        old.stop_all()

        new.start_all()
        min_index = history[-1][1].index - 256
        for name in ("r0", "r1"):
            wait_until(lambda: get_history_metric(new, name, "certified_index") > min_index, "certification")
        new.stop_replica("r2")
        shutil.rmtree(new.directory / "data/r2")
        new.start_all()
        wait_until(lambda: "from the certified catalog" in new.read_log("r2"), "r2 adopts the history")
        assert "rebuilt entries 1 to" not in new.read_log("r2").rpartition("serves clients")[2]
        check_receipts(new, "r2", history)
        lines = new.run_command("watch", "--member", "bank02", "--no-follow", "--json").stdout.splitlines()
        references = [json.loads(line)["reference"] for line in lines]
        assert references == [transfer.reference for transfer, _ in history]
