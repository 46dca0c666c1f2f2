"""Damages, truncates and removes files of disks and archives at random."""

import os
import random

import pytest

from support.fixtures import create_cluster_factory
from support.history import SMALL_HISTORY
from support.stopped_ledger import RETAINED_HISTORY, StoppedLedger
from support.stored_frames import (
    FRAME_RECORD_TYPE,
    list_frames,
    list_log_frames,
    list_log_records,
    overwrite_bytes,
)

SEED_COUNT = int(os.environ.get("LEMARK_DAMAGE_SEED_COUNT", 24))
FRAME_PATTERNS = ("log/*.log", "history/*.frames", "0*/*.frames")
LEDGER_PATTERNS = (*FRAME_PATTERNS, "history/*.index", "history/*.manifest", "0*/*.index", "0*/*.manifest")
SNAPSHOT_PATTERNS = ("snapshots/certified", "snapshots/pieces/" + "?" * 64)
SOURCE_SETS = [["r0"], ["r0", "r1"], ["a0"], ["a0", "a1"], ["r1", "a0"], ["r0", "r2", "a0", "a1"]]


@pytest.fixture(scope="module", params=[RETAINED_HISTORY, SMALL_HISTORY], ids=["retained", "evicted"])
def ledger(request, tmp_path_factory):
    with create_cluster_factory(tmp_path_factory) as start_cluster:
        yield StoppedLedger(start_cluster, tmp_path_factory.mktemp("archives"), request.param)


def list_files(directories, patterns):
    return sorted(path for root in directories for pattern in patterns for path in root.glob(pattern))


def draw_file(generator, directories, patterns):
    """Each kind of file is equally likely."""
    groups = (list_files(directories, [pattern]) for pattern in patterns)
    groups = ([path for path in paths if any(path.read_bytes())] for paths in groups)
    return generator.choice(generator.choice([paths for paths in groups if paths]))


def damage_file(generator, path):
    """Returns the kind of the edit, and the offset of the first byte that it changes."""
    content = path.read_bytes()
    offset = generator.choice([offset for offset, byte in enumerate(content) if byte != 0])
    kind = generator.choice(["flip", "flip", "zero", "truncate", "remove"])
    if kind == "flip":
        overwrite_bytes(path, offset, bytes([content[offset] ^ 1 << generator.randrange(8)]))
    elif kind == "zero":
        overwrite_bytes(path, offset, bytes(min(512, len(content) - offset)))
    elif kind == "truncate":
        os.truncate(path, offset)
    else:
        path.unlink()
        offset = 0
    return kind, offset


def list_intact_frames(original_files):
    """A log record has a checksum of its own, and a frames object one digest. Returns (path, frame)."""
    intact_frames = []
    for path, (original, frames) in original_files.items():
        content = path.read_bytes() if path.exists() else b""
        for frame in frames:
            extent = slice(frame.offset, frame.end_offset) if path.suffix == ".log" else slice(None)
            if content[extent] == original[extent]:
                intact_frames.append((path, frame))
    return intact_frames


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_recovery_keeps_every_entry_with_an_intact_copy_or_stops(ledger, tmp_path, seed):
    generator = random.Random(seed)
    sources = ledger.copy_sources(tmp_path, *SOURCE_SETS[seed % len(SOURCE_SETS)])
    original_files = {
        path: (path.read_bytes(), list_frames(path)) for path in list_files(sources, FRAME_PATTERNS)
    }
    genuine_contents = {frame.content for _, frames in original_files.values() for frame in frames}
    for _ in range(generator.randint(1, 6)):
        path = draw_file(generator, sources, FRAME_PATTERNS * 2 + LEDGER_PATTERNS + SNAPSHOT_PATTERNS)
        print(path, damage_file(generator, path))
    intact_frames = list_intact_frames(original_files)
    intact_indexes = {index for _, frame in intact_frames for index in frame.indexes}

    result = ledger.prepare_recovery(tmp_path, sources)
    if result.returncode == 0:
        copied_frames = [frame for _, frame in list_log_frames(tmp_path / "salvaged")[:-1]]
        assert {frame.content for frame in copied_frames} <= genuine_contents
        archived_frames = [frame for path, frame in intact_frames if path.parent.name.isdigit()]
        kept_indexes = {index for frame in copied_frames + archived_frames for index in frame.indexes}
        assert kept_indexes >= set(range(1, result.resume_index)) >= intact_indexes
        return
    assert "--allow-damage" in result.stderr or (not intact_indexes and "hold no entry" in result.stderr)
    first_lost_index = min(set(range(1, max(intact_indexes, default=0) + 2)) - intact_indexes)
    if first_lost_index > 1:
        result = ledger.prepare_recovery(tmp_path, sources, "--allow-damage")
        assert result.returncode == 0 and "LOSS" in result.stdout, result.stderr
        assert result.resume_index >= first_lost_index


def is_log_end(path, content, kind, offset):
    """Whether the edit can look like a log that was cut short, or whose last write was interrupted."""
    if path.suffix != ".log":
        return False
    _, last_offset, _ = list_log_records(content)[-1]
    return kind in ("truncate", "remove") or offset + (512 if kind == "zero" else 1) > last_offset


def is_redundant(path, content, kind, offset):
    """Whether a running replica can leave the same files, without having lost an entry."""
    if path.suffix == ".log":
        # A replica trims its oldest file, and need not store a certificate that a frame embeds.
        is_trimmed = kind == "remove" and all(path < other for other in path.parent.glob("*.log"))
        record_types = {entry[0] for entry in list_log_records(content) if entry[1] >= offset}
        is_at_record = offset in (entry[1] for entry in list_log_records(content))
        return is_trimmed or (FRAME_RECORD_TYPE not in record_types and (is_at_record or kind == "remove"))
    if path.suffix == ".manifest":
        return any(path.parent.glob(f"{path.name[:41]}-*.manifest"))
    certified_path = path.parent.parent / "certified"
    # Only the manifest piece is known to belong to the certified snapshot.
    return path.name == "certified" or (
        path.parent.name == "pieces" and bytes.fromhex(path.name) not in certified_path.read_bytes()
    )


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_audit_notices_each_edit(ledger, tmp_path, seed):
    generator = random.Random(seed)
    disk, *archives = ledger.copy_sources(tmp_path, "r0", "a0", "a1")
    arguments = (disk, "--archive", archives[0], "--archive", archives[1])
    path = draw_file(generator, [disk, *archives], LEDGER_PATTERNS + SNAPSHOT_PATTERNS)
    content = path.read_bytes()
    intact_report = ledger.run_audit(*arguments)
    assert intact_report["valid"], intact_report
    kind, offset = damage_file(generator, path)
    print(path, kind, offset)

    report = ledger.run_audit(*arguments)
    if kind != "remove" and not is_log_end(path, content, kind, offset):
        assert not report["valid"]
    elif not is_redundant(path, content, kind, offset):
        assert any(report[key] != intact_report[key] for key in ("problems", "warnings", "directories"))
