"""A deposed leader's tail is no copy of the damaged records that a later term has committed."""

import uuid
from datetime import datetime, timezone

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.programs import run_lemark, wait_until
from support.raw_client import RawClient
from support.recovery import create_replica
from support.stored_frames import LOG_RECORD_HEADER, list_log_frames, list_log_records, overwrite_bytes


def has_reference(disk, reference):
    return any(reference in frame.content for _, frame in list_log_frames(disk))


def test_prepare_stops_at_damaged_receipted_entries(start_cluster, tmp_path):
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

    path, frame = list_log_frames(disk)[common_count]
    _, offset, size = list_log_records(path.read_bytes())[-1]
    damaged_size = offset + LOG_RECORD_HEADER.size + size - frame.offset
    overwrite_bytes(path, frame.offset, b"\xff" * damaged_size)
    public_paths = [create_replica(cluster, f"r{3 + site}", f"site{site}") for site in range(3)]
    result = run_lemark(
        *("recovery", "prepare", "--genesis", cluster.genesis_path, "--source", disk, stale_disk),
        *("--replica", *public_paths, "--data-directory", tmp_path / "salvaged"),
        *("--output", tmp_path / "recovery.toml"),
        check=False,
    )
    assert "--allow-damage" in result.stderr or has_reference(tmp_path / "salvaged", b"receipted")
