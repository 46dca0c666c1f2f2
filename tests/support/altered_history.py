"""A backfill from a replica whose host has edited an old frame."""

import shutil
from datetime import datetime, timedelta, timezone

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.audit import run_audit
from support.history import SMALL_HISTORY, submit_history
from support.programs import run_program, wait_until
from support.raw_client import RawClient


def submit_skipped_transfer(cluster):
    client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    transfer = Transfer("future", "bank01", "bank02", 1, "EUR")
    encoded = encode_transfer("bank01", transfer, datetime.now(timezone.utc) + timedelta(days=1))
    client.submit_batches(sign_batch(client.configuration.origin, "bank01", client.key, [encoded], 1))


def audit_backfill_after_edit(start_cluster, attack):
    """Returns the problems of r1, which backfills from r0 after r0 has rebuilt its edited history."""
    cluster = start_cluster(settings=SMALL_HISTORY)
    client = cluster.connect_client("bank01")
    submit_history(client, "first", batch_count=1)
    submit_skipped_transfer(cluster)
    for number in range(8):
        client.submit_transfer(Transfer(f"single-{number}", "bank01", "bank02", 1, "EUR"))
    submit_history(client, "old", batch_count=30)
    data_directory = cluster.directory / "data/r0"
    wait_until((data_directory / "snapshots/certified").exists, "r0 has a snapshot")
    cluster.stop_replica("r0")
    # A start replays the frames after the snapshot, so the edit must precede it.
    later_paths = [path for path in data_directory.glob("log/*.log") if int(path.stem) > 100]
    for path in later_paths:
        path.rename(cluster.directory / path.name)
    options = ("--directory", cluster.directory, "--replica", "r0", "--attack", attack)
    run_program("lemark-adversary", "disk", *options)
    for path in later_paths:
        (cluster.directory / path.name).rename(path)
    shutil.rmtree(data_directory / "history")
    cluster.start_replica("r0")
    wait_until(lambda: "rebuilt entries 1 to" in cluster.read_log("r0"), "r0 has rebuilt its history")
    cluster.wait_until_healthy()

    cluster.stop_replica("r1")
    shutil.rmtree(cluster.directory / "data/r1")
    cluster.start_replica("r1")
    wait_until(lambda: "rebuilt entries 1 to" in cluster.read_log("r1"), "r1 has backfilled")
    cluster.stop_all()
    return run_audit(cluster, cluster.directory / "data/r1")["problems"]
