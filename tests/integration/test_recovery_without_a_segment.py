"""With one archive, a replica adopts the certified catalog, and is healthy once it has copied it."""

import shutil
import time
import uuid

import pytest

from support.governance import run_transfer
from support.history import get_history_metric
from support.lost_segment import (
    NAMES,
    list_old_frames,
    prepare_from_archive,
    recover_without_segment,
    start_archived_ledger,
    start_with_archive,
)
from support.programs import wait_until

# It exceeds the 30 s after which an unreadable object counts as absent.
FAULT_DURATION_SECONDS = 35


@pytest.mark.parametrize("keeps_catalog", [True, False])
def test_new_uuid_settles_after_a_recovery_without_an_old_segment(start_cluster, archives, keeps_catalog):
    cluster = recover_without_segment(start_cluster, archives, keeps_catalog)
    options = ("--reference", uuid.uuid4(), "--timeout", 40 if keeps_catalog else 10)
    result = run_transfer(cluster, "bank01", "bank02", *options)
    assert result.returncode == 0, result.stderr
    if keeps_catalog:
        wait_until(lambda: "adopted" in cluster.read_log("r3"), "r3 adopts the catalog")


def recover_with_unreadable_frames(start_cluster, archives):
    cluster = start_archived_ledger(start_cluster, archives)
    prepare_from_archive(cluster, archives[0])
    paths = list_old_frames(archives[0])
    for path in paths:
        path.rename(path.with_suffix(".hidden"))
        path.symlink_to(path)  # Each read fails with ELOOP.
    start_with_archive(cluster, archives[0])
    return cluster, paths


def test_new_uuid_settles_although_an_old_object_stays_unreadable(start_cluster, archives):
    cluster, _ = recover_with_unreadable_frames(start_cluster, archives)
    result = run_transfer(cluster, "bank01", "bank02", "--reference", uuid.uuid4(), "--timeout", 100)
    assert result.returncode == 0, result.stderr


def test_outage_of_the_only_archive_does_not_end_the_backfill(start_cluster, archives):
    cluster, paths = recover_with_unreadable_frames(start_cluster, archives)
    for name in NAMES:
        wait_until(lambda: cluster.read_log(name).count("of history yet") >= 4, f"{name} has failed 8 times")
    time.sleep(FAULT_DURATION_SECONDS)
    for path in paths:
        path.with_suffix(".hidden").replace(path)
    cluster.wait_until_healthy(*NAMES)
    assert [get_history_metric(cluster, name, "evicted_segments") for name in NAMES] == [0] * 3


def test_failing_local_disk_does_not_end_the_backfill(start_cluster, archives):
    cluster = start_archived_ledger(start_cluster, archives)
    prepare_from_archive(cluster, archives[0])
    # The rename of each backfilled segment's index fails with EISDIR.
    directories = [
        cluster.directory / f"data/r3/history/{path.name[:20]}.index" for path in list_old_frames(archives[0])
    ]
    for directory in directories:
        (directory / "entry").mkdir(parents=True, exist_ok=True)
    start_with_archive(cluster, archives[0])
    wait_until(lambda: "local copies are kept" in cluster.read_log("r3"), "a copy of r3 has failed")
    time.sleep(FAULT_DURATION_SECONDS)
    assert cluster.get_metric("r3", "lemark_is_healthy") == 0
    for directory in directories:
        shutil.rmtree(directory, ignore_errors=True)
    cluster.wait_until_healthy("r3")
    assert get_history_metric(cluster, "r3", "evicted_segments") == 0


def test_old_entries_are_served_before_the_backfill_has_ended(start_cluster, archives):
    cluster = start_archived_ledger(start_cluster, archives)
    prepare_from_archive(cluster, archives[0])
    # A directory in place of an old segment's index stands for a backfill that takes days.
    for name in NAMES:
        for path in list_old_frames(archives[0]):
            (cluster.directory / f"data/{name}/history/{path.name[:20]}.index/entry").mkdir(
                parents=True, exist_ok=True
            )
    start_with_archive(cluster, archives[0])
    result = run_transfer(cluster, "bank01", "bank02", "--reference", uuid.uuid4(), "--timeout", 10)
    assert result.returncode == 0, result.stderr
    for name in NAMES:
        arguments = ("--member", "bank01", "--reference", "old1-2-0", "--replica", name)
        cluster.run_command("receipt", "get", *arguments, "--receipt", cluster.directory / "old.receipt")
