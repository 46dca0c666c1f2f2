"""Disks that are reverted to a time at which their replica ran an earlier release."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.history import check_receipts, submit_history
from support.previous_release import (
    REPLICA_NAMES,
    get_release_program,
    restart_processes,
    start_release_cluster,
)
from support.programs import wait_until
from support.rollback import (
    find_volatile_record,
    read_balance,
    revert_to_snapshot,
    roll_back_after_transfers,
    take_snapshot,
)


def test_machine_reverted_to_before_the_upgrade_hides_no_receipt(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        cluster.expect_violation = True
        restart_processes(cluster, "r1", "r2")
        cluster.stop_replica("r0")
        snapshot = take_snapshot(cluster, "r0")
        cluster.start_replica("r0")
        cluster.wait_until_healthy()
        client = cluster.connect_client("bank01")
        wait_until(
            lambda: all(cluster.get_metric(name, "lemark_format_version") == 5 for name in REPLICA_NAMES),
            "format version 5 is active",
        )
        # A co-signature of r0 in the latest certificate of r2 would reveal the rollback to r0.
        cluster.stop_replica("r0")
        check_receipts(cluster, "r2", submit_history(client, "upgraded", batch_count=1))
        cluster.stop_replica("r2")
        cluster.start_replica("r0")
        record_paths = find_volatile_record(cluster, "r0")
        history = submit_history(client, "receipted", batch_count=1)
        cluster.kill_replicas("r0", "r1")

        revert_to_snapshot(cluster, "r0", snapshot)
        for path in record_paths:
            path.unlink()
        cluster.start_replica("r2")
        with ThreadPoolExecutor(1) as executor:
            # After an election, r2 would wait for a commit and give no answer either way.
            balance = executor.submit(read_balance, cluster, "r2")
            cluster.start_replica("r0", program=get_release_program())
        assert balance.result() is None

        cluster.stop_replica("r0")
        cluster.start_all()
        cluster.wait_until_healthy()
        for name in REPLICA_NAMES:
            check_receipts(cluster, name, history)


def test_record_from_before_a_downgrade_confirms_no_later_state(tmp_path):
    with start_release_cluster(tmp_path) as cluster:
        restart_processes(cluster, "r0")
        restart_processes(cluster, "r0", program=get_release_program())
        restart_processes(cluster, "r2")
        roll_back_after_transfers(cluster, should_reboot=False)
        assert read_balance(cluster, "r2") is None


@pytest.mark.parametrize("upgraded_names", [("r0",), ("r0", "r2"), ("r0", "r1")], ids="-".join)
def test_replica_reverted_with_its_memory_waits_for_the_previous_release(tmp_path, upgraded_names):
    """Only r1 has the last transfers, and it starts 3 s after the others."""
    programs = {name: None if name in upgraded_names else get_release_program() for name in REPLICA_NAMES}
    with start_release_cluster(tmp_path, settings={"election_timeout_ms": 1000}) as cluster:
        restart_processes(cluster, *upgraded_names)
        history = roll_back_after_transfers(cluster, False, includes_memory=True, program=programs["r2"])
        time.sleep(3)
        cluster.start_replica("r1", program=programs["r1"])
        cluster.wait_until_healthy()
        for name in REPLICA_NAMES:
            check_receipts(cluster, name, history)
