"""Locates the frames in log files and frames objects, independently of the programs under test."""

import struct
from typing import NamedTuple

LOG_RECORD_HEADER = struct.Struct("<QBIQI")
FRAME_RECORD_TYPE = 2
CERTIFICATE_RECORD_TYPE = 3


class StoredFrame(NamedTuple):
    indexes: range
    offset: int  # Of its record, or of its length in a frames object.
    end_offset: int
    content: bytes


def parse_frame(content, offset, payload_offset, size):
    first_index, entry_count = struct.unpack_from("<QI", content, payload_offset + 17)
    end_offset = payload_offset + size
    indexes = range(first_index, first_index + entry_count)
    return StoredFrame(indexes, offset, end_offset, content[payload_offset:end_offset])


def list_log_records(content):
    """Returns (type, offset, payload size) for each record of an intact log file."""
    records, offset = [], 0
    while offset + LOG_RECORD_HEADER.size <= len(content):
        _, record_type, size, _, _ = LOG_RECORD_HEADER.unpack_from(content, offset)
        if size == 0:
            break
        records.append((record_type, offset, size))
        offset += LOG_RECORD_HEADER.size + size
    return records


def list_frames(path):
    """Requires an intact log file or frames object."""
    content = path.read_bytes()
    if path.suffix == ".log":
        return [
            parse_frame(content, offset, offset + LOG_RECORD_HEADER.size, size)
            for record_type, offset, size in list_log_records(content)
            if record_type == FRAME_RECORD_TYPE
        ]
    frames, offset = [], 0
    while offset < len(content):
        frames.append(parse_frame(content, offset, offset + 4, *struct.unpack_from("<I", content, offset)))
        offset = frames[-1].end_offset
    return frames


def list_log_frames(directory):
    """Returns (path, frame) for each frame of the log in the data directory."""
    return [(path, frame) for path in sorted(directory.glob("log/*.log")) for frame in list_frames(path)]


def overwrite_bytes(path, offset, content):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(content)


def corrupt_frame(path, frame):
    offset = (frame.offset + frame.end_offset) // 2
    overwrite_bytes(path, offset, bytes([path.read_bytes()[offset] ^ 1]))
