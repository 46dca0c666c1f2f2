"""A replica that finishes no read barrier holds a bounded number of each member's reference checks."""

import time

import grpc

from support.governance import select_leader
from support.known_issues import is_true_within
from support.programs import find_free_ports
from support.raw_client import RawClient

CALL_REFERENCE_COUNT = 1024
MAX_HELD_CALL_COUNT = 65_536 // CALL_REFERENCE_COUNT
EXCESS_CALL_COUNT = 16


def test_checks_beyond_the_limit_of_a_member_wait_only_for_the_read_timeout(start_cluster):
    cluster = start_cluster(replicas=5, settings={"election_timeout_ms": 3000, "read_timeout_ms": 2000})
    for name, peer, port in zip(("r1", "r2"), ("r2", "r1"), find_free_ports(2)):
        cluster.stop_replica(name)
        cluster.start_replica(name, {f"peer_addresses.{peer}": f"127.0.0.1:{port}"})
    clients = [RawClient(cluster, "r1", party) for party in ("bank01", "bank02")]
    items = (b"\4%04d" % index + bytes(9) for index in range(CALL_REFERENCE_COUNT))
    transfers = CALL_REFERENCE_COUNT.to_bytes(4, "little") + b"".join(items)
    cluster.wait_until_healthy()
    select_leader(cluster, "r0")
    cluster.stop_replica("r4")

    # The second iteration shows that finished checks no longer count.
    for _ in range(2):
        cluster.stop_replica("r3")
        # A barrier serves the checks of one second.
        time.sleep(2)
        callers = [clients[0]] * (MAX_HELD_CALL_COUNT + EXCESS_CALL_COUNT) + [clients[1]]
        calls = [client.start_call("CheckReferences", transfers=transfers) for client in callers]
        assert is_true_within(20, lambda: sum(call.done() for call in calls) >= EXCESS_CALL_COUNT)
        cluster.start_replica("r3")
        codes = [call.code() for call in calls]
        assert codes.count(grpc.StatusCode.UNAVAILABLE) == EXCESS_CALL_COUNT
        assert codes.count(grpc.StatusCode.OK) == MAX_HELD_CALL_COUNT + 1
        assert codes[-1] == grpc.StatusCode.OK
