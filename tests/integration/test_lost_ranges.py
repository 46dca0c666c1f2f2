"""Replicas stop waiting for entries whose loss governors have signed, once no source has them."""

import re
import shutil
from bisect import bisect_right
from datetime import timedelta
from functools import partial

import pytest

from lemark import Transfer
from support.governance import run_transfer
from support.history import get_history_metric, submit_history, wait_until_evicted
from support.lost_segment import (
    NAMES,
    list_old_frames,
    reconcile_member,
    reconcile_without_references,
    recover_without_segment,
    start_archived_ledger,
)
from support.messages import MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time, wait_for_window_to_pass
from support.programs import wait_until
from support.stored_frames import corrupt_frame, list_frames
from support.unarchived_gap import (
    create_damaged_ledger,
    list_segment_starts,
    parse_signed_ranges,
    recover_without_health_check,
)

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
    reconcile_without_references(cluster)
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
    assert_listed_references_never_pay(cluster)


def assert_listed_references_never_pay(cluster):
    path = cluster.directory / "table.csv"
    for text in ("INV,3", "INV;3", "INV|3", "INV\t3", '"INV', "a" * 65):
        path.write_text(f"valid\n{text}\n")
        result = cluster.run_command("reconcile", "--member", "bank01", "--references", path, check=False)
        assert "line 2 is not one reference" in result.stderr, text
    arguments = ("--member", "bank01", "--references", "/dev/stdin")
    assert "line 1: " in cluster.run_command("reconcile", *arguments, input="INV 3", check=False).stderr
    # A lost entry, a readable entry, and unused references that need more than one list.
    references = ["old1-2-0", "old1-0-0", "INV,3", "INV;3", *(f"{number:064}" for number in range(1000))]
    reconcile_member(cluster, "bank01", [f'"{reference}"' for reference in references], "--verbatim")
    wait_for_window_to_pass(cluster)
    client = cluster.connect_client("bank01")
    for reference in (*references[:5], references[-1], "old2-0-0"):
        answer = client.submit_transfer(Transfer(reference, "bank01", "bank02", 1, "EUR", get_current_time()))
        assert answer.is_settled == (reference not in references), reference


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


@pytest.mark.parametrize("keeps_catalog", [True, False])
def test_payments_that_a_lost_range_may_hold_are_refused(start_cluster, archives, tmp_path, keeps_catalog):
    transactions = {}
    start_time = get_current_time()

    def start_with_payments(*options, **keys):
        cluster = start_cluster(*options, **keys)
        submit_history(cluster.connect_client("bank01"), "first", batch_count=2)
        sender = MessageSender(cluster, tmp_path)
        for name, age, code in (("held", timedelta(days=30), "DT01"), ("paid", timedelta(), "ACSC")):
            transactions[name] = sender.format_transaction(generate_uetr(), name, text=name)
            message = format_message(name, [transactions[name]], created_at=start_time - age)
            assert list_codes(sender.send_text(message)) == [code]
        return cluster

    cluster = recover_without_segment(start_with_payments, archives, keeps_catalog)
    cluster.wait_until_healthy(*NAMES)
    sender = MessageSender(cluster, tmp_path)
    initial_minor = sender.get_paid_minor()

    def send_codes(message_id, texts, header="", created_at=None, **options):
        message = format_message(message_id, texts, header, created_at=created_at)
        return list_codes(sender.send_text(message, **options))

    def format_resend():
        return sender.format_transaction(generate_uetr(), "paid", text="paid")

    assert send_codes("paid", [format_resend()]) == ["AM05"]
    assert send_codes("rerun", [format_resend()], POSSIBLE_DUPLICATE) == ["AM05"]
    uetr = generate_uetr()
    separate = sender.format_transaction(uetr, "separate", text="separate")
    assert send_codes("separate", [separate], POSSIBLE_DUPLICATE) == ["AM05"]
    assert send_codes("separate", [separate], POSSIBLE_DUPLICATE, confirmed_references=[uetr]) == ["ACSC"]

    reconcile_without_references(cluster)
    assert send_codes("paid", [format_resend()], created_at=start_time) == ["AM05"]
    mixed = [sender.format_transaction(generate_uetr(), "new", text="new"), *transactions.values()]
    assert send_codes("mixed", mixed, POSSIBLE_DUPLICATE) == ["ACSC", "AM05", "AM05"]
    assert sender.get_paid_minor() == initial_minor + 200


def find_log_frame(disk, frames, index):
    """Returns the path of the log file with entry `index`, and that entry's element of `frames`."""
    path = max(path for path in disk.glob("log/*.log") if int(path.stem) <= index)
    return path, next(frame for frame in frames if index in frame.indexes)


def test_entries_between_two_lost_frames_keep_their_receipts_or_their_frames(start_cluster):
    cluster, history, frames, first_frame = create_damaged_ledger(start_cluster)
    disk = cluster.directory / "data/r0"
    second_path, second_frame = find_log_frame(disk, frames, 900)
    corrupt_frame(second_path, second_frame)
    # These two have the frontier after the first damaged frame.
    starts = list_segment_starts(disk)
    position = next(position for position, index in enumerate(starts) if index >= first_frame.indexes.stop)
    for index in (starts[position - 1], starts[position]):
        (disk / f"history/{index:020}.manifest").unlink()
    first_range, second_range = parse_signed_ranges(recover_without_health_check(cluster, disk, NAMES))
    wait_for_lost_entries(cluster, len(first_range) + len(second_range))
    receipts = [receipt for _, receipt in history if first_range.stop <= receipt.index < second_range.start]
    for name, receipt in zip(NAMES, (receipts[0], receipts[-1], receipts[0])):
        get_receipt(cluster, name, "--transaction-id", receipt.leaf.transaction_id).check_returncode()

    kept_frames = []
    for path in sorted(cluster.directory.glob("data/r3/log/damaged/*")):
        kept_frames += list_frames(shutil.copy(path, cluster.directory / "kept.log"))
    assert [frame.content for frame in kept_frames] == [
        frame.content
        for frame in frames
        if frame not in (first_frame, second_frame)
        and (frame.indexes.start in first_range or frame.indexes.start in second_range)
    ]
    assert kept_frames


def test_hole_in_a_signed_range_hides_no_earlier_segment(start_cluster, archives, tmp_path):
    cluster = start_archived_ledger(start_cluster, archives)
    disk = cluster.directory / "data/r0"
    (disk / "history/certified-catalog").unlink()
    name = list_old_frames(archives[0])[0].name
    remove_old_segment(archives, tmp_path / "copy")
    (signed_range,) = parse_signed_ranges(recover_without_health_check(cluster, disk, NAMES))
    assert signed_range.start == 1 < int(name[:20])
    wait_for_lost_entries(cluster, int(name[21:41]) + 1 - int(name[:20]))
    for name in NAMES:
        get_receipt(cluster, name, "--reference", "old1-0-0").check_returncode()


@pytest.mark.parametrize("loss_position", [0, 1])
def test_frontier_at_the_end_of_a_damaged_segment_proves_the_later_entries(start_cluster, loss_position):
    """Of two losses, the one at `loss_position` is in a segment whose successor has no manifest."""
    cluster, history, frames, first_frame = create_damaged_ledger(start_cluster)
    disk = cluster.directory / "data/r0"
    starts = list_segment_starts(disk)
    position = bisect_right(starts, first_frame.indexes.start)
    first_end_index = starts[position]
    frame_starts = {frame.indexes.stop: frame.indexes.start for frame in frames}
    second_end_index = max(
        index for index in starts[1 : bisect_right(starts, 700) + 1] if frame_starts[index] not in starts
    )
    # The first loss includes its segment's first entry, so no replica replaces that segment's manifest.
    # The second one does not, so a replica replaces its manifest before it has rebuilt the later entries.
    for index in (starts[position - 1], second_end_index - 1):
        if index not in first_frame.indexes:
            corrupt_frame(*find_log_frame(disk, frames, index))
    (disk / f"history/{(first_end_index, second_end_index)[loss_position]:020}.manifest").unlink()
    signed_ranges = parse_signed_ranges(recover_without_health_check(cluster, disk, NAMES))
    assert [signed_range.stop for signed_range in signed_ranges] == [first_end_index, second_end_index]
    wait_for_lost_entries(cluster, sum(map(len, signed_ranges)))
    for name, start_index in zip(NAMES, (second_end_index, first_end_index, second_end_index)):
        receipt = next(receipt for _, receipt in history if receipt.index >= start_index)
        get_receipt(cluster, name, "--transaction-id", receipt.leaf.transaction_id).check_returncode()
