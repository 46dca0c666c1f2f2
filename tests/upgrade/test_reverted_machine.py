"""Disks that are reverted to a time at which their replica ran an earlier release."""

from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest

from support.governance import run_transfer
from support.history import check_receipts, submit_history
from support.previous_release import (
    REPLICA_NAMES,
    get_release_program,
    restart_processes,
    start_release_cluster,
)
from support.programs import find_free_ports, wait_until
from support.raw_client import RawClient
from support.rollback import (
    find_volatile_record,
    read_balance,
    revert_to_snapshot,
    roll_back_after_transfers,
    take_snapshot,
)


@pytest.mark.parametrize("format_version", [1, 2])
def test_machine_reverted_to_before_the_upgrade_hides_no_receipt(tmp_path, format_version):
    with start_release_cluster(tmp_path, format_version) as cluster:
        cluster.expect_violation = True
        restart_processes(cluster, "r1", "r2")
        cluster.stop_replica("r0")
        snapshot = take_snapshot(cluster, "r0")
        cluster.start_replica("r0")
        cluster.wait_until_healthy()
        client = cluster.connect_client("bank01")
        wait_until(
            lambda: all(cluster.get_metric(name, "lemark_format_version") == 3 for name in REPLICA_NAMES),
            "format version 3 is active",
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
            cluster.start_replica("r0", program=get_release_program(format_version))
        assert balance.result() is None
        wait_until(lambda: "r0 runs a build before" in cluster.read_log("r2"), "r2 reports the earlier build")

        cluster.stop_replica("r0")
        cluster.start_all()
        cluster.wait_until_healthy()
        for name in REPLICA_NAMES:
            check_receipts(cluster, name, history)


def test_record_from_before_a_downgrade_confirms_no_later_state(tmp_path):
    with start_release_cluster(tmp_path, 2) as cluster:
        restart_processes(cluster, "r0")
        restart_processes(cluster, "r0", program=get_release_program(2))
        restart_processes(cluster, "r2")
        roll_back_after_transfers(cluster, should_reboot=False)
        assert read_balance(cluster, "r2") is None


def test_replica_with_only_a_snapshot_does_not_count_a_reverted_machine(tmp_path):
    with start_release_cluster(tmp_path, 2, settings={"snapshot_interval_entry_count": 300}) as cluster:
        cluster.expect_violation = True
        restart_processes(cluster, "r1", "r2")
        cluster.stop_replica("r0")
        disk_snapshot = take_snapshot(cluster, "r0")
        cluster.start_replica("r0")
        wait_until(lambda: cluster.get_metric("r1", "lemark_format_version") == 3, "version 3 is active")

        # r2 cannot reach the leader r1, so it gets a snapshot from r0, and no frame.
        closed_address = f"127.0.0.1:{find_free_ports(1)[0]}"
        cluster.stop_replica("r1")
        cluster.start_replica("r1", {"peer_addresses.r2": closed_address})
        cluster.wait_until_healthy("r0", "r2")
        run_transfer(cluster, "bank01", "bank02", check=True)
        cluster.stop_replica("r2")
        cluster.wait_until_healthy("r0", "r1")
        cluster.run_command("replica", "transfer-leadership", "--to", "r1")
        submit_history(cluster.connect_client("bank01"), "missed", batch_count=9)
        cluster.start_replica("r2", {"peer_addresses.r1": closed_address})
        wait_until(lambda: "installed the snapshot" in cluster.read_log("r2"), "r2 has a snapshot")
        cluster.stop_replica("r2")
        run_transfer(cluster, "bank01", "bank02", check=True)

        record_paths = find_volatile_record(cluster, "r0")
        cluster.kill_replicas("r0", "r1")
        revert_to_snapshot(cluster, "r0", disk_snapshot)
        for path in record_paths:
            path.unlink()
        cluster.start_replica("r2")
        reader = RawClient(cluster, "r2", "bank02")
        codes = set()

        def has_refused_r0():
            codes.add(reader.start_call("GetBalance", account="bank02", currency="EUR").code())
            return grpc.StatusCode.OK in codes or "r0 runs a build before" in cluster.read_log("r2")

        with ThreadPoolExecutor(1) as executor:
            executor.submit(cluster.start_replica, "r0", program=get_release_program(2))
            wait_until(has_refused_r0, "r0 has answered a barrier")
        assert codes == {grpc.StatusCode.UNAVAILABLE}
