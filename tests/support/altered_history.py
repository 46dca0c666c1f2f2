"""A backfill from a replica whose host has edited an old frame."""

import re
import shutil
from datetime import datetime, timedelta, timezone

import pytest

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.audit import run_audit
from support.history import SMALL_HISTORY, submit_history
from support.programs import run_program, wait_until
from support.raw_client import RawClient

MAX_EDITED_FILE_INDEX = 100
MAX_WIPE_COUNT = 10


def submit_skipped_transfer(cluster, is_retry, age_seconds):
    client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    transfer = Transfer("skipped", "bank01", "bank02", 1, "EUR")
    created_at = datetime.now(timezone.utc) + timedelta(days=0 if is_retry else 1, seconds=-age_seconds)
    encoded = [encode_transfer("bank01", transfer, created_at)] * (2 if is_retry else 1)
    client.submit_batches(sign_batch(client.configuration.origin, "bank01", client.key, encoded, 1))


def submit_and_edit_history(cluster, attack, age_seconds=0):
    """Leaves r0 stopped, with an edited log and without segments."""
    client = cluster.connect_client("bank01")
    submit_history(client, "first", batch_count=1)
    submit_skipped_transfer(cluster, attack.startswith("edit_retry"), age_seconds)
    for number in range(8):
        client.submit_transfer(Transfer(f"single-{number}", "bank01", "bank02", 1, "EUR"))
    submit_history(client, "old", batch_count=30)
    data_directory = cluster.directory / "data/r0"
    wait_until((data_directory / "snapshots/certified").exists, "r0 has a snapshot")
    cluster.stop_replica("r0")
    # A start replays the frames after the snapshot, so the edit must precede it.
    later_paths = [
        path for path in data_directory.glob("log/*.log") if int(path.stem) > MAX_EDITED_FILE_INDEX
    ]
    for path in later_paths:
        path.rename(cluster.directory / path.name)
    options = ("--directory", cluster.directory, "--replica", "r0", "--attack", attack)
    run_program("lemark-adversary", "disk", *options)
    for path in later_paths:
        (cluster.directory / path.name).rename(path)
    shutil.rmtree(data_directory / "history")


def audit_backfill_after_edit(start_cluster, attack, replica_count=3):
    """Returns the problems of r1, which backfills from r0 after r0 has rebuilt its edited history."""
    cluster = start_cluster(replicas=replica_count, settings=SMALL_HISTORY)
    submit_and_edit_history(cluster, attack)
    cluster.start_replica("r0")
    wait_until(lambda: "rebuilt entries 1 to" in cluster.read_log("r0"), "r0 has rebuilt its history")
    cluster.wait_until_healthy()
    return audit_backfill_from_r0(cluster)


def audit_backfill_from_r0(cluster, source_name="r0"):
    """Wipes r1 until it has requested the first segment from r0. Returns the problems of all its audits.

    A wiped replica can receive the first segment by replication before it installs a snapshot, and it asks
    the next peer after a request timeout. Neither exposes its backfill to the edit.
    """
    data_directory = cluster.directory / "data/r1"
    problems = []
    cluster.stop_replica("r1")
    for _ in range(MAX_WIPE_COUNT):
        shutil.rmtree(data_directory)
        log_offset = len(cluster.read_log("r1"))
        cluster.start_replica("r1")
        cluster.wait_until_healthy("r1")
        cluster.stop_replica("r1")
        problems += run_audit(cluster, data_directory)["problems"]
        log = cluster.read_log("r1")[log_offset:]
        if re.search(rf"rebuilt entries 1 to \d+ of history from {re.escape(source_name)}", log):
            # The audit would read a replicated copy of the edited frame instead of the backfilled one.
            for path in list(data_directory.glob("log/*.log")):
                if int(path.stem) <= MAX_EDITED_FILE_INDEX:
                    path.unlink()
            return problems + run_audit(cluster, data_directory)["problems"]
        if f"cannot rebuild history from {source_name}" in log:
            return problems
    pytest.fail(f"r1 did not backfill the first segment from r0 after any of {MAX_WIPE_COUNT} wipes")
