"""Only its size shows what the overwritten end of a log held, and disks differ in their certificates."""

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


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the remaining bytes could have been a frame")
def test_damaged_frame_and_certificate_need_no_consent_beside_a_copy_of_the_frame(start_cluster, tmp_path):
    ledger = StoppedLedger(start_cluster, tmp_path, {"segment_bytes": 1 << 20}, archive_count=0)
    [disk] = ledger.copy_sources(tmp_path, "r0")
    [path] = disk.glob("log/*.log")
    records = list_log_records(path.read_bytes())
    _, offset, size = [record for record in records if record[0] == CERTIFICATE_RECORD_TYPE][-1]
    end_offset = offset + LOG_RECORD_HEADER.size + size
    os.truncate(path, end_offset)
    _, frame = list_log_frames(disk)[-1]
    other_disk = copy_directory(disk, tmp_path / "other")
    os.truncate(other_disk / "log" / path.name, frame.end_offset)
    overwrite_bytes(path, frame.offset, b"\xff" * (end_offset - frame.offset))

    result = ledger.prepare_recovery(tmp_path, [disk, other_disk])
    assert result.resume_index == frame.indexes.stop, result.stderr
