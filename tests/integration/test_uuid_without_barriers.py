"""A new payment with a UUID needs no read barrier."""

import time
from uuid import uuid4

from support.governance import run_transfer
from support.payments import get_current_time
from support.programs import find_free_ports, wait_until


def test_uuid_settles_at_a_bare_majority_without_a_link_between_followers(start_cluster):
    cluster = start_cluster(replicas=5)

    def is_leader():
        cluster.run_command("replica", "transfer-leadership", "--to", "r0", "--timeout", 3, check=False)
        return cluster.wait_for_leader() == "r0"

    def is_paid(reference):
        options = ("--reference", reference, "--created-at", get_current_time().isoformat(), "--timeout", 8)
        return run_transfer(cluster, "bank01", "bank02", *options).returncode == 0

    for name, peer, port in zip(("r1", "r2"), ("r2", "r1"), find_free_ports(2)):
        cluster.stop_replica(name)
        cluster.start_replica(name, {f"peer_addresses.{peer}": f"127.0.0.1:{port}"})
    cluster.wait_until_healthy()
    wait_until(is_leader, "r0 leads")
    cluster.stop_replica("r3")
    cluster.stop_replica("r4")
    time.sleep(2)  # No earlier barrier is recent any more.
    wait_until(lambda: is_paid(f"plain-{uuid4().hex[:10]}"), "another reference settles")
    assert is_paid(str(uuid4()))
