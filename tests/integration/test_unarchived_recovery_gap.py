"""A disaster recovery passes a damaged frame that precedes the snapshot, and that no archive has."""

import re
import shutil

import pytest

from support.audit import copy_directory
from support.history import submit_history
from support.programs import wait_until
from support.recovery import prepare_recovery
from support.stored_frames import list_log_frames
from support.unarchived_gap import (
    NEW_NAMES,
    create_damaged_ledger,
    list_segment_starts,
    parse_signed_ranges,
    recover_without_health_check,
)


def parse_last_unserved_index(output):
    return parse_signed_ranges(output)[-1][-1]


def check_receipts_after(cluster, names, history, last_unserved_index):
    receipts = [receipt for _, receipt in history if receipt.index > last_unserved_index]
    for name in names:
        wait_until(
            lambda: f"rebuilt entries {last_unserved_index + 1} to" in cluster.read_log(name),
            f"{name} has every entry after {last_unserved_index}",
        )
        for receipt in receipts[::500]:
            report = cluster.run_json(
                *("receipt", "get", "--member", "bank01", "--transaction-id", receipt.leaf.transaction_id),
                *("--replica", name, "--receipt", cluster.directory / "old.receipt"),
            )
            assert report["transaction_id"] == str(receipt.leaf.transaction_id)


@pytest.mark.parametrize("has_later_manifests", [True, False])
def test_copied_entry_stays_provable_after_an_unarchived_gap(start_cluster, has_later_manifests):
    cluster, history, _, damaged_frame = create_damaged_ledger(start_cluster)
    disk = cluster.directory / "data/r0"
    next_start = next(index for index in list_segment_starts(disk) if index >= damaged_frame.indexes.stop)
    for path in disk.glob("history/*.manifest"):
        if not has_later_manifests and int(path.stem) >= next_start:
            path.unlink()

    # The second recovery reads a replica that has fetched its history from a peer.
    for source, names in (("r0", NEW_NAMES), ("r5", ["r6", "r7", "r8"])):
        output = recover_without_health_check(cluster, disk.with_name(source), names)
        check_receipts_after(cluster, names, history, next_start - 1)
        assert parse_last_unserved_index(output) == next_start - 1
        cluster.stop_all()


def test_prepare_uses_a_manifest_of_a_later_configuration_than_the_snapshot(start_cluster):
    cluster, history, *_ = create_damaged_ledger(start_cluster)
    first_disk, second_disk = (cluster.directory / "data" / name for name in ("r0", "r5"))
    unserved_index = parse_last_unserved_index(recover_without_health_check(cluster, first_disk, NEW_NAMES))
    check_receipts_after(cluster, ["r5"], history, unserved_index)

    # r5 repeats its backfill from a newer snapshot, so each manifest has a certificate of configuration 1.
    submit_history(cluster.connect_client("bank01"), "new")
    old_proof = (first_disk / "snapshots/certified").read_bytes()
    wait_until(lambda: (second_disk / "snapshots/certified").read_bytes() != old_proof, "r5 saves a snapshot")
    cluster.stop_replica("r5")
    shutil.rmtree(second_disk / "history")
    (cluster.directory / "logs/r5.log").rename(cluster.directory / "logs/r5-first-run.log")
    cluster.start_replica("r5")
    check_receipts_after(cluster, ["r5"], history, unserved_index)
    cluster.stop_all()

    copy_directory(first_disk / "snapshots", second_disk / "snapshots")
    output = recover_without_health_check(cluster, second_disk, ["r6", "r7", "r8"])
    assert parse_last_unserved_index(output) == unserved_index
    check_receipts_after(cluster, ["r6", "r7", "r8"], history, unserved_index)


def test_prepare_copies_every_intact_frame_and_lists_only_the_damaged_one(start_cluster):
    cluster, _, frames, damaged_frame = create_damaged_ledger(start_cluster)
    output = prepare_recovery(cluster, [cluster.directory / "data/r0"], NEW_NAMES, "--allow-damage").stdout
    *copied_frames, _ = [frame.content for _, frame in list_log_frames(cluster.directory / "data/r3")]
    assert copied_frames == [frame.content for frame in frames if frame != damaged_frame]
    lost_ranges = re.findall(r"archived copy of entries (\d+) to (\d+)", output)
    assert lost_ranges == [(str(damaged_frame.indexes[0]), str(damaged_frame.indexes[-1]))]
    assert "stay in the archives" not in output


def test_prepare_without_a_frontier_lists_every_entry_from_the_loss_to_the_snapshot(start_cluster):
    cluster, *_ = create_damaged_ledger(start_cluster)
    disk = cluster.directory / "data/r0"
    for path in disk.glob("history/*.manifest"):
        path.unlink()
    output = prepare_recovery(cluster, [disk], NEW_NAMES, "--allow-damage").stdout
    assert parse_last_unserved_index(output) == int(re.search(r"snapshot at \d+\.(\d+)", output)[1])
