"""Replicas stop waiting for entries whose loss governors have signed, once no source has them."""

import re
import shutil
from functools import partial

import pytest

from support.governance import run_transfer
from support.history import get_history_metric, submit_history, wait_until_evicted
from support.lost_segment import NAMES, list_old_frames, start_archived_ledger
from support.messages import MessageSender, format_message, generate_uetr, list_codes
from support.payments import wait_for_window_to_pass
from support.programs import wait_until
from support.unarchived_gap import create_damaged_ledger, parse_signed_ranges, recover_without_health_check

POSSIBLE_DUPLICATE = "<AppHdr><PssblDplct>true</PssblDplct></AppHdr>"


def get_receipt(cluster, name, *key):
    arguments = ("--member", "bank01", *key, "--replica", name, "--receipt", cluster.directory / "receipt")
    return cluster.run_command("receipt", "get", *arguments, "--timeout", 30, check=False)


def wait_for_lost_entries(cluster, entry_count, names=NAMES):
    for name in names:
        wait_until(
            lambda: get_history_metric(cluster, name, "lost_entries") == entry_count,
            f"{name} has abandoned {entry_count} entries",
        )
    cluster.wait_until_healthy(*names)


def assert_flagged_payment_pays_once(cluster, directory):
    sender = MessageSender(cluster, directory)
    for expected_codes in (["ACSC"], ["ACSC replay"]):
        transaction = sender.format_transaction(generate_uetr(), "flagged")
        statuses = sender.send_text(format_message("M", [transaction], POSSIBLE_DUPLICATE))
        assert list_codes(statuses) == expected_codes


def test_entries_around_a_lost_frame_keep_their_receipts(start_cluster, tmp_path):
    cluster, history, _, damaged_frame = create_damaged_ledger(start_cluster)
    output = recover_without_health_check(cluster, cluster.directory / "data/r0", NAMES)
    (signed_range,) = parse_signed_ranges(output)
    assert 200 < signed_range.start <= damaged_frame.indexes.start < signed_range.stop < 500
    wait_for_lost_entries(cluster, len(signed_range))

    earlier = [receipt for _, receipt in history if receipt.index < signed_range.start]
    later = [receipt for _, receipt in history if receipt.index >= signed_range.stop]
    for name, receipt in zip(NAMES, (earlier[0], earlier[-1], later[0])):
        get_receipt(cluster, name, "--transaction-id", receipt.leaf.transaction_id).check_returncode()
    assert_flagged_payment_pays_once(cluster, tmp_path)


def remove_old_segment(archives, directory):
    """Moves the objects with entry 100 to `directory`. Returns the name of their archive directory."""
    directory.mkdir()
    prefix = list_old_frames(archives[0])[0].name[:20]
    for archive in archives:
        for path in archive.glob(f"0*/{prefix}-*"):
            shutil.move(path, directory / path.name)
    return path.parent.name


def test_ledger_trims_and_certifies_past_a_lost_segment(start_cluster, archives, tmp_path):
    cluster = start_archived_ledger(start_cluster, archives)
    disk = cluster.directory / "data/r0"
    (disk / "history/certified-catalog").unlink()
    directory_name = remove_old_segment(archives, tmp_path / "copy")
    output = recover_without_health_check(cluster, disk, NAMES, *archives)
    (signed_range,) = parse_signed_ranges(output)
    wait_for_lost_entries(cluster, len(signed_range))

    last_index = submit_history(cluster.connect_client("bank01"), "new")[-1][1].index
    log_directory = cluster.directory / "data/r3/log"
    snapshot_index = int(re.search(r"snapshot at \d+\.(\d+)", output)[1])
    wait_until(
        lambda: min(int(path.stem) for path in log_directory.glob("*.log")) > snapshot_index, "r3 trims"
    )
    wait_until(
        lambda: get_history_metric(cluster, "r3", "certified_index") > last_index - 200,
        "the certified catalog passes the range",
    )
    assert_flagged_payment_pays_once(cluster, tmp_path)

    cluster.stop_replica("r5")
    for path in (tmp_path / "copy").iterdir():
        shutil.copy(path, archives[0] / directory_name)
    cluster.start_replica("r5")
    wait_until(lambda: f"rebuilt entries {signed_range.start} to" in cluster.read_log("r5"), "r5 has it")
    wait_for_lost_entries(cluster, 0, ["r5"])


def test_lost_reference_is_not_unknown(start_cluster, archives, tmp_path):
    cluster = start_archived_ledger(partial(start_cluster, "--duplicate-window", 2), archives)
    remove_old_segment(archives, tmp_path / "copy")
    (signed_range,) = parse_signed_ranges(
        recover_without_health_check(cluster, cluster.directory / "data/r0", NAMES, *archives)
    )
    wait_for_lost_entries(cluster, len(signed_range))
    wait_for_window_to_pass(cluster)
    for reference in ("old1-0-0", "old2-0-0"):
        get_receipt(cluster, "r4", "--reference", reference).check_returncode()
    arguments = ("--member", "bank01", "--reference", "old1-2-0", "--timeout", 2)
    result = cluster.run_command("status", *arguments, check=False)
    assert result.returncode != 0 and "unknown" not in result.stdout, result.stdout
    run_transfer(cluster, "bank01", "bank02", check=True)


@pytest.mark.parametrize("keeps_catalog", [True, False])
def test_signed_range_that_an_archive_has_is_not_abandoned(start_cluster, archives, keeps_catalog):
    cluster = start_archived_ledger(start_cluster, archives)
    disk = cluster.directory / "data/r0"
    if not keeps_catalog:
        (disk / "history/certified-catalog").unlink()
    for archive in archives:
        archive.rename(archive.with_suffix(".unmounted"))
    (signed_range,) = parse_signed_ranges(recover_without_health_check(cluster, disk, NAMES))
    assert signed_range.start == 1
    # The warning follows rounds 1, 2, 4 and 8.
    wait_until(lambda: cluster.read_log("r3").count("of history yet") >= 4, "the backfill has failed 8 times")
    for archive in archives:
        archive.with_suffix(".unmounted").rename(archive)
    cluster.wait_until_healthy(*NAMES)
    wait_until_evicted(cluster, *NAMES)
    for name in NAMES:
        assert "continuing without them" not in cluster.read_log(name)
    get_receipt(cluster, "r4", "--reference", "old1-0-0").check_returncode()
