"""A ledger whose two sides have both uploaded segments."""

from support.audit import submit_archived_history
from support.history import submit_history, wait_until_evicted
from support.rollback import find_volatile_record, revert_to_snapshot, take_snapshot


def create_fork(cluster, discarded_batch_count, selected_batch_count, before_second_side=lambda: None):
    """r0 runs with r1, and after its machine is reverted with r2. Returns the payments of the second side."""
    cluster.expect_violation = True
    payments = submit_archived_history(cluster, "common")
    volatile_paths = find_volatile_record(cluster, "r0")
    for name in ("r2", "r0"):
        cluster.stop_replica(name)
    memory = {path: path.read_bytes() for path in volatile_paths}
    disks = take_snapshot(cluster, "r0")

    def run_side(peer, batch_count):
        client = cluster.connect_client("bank01")
        side_payments = submit_history(client, peer, batch_count)
        wait_until_evicted(cluster, "r0", peer)
        client.close()
        cluster.kill_replicas("r0", peer)
        return side_payments

    cluster.start_replica("r0")
    run_side("r1", discarded_batch_count)
    before_second_side()
    revert_to_snapshot(cluster, "r0", disks)
    for path, content in memory.items():
        path.write_bytes(content)
    cluster.start_replica("r0")
    cluster.start_replica("r2")
    return payments + run_side("r2", selected_batch_count)


def list_disks(cluster, *names):
    return [cluster.directory / "data" / name for name in names]
