"""Two disks that fork: a deposed leader's long tail, and a later term's receipted transfer."""

import uuid
from datetime import datetime, timezone

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.programs import run_lemark, wait_until
from support.raw_client import RawClient
from support.recovery import create_replica
from support.stored_frames import list_log_frames


def has_reference(disk, reference):
    return any(reference in frame.content for _, frame in list_log_frames(disk))


def create_forked_disks(start_cluster):
    """Returns the stopped cluster, both disks with the stale one last, and the count of common frames."""
    cluster = start_cluster(settings={"segment_bytes": 1 << 20, "election_timeout_ms": 2000})
    cluster.allow_lost_events = True
    cluster.connect_client("bank01").submit_transfer(Transfer("first", "bank01", "bank02", 1, "EUR"))
    leader = cluster.wait_for_leader()
    followers = [name for name in cluster.get_replica_names() if name != leader]
    stale_disk, disk = (cluster.directory / "data" / name for name in (leader, followers[0]))
    client = RawClient(cluster, leader, "bank03")
    now = datetime.now(timezone.utc)
    transfers = [
        encode_transfer("bank03", Transfer(uuid.uuid4().hex[:30], "bank03", "bank04", 1, "EUR"), now)
        for _ in range(200)
    ]
    batch = sign_batch(client.configuration.origin, "bank03", client.key, transfers, 1)
    for path in (stale_disk, disk):
        wait_until(lambda: has_reference(path, b"first"), f"{path} has the first transfer")
    cluster.kill_replicas(*followers)
    common_count = len(list_log_frames(disk))
    end_index = list_log_frames(stale_disk)[-1][1].indexes.stop
    stream = client.open_stream([batch])
    wait_until(lambda: list_log_frames(stale_disk)[-1][1].indexes.stop > end_index, "the leader has a tail")
    cluster.kill_replicas(leader)
    del stream
    for name in followers:
        cluster.start_replica(name)
    cluster.wait_for_leader(excluded=[leader])
    transfer = Transfer("receipted", "bank01", "bank02", 1, "EUR")
    assert cluster.connect_client("bank01").submit_transfer(transfer).receipt
    wait_until(lambda: has_reference(disk, b"receipted"), "the follower has the transfer")
    cluster.kill_replicas(*followers)
    cluster.stop_all()
    return cluster, disk, stale_disk, common_count


def prepare_from_disks(cluster, output_directory, *disks):
    public_paths = [create_replica(cluster, f"r{3 + site}", f"site{site}") for site in range(3)]
    return run_lemark(
        *("recovery", "prepare", "--genesis", cluster.genesis_path, "--source", *disks),
        *("--replica", *public_paths, "--data-directory", output_directory / "salvaged"),
        *("--output", output_directory / "recovery.toml"),
        check=False,
    )
