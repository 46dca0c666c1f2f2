"""Until format version 3 is active, a replica may run a build that detects no rollback."""

import pytest

from support.history import submit_history
from support.previous_release import get_release_program, restart_processes, start_release_cluster
from support.rollback import read_balance, revert_to_snapshot, roll_back_after_transfers, take_snapshot


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an earlier build answers at once after a rollback"
)
def test_reverted_replica_of_an_earlier_build_hides_no_receipted_transfer(tmp_path):
    with start_release_cluster(tmp_path, 2) as cluster:
        restart_processes(cluster, "r1", "r2")
        history = roll_back_after_transfers(cluster, should_reboot=True, program=get_release_program(2))
        assert read_balance(cluster, "r2", timeout_seconds=100) in (None, 3 * len(history))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an earlier build leaves the volatile record unchanged"
)
def test_replica_reverted_to_its_downgrade_hides_no_receipted_transfer(tmp_path):
    with start_release_cluster(tmp_path, 2) as cluster:
        cluster.expect_violation = True
        client = cluster.connect_client("bank01")
        restart_processes(cluster, "r0", "r2")
        cluster.stop_replica("r2")
        submit_history(client, "lagging", batch_count=1)
        cluster.stop_replica("r0")
        snapshot = take_snapshot(cluster, "r0")
        cluster.start_replica("r0", program=get_release_program(2))
        history = submit_history(client, "receipted", batch_count=1)
        cluster.kill_replicas("r0", "r1")
        revert_to_snapshot(cluster, "r0", snapshot)
        for name in ("r0", "r2"):
            cluster.start_replica(name)
        assert read_balance(cluster, "r2", timeout_seconds=100) in (None, 2 * len(history))
