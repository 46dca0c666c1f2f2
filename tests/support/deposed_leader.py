"""A leader whose disk ends in entries that a later term has replaced."""

from support.audit import run_audit
from support.programs import wait_until
from support.raw_client import RawClient

# The leader must keep its role without followers until it has appended the tail.
SLOW_ELECTIONS = {"election_timeout_ms": 3000}


def depose_leader_with_tail(cluster, transfer_count):
    """Returns the data directory of the killed leader, and the transaction ID of its first lost transfer."""
    leader = cluster.wait_for_leader()
    followers = [name for name in cluster.get_replica_names() if name != leader]
    client = RawClient(cluster, leader, "bank01")
    client.submit_batches(client.sign_transfer("committed"))
    batches = [client.sign_transfer(f"tail{number}") for number in range(transfer_count)]
    cluster.kill_replicas(*followers)
    responses = client.open_stream(batches)
    first_id = next(responses).pending[0].first_id
    directory = cluster.directory / "data" / leader
    wait_until(
        lambda: run_audit(cluster, directory)["directories"][0]["transfer_count"] > transfer_count,
        "the leader has stored its uncommitted tail",
    )
    cluster.kill_replicas(leader)
    client.channel.close()
    for name in followers:
        cluster.start_replica(name)
    return directory, f"{first_id.term}.{first_id.index}"
