"""The records of another disk show `recovery prepare` that damage at a log's end hides no further frame."""

import os

import pytest

from support.audit import copy_directory
from support.stopped_ledger import StoppedLedger
from support.stored_frames import (
    CERTIFICATE_RECORD_TYPE,
    LOG_RECORD_HEADER,
    list_log_frames,
    list_log_records,
    overwrite_bytes,
)


def test_a_damaged_last_frame_and_certificate_need_no_consent_beside_an_intact_copy(start_cluster, tmp_path):
    ledger = StoppedLedger(start_cluster, tmp_path, {"segment_bytes": 1 << 20}, archive_count=0)
    [disk] = ledger.copy_sources(tmp_path, "r0")
    [path] = disk.glob("log/*.log")
    end_offset = max(
        offset + LOG_RECORD_HEADER.size + size
        for record_type, offset, size in list_log_records(path.read_bytes())
        if record_type == CERTIFICATE_RECORD_TYPE
    )
    os.truncate(path, end_offset)
    other_disk = copy_directory(disk, tmp_path / "other")
    _, frame = list_log_frames(disk)[-1]
    overwrite_bytes(path, frame.offset, b"\xff" * (end_offset - frame.offset))

    result = ledger.prepare_recovery(tmp_path, [disk, other_disk])
    assert result.resume_index == frame.indexes.stop, result.stderr


@pytest.mark.parametrize("position", [LOG_RECORD_HEADER.size + 2, -2])
def test_a_flipped_last_frame_needs_no_consent_beside_an_uncertified_copy(start_cluster, tmp_path, position):
    ledger = StoppedLedger(start_cluster, tmp_path, {"segment_bytes": 1 << 20}, archive_count=0)
    [disk] = ledger.copy_sources(tmp_path, "r0")
    path, frame = list_log_frames(disk)[-1]
    os.truncate(path, frame.end_offset)
    other_disk = copy_directory(disk, tmp_path / "other")
    offset = range(frame.offset, frame.end_offset)[position]
    overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 1]))

    result = ledger.prepare_recovery(tmp_path, [disk, other_disk])
    assert result.resume_index == frame.indexes.stop, result.stderr
