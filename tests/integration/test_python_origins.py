"""When Python clients leave an origin, from the statuses of three replicas."""

from lemark.configuration import Replica
from lemark.replica_tracker import ReplicaTracker
from lemark.v1.ledger_pb2 import GetReplicaStatusResponse

REPLICAS = [Replica(index, site, "", b"", "", "", True) for index, site in enumerate("abc")]
POLL_SECONDS = 0.025


def count_polls_until_departure(queue_delays_us, is_origin_committing=True):
    """The origin is r0. Returns None if the client stays for 2 s."""
    tracker = ReplicaTracker(lambda _: iter(()))
    tracker._origin = REPLICAS[0]
    for index in range(80):
        statuses = {
            replica: GetReplicaStatusResponse(commit_index=index + 1, queue_delay_us=delay_us)
            for replica, delay_us in zip(REPLICAS, queue_delays_us)
        }
        if not is_origin_committing:
            statuses[REPLICAS[0]].commit_index = 0
        tracker._update_health(statuses, index + 1, sorted(queue_delays_us)[1], index * POLL_SECONDS)
        if REPLICAS[0] not in tracker._healthy_replicas:
            return index
    return None


def test_clients_leave_a_long_queue_gradually_and_within_a_second():
    counts = [count_polls_until_departure([100_000, 0, 0]) for _ in range(500)]
    assert len(set(counts)) == 10
    assert 0.3 <= min(counts) * POLL_SECONDS and max(counts) * POLL_SECONDS < 1


def test_all_clients_leave_an_origin_that_does_not_commit():
    assert max(count_polls_until_departure([0, 0, 0], False) for _ in range(100)) * POLL_SECONDS < 0.35


def test_overload_of_all_origins_moves_no_client():
    assert count_polls_until_departure([300_000, 200_000, 200_000]) is None
