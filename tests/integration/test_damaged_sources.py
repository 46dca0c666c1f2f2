"""`lemark audit` and `recovery prepare` on disks and archives with damaged or missing files."""

import os
import shutil
from pathlib import Path

import pytest

from support.audit import copy_directory, flip_byte
from support.fixtures import create_cluster_factory
from support.history import SMALL_HISTORY
from support.programs import run_lemark
from support.stopped_ledger import RETAINED_HISTORY, StoppedLedger
from support.stored_frames import (
    CERTIFICATE_RECORD_TYPE,
    LOG_RECORD_HEADER,
    corrupt_frame,
    list_frames,
    list_log_frames,
    list_log_records,
    overwrite_bytes,
)

CATALOG_RECORD_SIZE = 114
CATALOG_STATE_OFFSET = 81


def create_ledger(tmp_path_factory, settings, archive_count):
    with create_cluster_factory(tmp_path_factory) as start_cluster:
        yield StoppedLedger(start_cluster, tmp_path_factory.mktemp("archives"), settings, archive_count)


@pytest.fixture(scope="module")
def single_log(tmp_path_factory):
    """Each disk has one log file, and neither a snapshot nor a sealed segment."""
    yield from create_ledger(tmp_path_factory, {"segment_bytes": 1 << 20}, archive_count=0)


@pytest.fixture(scope="module")
def retained(tmp_path_factory):
    yield from create_ledger(tmp_path_factory, RETAINED_HISTORY, archive_count=2)


@pytest.fixture(scope="module")
def evicted(tmp_path_factory):
    yield from create_ledger(tmp_path_factory, SMALL_HISTORY, archive_count=2)


def list_segment_objects(archive, position, suffix):
    """Replicas upload their own manifests, so a segment may have several."""
    prefixes = sorted({path.name[:41] for path in archive.glob("0*/*.frames")})
    return sorted(archive.glob(f"0*/{prefixes[position]}-*.{suffix}"))


def get_end_index(disk):
    return list_log_frames(disk)[-1][1].indexes.stop


def list_messages(findings):
    return "\n".join(finding["message"] for finding in findings)


def test_damage_in_the_last_log_file_fails_the_audit_and_stops_the_recovery(single_log, tmp_path):
    [disk] = single_log.copy_sources(tmp_path, "r0")
    end_index = get_end_index(disk)
    path, frame = list_log_frames(disk)[5]
    corrupt_frame(path, frame)

    report = single_log.run_audit(disk)
    assert not report["valid"] and f"bytes {frame.offset} to" in list_messages(report["problems"])
    loss = f"loses entries {frame.indexes.start} to {end_index - 1}"
    result = single_log.prepare_recovery(tmp_path, [disk])
    assert result.returncode != 0 and loss in result.stderr

    result = single_log.prepare_recovery(tmp_path, [disk], "--allow-damage")
    assert result.resume_index == frame.indexes.start
    for governor in ("governor1", "governor2"):
        arguments = ("governance", "sign", tmp_path / "recovery.toml", "--as", governor)
        assert loss in single_log.cluster.run_command(*arguments).stdout


def test_a_torn_last_write_is_a_warning_but_a_corrupt_last_frame_is_not(single_log, tmp_path):
    [disk] = single_log.copy_sources(tmp_path, "r0")
    path, frame = max(list_log_frames(disk)[-8:], key=lambda entry: len(entry[1].content))
    os.truncate(path, frame.end_offset)
    corrupt_frame(path, frame)
    assert not single_log.run_audit(disk)["valid"] or frame.content.endswith(b"\0")

    overwrite_bytes(path, frame.end_offset - 100, bytes(4096))
    report = single_log.run_audit(disk)
    assert report["valid"] and "torn" in list_messages(report["warnings"])
    assert single_log.prepare_recovery(tmp_path, [disk]).resume_index == frame.indexes.start


def test_a_damaged_last_frame_needs_consent_only_without_an_intact_copy(single_log, tmp_path):
    disk = single_log.copy_sources(tmp_path, "r0")[0]
    other_disk = copy_directory(disk, tmp_path / "other")
    path, frame = next(entry for entry in reversed(list_log_frames(disk)) if entry[1].content[-1] != 0)
    for directory in (disk, other_disk):
        os.truncate(directory / "log" / path.name, frame.end_offset)
    corrupt_frame(path, frame)

    result = single_log.prepare_recovery(tmp_path, [disk, other_disk])
    assert result.resume_index == frame.indexes.stop and "LOSS" not in result.stdout, result.stderr
    assert not single_log.run_audit(disk, other_disk)["valid"]
    os.truncate(other_disk / "log" / path.name, frame.offset)
    assert "--allow-damage" in single_log.prepare_recovery(tmp_path, [disk, other_disk]).stderr


def test_a_copy_of_one_of_two_damaged_last_frames_is_not_enough(single_log, tmp_path):
    disk = single_log.copy_sources(tmp_path, "r0")[0]
    other_disk = copy_directory(disk, tmp_path / "other")
    frames = [frame for _, frame in list_log_frames(disk)]
    [path] = disk.glob("log/*.log")
    os.truncate(other_disk / "log" / path.name, frames[-1].offset)
    os.truncate(path, frames[-1].end_offset)
    overwrite_bytes(path, frames[-2].offset, b"\xff" * (frames[-1].end_offset - frames[-2].offset))
    assert "--allow-damage" in single_log.prepare_recovery(tmp_path, [disk, other_disk]).stderr


@pytest.mark.parametrize("byte_offset", [0, 8, -2], ids=["checksum", "type", "signature"])
def test_a_damaged_last_certificate_costs_no_entry(single_log, tmp_path, byte_offset):
    [disk] = single_log.copy_sources(tmp_path, "r0")
    [path] = disk.glob("log/*.log")
    content = path.read_bytes()
    offset, end_offset = max(
        (offset, offset + LOG_RECORD_HEADER.size + size)
        for record_type, offset, size in list_log_records(content)
        if record_type == CERTIFICATE_RECORD_TYPE and content[offset + LOG_RECORD_HEADER.size + size - 1] != 0
    )
    os.truncate(path, end_offset)
    end_index = get_end_index(disk)
    damaged_offset = range(offset, end_offset)[byte_offset]
    overwrite_bytes(path, damaged_offset, bytes([content[damaged_offset] ^ 1]))

    result = single_log.prepare_recovery(tmp_path, [disk])
    assert result.resume_index == end_index and "LOSS" not in result.stdout, result.stderr
    assert not single_log.run_audit(disk)["valid"]


def test_recovery_merges_disks_that_are_damaged_at_different_offsets(single_log, tmp_path):
    disks = single_log.copy_sources(tmp_path, "r0", "r1")
    end_index = max(map(get_end_index, disks))
    for disk, position in zip(disks, (4, 9)):
        corrupt_frame(*list_log_frames(disk)[position])
    result = single_log.prepare_recovery(tmp_path, disks)
    assert result.resume_index == end_index and "LOSS" not in result.stdout, result.stderr
    assert single_log.run_audit(tmp_path / "salvaged")["valid"]


def test_recovery_reads_the_records_that_a_start_has_set_aside(single_log, tmp_path):
    [disk] = single_log.copy_sources(tmp_path, "r0")
    end_index = get_end_index(disk)
    path, frame = list_log_frames(disk)[5]
    (disk / "log/damaged").mkdir(exist_ok=True)
    tail_path = disk / f"log/damaged/{path.name}.from-{frame.offset}.1"
    tail_path.write_bytes(path.read_bytes()[frame.offset :])
    os.truncate(path, frame.offset)
    assert single_log.prepare_recovery(tmp_path, [disk]).resume_index == end_index

    overwrite_bytes(tail_path, 0, bytes(8))
    result = single_log.prepare_recovery(tmp_path, [disk])
    assert result.returncode != 0 and f"loses entries {frame.indexes.start} to" in result.stderr
    assert not single_log.run_audit(disk)["valid"]


def test_recovery_reads_past_overlapping_log_files(retained, tmp_path):
    """A restore into a directory that was not empty mixes the files of two replicas."""
    disk, other_disk = retained.copy_sources(tmp_path, "r0", "r1")
    end_index = get_end_index(disk)
    for path in sorted(other_disk.glob("log/*.log"))[1:-2]:
        if not (disk / "log" / path.name).exists():
            path.rename(disk / "log" / path.name)
    assert retained.prepare_recovery(tmp_path, [disk], "--from-genesis").resume_index == end_index


@pytest.mark.parametrize("damage", ["remove", "empty", "cut_at_frame"])
def test_a_gap_in_an_archive_fails_the_audit_and_stops_the_recovery(retained, tmp_path, damage):
    archive, other_archive = retained.copy_sources(tmp_path, "a0", "a1")
    end_index = retained.prepare_recovery(tmp_path, [archive]).resume_index
    [path] = list_segment_objects(archive, 2, "frames")
    if damage == "remove":
        path.unlink()
    else:
        os.truncate(path, 0 if damage == "empty" else list_frames(path)[-1].offset)

    assert not retained.run_audit(archive)["valid"]
    assert path.name in list_messages(retained.run_audit(archive, "--archive", other_archive)["problems"])
    result = retained.prepare_recovery(tmp_path, [archive])
    assert result.returncode != 0 and f" to {end_index - 1}, which the files of" in result.stderr
    assert retained.prepare_recovery(tmp_path, [archive, other_archive]).resume_index == end_index


def test_a_segment_that_only_the_disks_have_yet_is_a_warning(retained, tmp_path):
    disk, archive = retained.copy_sources(tmp_path, "r0", "a0")
    for path in list_segment_objects(archive, -2, "*"):
        path.unlink()
    assert not retained.run_audit(archive)["valid"]
    report = retained.run_audit(disk, archive)
    assert report["valid"] and "no complete segment" in list_messages(report["warnings"])
    assert retained.prepare_recovery(tmp_path, [disk, archive]).resume_index == get_end_index(disk)


def test_an_interrupted_upload_is_a_warning(retained, tmp_path):
    [archive] = retained.copy_sources(tmp_path, "a0")
    [path] = list_segment_objects(archive, -1, "frames")
    path.unlink()
    report = retained.run_audit(archive)
    assert report["valid"] and path.name in list_messages(report["warnings"])
    result = retained.prepare_recovery(tmp_path, [archive])
    assert result.returncode == 0 and "has only their manifest" in result.stdout


def mark_segments_unarchived(disk):
    """The catalog only grows, so without its later records it has the state from before the uploads."""
    path = disk / "history/catalog"
    content = path.read_bytes()
    offsets = range(0, len(content), CATALOG_RECORD_SIZE)
    records = (content[offset : offset + CATALOG_RECORD_SIZE] for offset in offsets)
    path.write_bytes(b"".join(record for record in records if record[CATALOG_STATE_OFFSET] == 0))


@pytest.mark.parametrize("suffixes", [["frames"], ["frames", "index"]], ids="+".join)
def test_an_interrupted_upload_of_a_backlog_is_a_warning(retained, tmp_path, suffixes):
    disk, archive = retained.copy_sources(tmp_path, "r0", "a0")
    for path in [path for suffix in suffixes for path in list_segment_objects(archive, 2, suffix)]:
        path.unlink()
    assert not retained.run_audit(disk, "--archive", archive)["valid"]
    mark_segments_unarchived(disk)
    report = retained.run_audit(disk, "--archive", archive)
    assert report["valid"] and f".{suffixes[-1]} is missing" in list_messages(report["warnings"]), report


@pytest.mark.parametrize("keeps_first_frame", [False, True])
def test_a_disk_without_the_segment_does_not_excuse_its_missing_frames(retained, tmp_path, keeps_first_frame):
    disk, archive, other_archive = retained.copy_sources(tmp_path, "r0", "a0", "a1")
    shutil.rmtree(disk / "history")
    paths = sorted(disk.glob("log/*.log"))[:-1]
    if keeps_first_frame:
        first_path = paths.pop(0)
        os.truncate(first_path, list_frames(first_path)[0].end_offset)
    for path in paths:
        path.unlink()
    [path] = list_segment_objects(archive, 2, "frames")
    path.unlink()
    report = retained.run_audit(disk, "--archive", archive, "--archive", other_archive)
    assert path.name in list_messages(report["problems"])


@pytest.mark.parametrize("suffix, kept_count", [("frames", 0), ("frames", 2), ("index", 0), ("manifest", 0)])
def test_an_archive_whose_last_segments_all_lack_an_object_is_invalid(retained, tmp_path, suffix, kept_count):
    disk, archive = retained.copy_sources(tmp_path, "r0", "a0")
    for path in sorted(archive.glob(f"0000000000000/*.{suffix}"))[kept_count:]:
        path.unlink()
    assert not retained.run_audit(archive)["valid"]
    report = retained.run_audit(disk, "--archive", archive)
    assert {problem["directory"] for problem in report["problems"]} == {str(archive)}


def test_an_archive_without_segments_is_a_warning(single_log, tmp_path):
    report = single_log.run_audit(single_log.paths["r0"], "--archive", tmp_path)
    assert report["valid"] and "holds no segment" in list_messages(report["warnings"])


@pytest.mark.parametrize("kept_count", [0, 1])
def test_an_archive_does_not_hide_missing_log_files(retained, tmp_path, kept_count):
    disk, archive = retained.copy_sources(tmp_path, "r0", "a0")
    shutil.rmtree(disk / "snapshots")
    for path in sorted(disk.glob("log/*.log"))[kept_count:]:
        path.unlink()
    report = retained.run_audit(disk, "--archive", archive)
    assert "its log lacks entries through" in list_messages(report["problems"])
    result = retained.prepare_recovery(tmp_path, [disk, archive, retained.paths["r1"]])
    assert result.returncode == 0 and "LOSS" not in result.stdout, result.stderr


@pytest.mark.parametrize("archive_name", ["archive", "site/archive", "."])
def test_a_parent_directory_stands_for_every_source_in_it(retained, tmp_path, archive_name):
    parent = tmp_path / "survivors"
    archive = shutil.copytree(retained.paths["a0"], parent / archive_name)
    end_index = retained.prepare_recovery(tmp_path, [archive]).resume_index
    [disk] = retained.copy_sources(parent, "r0")
    for name in ("history", "snapshots"):
        shutil.rmtree(disk / name)
    for path in sorted(disk.glob("log/*.log"))[1:]:
        path.unlink()
    (parent / "cycle").symlink_to(parent)
    assert get_end_index(disk) < end_index

    assert retained.prepare_recovery(tmp_path, [parent]).resume_index == end_index
    [path] = list_segment_objects(archive, -1, "frames")
    flip_byte(path, 0)
    assert path.name in list_messages(retained.run_audit(parent)["problems"])


def test_a_data_directory_without_its_log_is_not_skipped(retained, tmp_path):
    (tmp_path / "survivors").mkdir()
    disks = retained.copy_sources(tmp_path / "survivors", "r0", "r1")
    shutil.rmtree(disks[1] / "log")
    result = retained.prepare_recovery(tmp_path, [tmp_path / "survivors"])
    assert result.returncode != 0 and f"{disks[1]} is neither" in result.stderr


def test_recovery_takes_each_segment_from_the_archive_that_has_it_intact(retained, tmp_path):
    archives = retained.copy_sources(tmp_path, "a0", "a1")
    end_index = retained.prepare_recovery(tmp_path, archives).resume_index
    expected_frames = [frame.content for _, frame in list_log_frames(tmp_path / "salvaged")[:-1]]
    for archive, position in zip(archives, (2, 5)):
        flip_byte(*list_segment_objects(archive, position, "frames"))
    assert retained.prepare_recovery(tmp_path, archives).resume_index == end_index
    assert [frame.content for _, frame in list_log_frames(tmp_path / "salvaged")[:-1]] == expected_frames


@pytest.mark.parametrize("suffix", ["frames", "index"])
def test_recovery_copies_what_the_archive_has_damaged(retained, tmp_path, suffix):
    sources = retained.copy_sources(tmp_path, "r0", "a0")
    paths = list_segment_objects(sources[1], 1, suffix)
    first_index = int(paths[0].name[:20])
    retained.prepare_recovery(tmp_path, sources).check_returncode()
    assert list_log_frames(tmp_path / "salvaged")[0][1].indexes.start > first_index
    for path in paths:
        flip_byte(path)
    retained.prepare_recovery(tmp_path, sources).check_returncode()
    assert list_log_frames(tmp_path / "salvaged")[0][1].indexes.start == first_index
    assert not (tmp_path / "salvaged/history/certified-catalog").exists()


def test_a_lost_old_segment_needs_consent_and_costs_no_later_entry(evicted, tmp_path):
    disk, archive = evicted.copy_sources(tmp_path, "r0", "a0")
    [path] = list_segment_objects(archive, 0, "frames")
    flip_byte(path)
    loss = f"intact archived copy of entries 1 to {int(path.name[21:41])}"
    result = evicted.prepare_recovery(tmp_path, [disk, archive])
    assert result.returncode != 0 and loss in result.stderr
    result = evicted.prepare_recovery(tmp_path, [disk, archive], "--allow-damage")
    assert result.resume_index == get_end_index(disk) and loss in result.stdout


@pytest.mark.parametrize("suffix", ["manifest", "index", "frames"])
@pytest.mark.parametrize("damage", [flip_byte, os.unlink])
def test_audit_checks_every_object_of_every_archive(evicted, tmp_path, suffix, damage):
    disk, *archives = evicted.copy_sources(tmp_path, "r0", "a0", "a1")
    arguments = (disk, "--archive", archives[0], "--archive", archives[1])
    assert evicted.run_audit(*arguments)["valid"]
    for path in list_segment_objects(archives[1], 0, suffix):
        damage(path)
    report = evicted.run_audit(*arguments)
    assert {problem["directory"] for problem in report["problems"]} == {str(archives[1])}


def test_an_archive_does_not_hide_the_rollback_of_a_disk(retained, tmp_path):
    receipt = retained.history[len(retained.history) // 2][1]
    disk, archive = retained.copy_sources(tmp_path, receipt.signer_names[0], "a0")
    for name in ("history", "snapshots"):
        shutil.rmtree(disk / name)
    for path in sorted(disk.glob("log/*.log"))[1:]:
        path.unlink()
    path, frame = list_log_frames(disk)[3]
    os.truncate(path, frame.offset)
    (tmp_path / "receipt").write_text(receipt.format_text())

    report = retained.run_audit(disk, "--archive", archive, "--receipts", tmp_path / "receipt")
    assert report["directories"][0]["last_index"] == frame.indexes.start - 1
    assert "the ledger ends before that" in list_messages(report["problems"])


def test_recovery_copies_no_corrupt_embedded_certificate(retained, tmp_path):
    [archive] = retained.copy_sources(tmp_path, "a0")
    end_index = retained.prepare_recovery(tmp_path, [archive]).resume_index
    signatures = [
        content[offset + 25 + size - 64 : offset + 25 + size]
        for content in map(Path.read_bytes, sorted(retained.paths["r0"].glob("log/*.log")))
        for record_type, offset, size in list_log_records(content)
        if record_type == CERTIFICATE_RECORD_TYPE
    ]
    path, offset = next(
        (path, offset)
        for path in sorted(archive.glob("0*/*.frames"))
        for offset in map(path.read_bytes().find, signatures)
        if offset >= 0
    )
    overwrite_bytes(path, offset, bytes(8))
    assert retained.prepare_recovery(tmp_path, [archive]).returncode != 0
    result = retained.prepare_recovery(tmp_path, [archive], "--allow-damage")
    assert result.resume_index == end_index and "forged certificate" in result.stderr
    assert "forged certificate" not in list_messages(retained.run_audit(tmp_path / "salvaged")["warnings"])


def test_files_of_the_file_system_are_ignored(retained, tmp_path):
    disk, archive = retained.copy_sources(tmp_path, "r0", "a0")
    receipts = tmp_path / "receipts"
    receipts.mkdir()
    (receipts / "first").write_text(retained.history[0][1].format_text())
    for directory in (disk, archive, receipts):
        # The file stands in for the missing permission, which does not stop root.
        (directory / "lost+found/log").mkdir(parents=True)
        (directory / "lost+found/log/#12.frames").write_text("recovered by fsck")
        (directory / "lost+found").chmod(0)
    frames_path = min(archive.glob("0*/*.frames"))
    for path in (disk / "snapshots/pieces/.DS_Store", frames_path.with_name(f"._{frames_path.name}")):
        path.write_text("metadata")
    try:
        assert retained.run_audit(disk, archive, "--receipts", receipts)["problems"] == []
        assert retained.prepare_recovery(tmp_path, [disk, archive]).resume_index == get_end_index(disk)
    finally:
        for directory in (disk, archive, receipts):
            (directory / "lost+found").chmod(0o700)


@pytest.mark.parametrize("name", ["1799477285000", "0000000000007"])
@pytest.mark.parametrize("child_name", ["r1", ""])
def test_a_source_under_a_name_of_13_digits_is_not_skipped(retained, tmp_path, name, child_name):
    parent = tmp_path / "backups"
    (parent / name).mkdir(parents=True)
    [archive] = retained.copy_sources(parent, "a0")
    for path in list_segment_objects(archive, -1, "*"):
        path.unlink()
    # An unrelated subdirectory does not hide the objects beside it.
    (archive / "0000000000000/@eaDir").mkdir()
    disk = copy_directory(retained.paths["r1"], parent / name / child_name)

    assert retained.prepare_recovery(tmp_path, [parent]).resume_index == get_end_index(disk)
    directories = retained.run_audit(parent)["directories"]
    assert {entry["directory"] for entry in directories} == {str(archive), str(disk)}


def replace_with_link(path, target):
    path.symlink_to(path.rename(target))
    return target


@pytest.mark.parametrize(
    ("name", "pattern"),
    [
        ("history", "*.index"),
        ("history/references", "*.index"),
        ("log", "*.log"),
        ("snapshots", "certified"),
        ("snapshots/pieces", "[0-9a-f]*"),
    ],
)
def test_audit_reads_a_subdirectory_that_is_a_symbolic_link(retained, tmp_path, name, pattern):
    [disk] = retained.copy_sources(tmp_path, "r0")
    if name == "history/references":
        # The ledger is too short for a table of references.
        (disk / name).mkdir(exist_ok=True)
        for path in disk.glob(f"history/{1:020}.*"):
            shutil.copy(path, disk / name)
    target = replace_with_link(disk / name, tmp_path / "volume")
    (target / "cycle").symlink_to(target)
    assert retained.run_audit(disk)["problems"] == []
    flip_byte(min(target.glob(pattern)), 0)
    assert not retained.run_audit(disk)["valid"]


def test_recovery_reads_a_history_directory_that_is_a_symbolic_link(retained, tmp_path):
    [disk] = retained.copy_sources(tmp_path, "r0")
    shutil.rmtree(disk / "snapshots")
    for path in sorted(disk.glob("log/*.log"))[1:]:
        path.unlink()
    # As after a backfill, which stores frames in history/ instead of the log.
    for path in retained.paths["a0"].glob("0*/*.frames"):
        shutil.copy(path, disk / "history" / f"{path.name[:20]}.frames")
    expected_index = retained.prepare_recovery(tmp_path, [disk], "--allow-damage").resume_index
    assert expected_index > get_end_index(disk)
    replace_with_link(disk / "history", tmp_path / "volume")
    assert retained.prepare_recovery(tmp_path, [disk], "--allow-damage").resume_index == expected_index


@pytest.mark.parametrize(
    "name", ["r1", "r1/log", "r1/log/damaged", "r1/history", "r1/snapshots", "r1/snapshots/certified"]
)
def test_a_dangling_symbolic_link_is_not_skipped(retained, tmp_path, name):
    parent = tmp_path / "survivors"
    parent.mkdir()
    retained.copy_sources(parent, "r0", "r1")
    (parent / "r1/log/damaged").mkdir(exist_ok=True)
    # A signer directory has these dangling links until format version 3 is active.
    (parent / "signer").mkdir()
    (parent / "signer/identity").symlink_to("lemarkd-1.0.0/must-not-start")
    (parent / "signer/trace-anchor.tmp").symlink_to("identity")
    target = replace_with_link(parent / name, tmp_path / "volume")
    assert retained.run_audit(parent)["problems"] == []

    target.rename(tmp_path / "unmounted")
    audit = run_lemark("audit", "--genesis", retained.cluster.genesis_path, parent, check=False)
    for result in (audit, retained.prepare_recovery(tmp_path, [parent])):
        assert result.returncode != 0 and f"{parent / name} is a symbolic link to {target}" in result.stderr


def test_recovery_finds_the_catalog_beside_a_snapshot_that_is_a_symbolic_link(retained, tmp_path):
    old_disk, disk = retained.copy_sources(tmp_path, "r1", "r0")
    for name in ("history", "snapshots"):
        shutil.rmtree(old_disk / name)
    for path in sorted(old_disk.glob("log/*.log"))[1:]:
        path.unlink()
    path, frame = next(entry for entry in list_log_frames(old_disk) if entry[1].indexes.start > 100)
    os.truncate(path, frame.offset)
    (tmp_path / "volume").mkdir()
    replace_with_link(disk / "snapshots", tmp_path / "volume/snapshots")
    result = retained.prepare_recovery(tmp_path, [old_disk], "--snapshot", disk / "snapshots")
    assert f"the certified catalog of {disk}" in result.stderr


def test_receipts_behind_a_symbolic_link_are_not_skipped(retained, tmp_path):
    receipts, volume, disk = tmp_path / "receipts", tmp_path / "volume", retained.paths["r0"]
    for directory, (_, receipt) in zip((receipts, volume), retained.history):
        directory.mkdir()
        (directory / "receipt").write_text(receipt.format_text())
    (receipts / "moved").symlink_to(volume)
    (volume / "cycle").symlink_to(receipts)
    assert retained.run_audit(disk, "--receipts", receipts)["receipt_count"] == 2
    volume.rename(tmp_path / "unmounted")
    assert not retained.run_audit(disk, "--receipts", receipts)["valid"]


@pytest.mark.parametrize("name", ["snapshots/r1", "history/r1", "log/r1", "snapshots/weekly/r1", "snapshots"])
def test_a_source_beside_an_unrelated_log_directory_is_not_skipped(single_log, tmp_path, name):
    parent = tmp_path / "survivors"
    for directory in (parent / "log", parent / "disks", (parent / name).parent):
        directory.mkdir(parents=True, exist_ok=True)
    (parent / "log/rsync.txt").write_text("done\n")
    [old_disk] = single_log.copy_sources(parent / "disks", "r0")
    path, frame = list_log_frames(old_disk)[5]
    os.truncate(path, frame.offset)
    disk = copy_directory(single_log.paths["r1"], parent / name)

    assert single_log.prepare_recovery(tmp_path, [parent]).resume_index == get_end_index(disk)
    directories = single_log.run_audit(parent)["directories"]
    assert {entry["directory"] for entry in directories} == {str(old_disk), str(disk)}


def test_a_snapshot_backup_inside_a_data_directory_is_accepted(retained, tmp_path):
    [disk] = retained.copy_sources(tmp_path, "r0")
    expected_index = retained.prepare_recovery(tmp_path, [disk]).resume_index
    copy_directory(disk / "snapshots", tmp_path / "backup").rename(disk / "snapshots/backup")
    assert retained.prepare_recovery(tmp_path, [disk]).resume_index == expected_index
