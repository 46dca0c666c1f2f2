"""A deposed leader's tail is no copy of the damaged records that a later term has committed."""

from support.stale_tail import create_forked_disks, has_reference, prepare_from_disks
from support.stored_frames import LOG_RECORD_HEADER, list_log_frames, list_log_records, overwrite_bytes


def test_prepare_stops_at_damaged_receipted_entries(start_cluster, tmp_path):
    cluster, disk, stale_disk, common_count = create_forked_disks(start_cluster)
    path, frame = list_log_frames(disk)[common_count]
    _, offset, size = list_log_records(path.read_bytes())[-1]
    damaged_size = offset + LOG_RECORD_HEADER.size + size - frame.offset
    overwrite_bytes(path, frame.offset, b"\xff" * damaged_size)
    result = prepare_from_disks(cluster, tmp_path, disk, stale_disk)
    assert "--allow-damage" in result.stderr or has_reference(tmp_path / "salvaged", b"receipted")


def test_prepare_stops_at_damage_of_the_size_of_a_stale_tail(start_cluster, tmp_path):
    cluster, disk, stale_disk, common_count = create_forked_disks(start_cluster)
    stale_frames = list_log_frames(stale_disk)[common_count:]
    tail_size = sum(frame.end_offset - frame.offset for _, frame in stale_frames)
    path, frame = list_log_frames(disk)[common_count]
    overwrite_bytes(path, frame.offset, b"\xff" * tail_size)

    result = prepare_from_disks(cluster, tmp_path, disk, stale_disk)
    assert "--allow-damage" in result.stderr or has_reference(tmp_path / "salvaged", b"receipted")
