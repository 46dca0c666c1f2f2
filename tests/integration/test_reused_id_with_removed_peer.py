"""Before an ID passes on, the live validator awaits no trace of a removed replica."""

import shutil

from support.change_submitter import ChangeSubmitter
from support.governance import apply_change, replace_replica, run_transfer, select_leader
from support.programs import wait_until
from support.traces import fetch_final_status, fetch_status, index_replicas, run_validator


def test_new_holder_is_not_charged_when_a_removed_peer_starts_later(cluster, tmp_path):
    fetch_final_status(cluster)
    cluster.stop_replica("r0")
    wait_until(lambda: fetch_status(cluster)["replicas"][0]["silent"], "the validator has read r0's stop")
    for name in ("validator", "r2"):
        cluster.stop_replica(name)
    # Only r1 cites this process of r0, which must lead, since a commit need not cite a co-signature.
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    select_leader(cluster, "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.stop_replica("r0")
    cluster.start_replica("r2")
    cluster.wait_until_healthy()
    replace_replica(cluster, "r0")
    cluster.stop_replica("r1")
    apply_change(cluster, "--remove-replica", "r1", "--allow-site-majority")
    ChangeSubmitter(cluster).use_replica_ids(range(4, 64))
    replace_replica(cluster, "r3")
    genesis_path = shutil.copy(cluster.genesis_path, tmp_path)
    history_path = shutil.copy(cluster.directory / "history.txt", tmp_path)
    with run_validator(cluster, cluster.directory / "traces/validator", genesis_path=genesis_path):
        event_count = index_replicas(fetch_final_status(cluster))["r1"]["event_count"]
        (cluster.directory / "history.txt").unlink()
        cluster.run_command("cluster", "start", "--replica", "r1", "--timeout", 1, check=False)
        shutil.copy(history_path, cluster.directory)

        def fetch_if_checked():
            report = fetch_status(cluster)
            verdict = index_replicas(report)["r1"]
            is_checked = verdict["event_count"] > event_count and not (verdict["silent"] or report["behind"])
            return report if is_checked or report["violations"] else None

        report = wait_until(fetch_if_checked, "the validator has checked the trace of r1")
    cluster.stop_all()
    assert report["violations"] == []
