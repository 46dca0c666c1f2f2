"""Input for a server that no client library would produce."""

import re
import socket
import struct
from pathlib import Path

from support.programs import TIMEOUT_SECONDS

MEBIBYTE = 1 << 20
ZSTD_MAGIC = 0xFD2FB528
# A single segment, with a content size field of four bytes (RFC 8878, section 3.1.1.1).
ZSTD_FRAME_DESCRIPTOR = 0xA0


def encode_zstd_header(content_size):
    return struct.pack("<IBI", ZSTD_MAGIC, ZSTD_FRAME_DESCRIPTOR, content_size)


def open_connections(stack, address, count):
    host, port = address.split(":")
    return [
        stack.enter_context(socket.create_connection((host, port), TIMEOUT_SECONDS)) for _ in range(count)
    ]


def get_peak_memory_bytes(cluster, name="r0"):
    status = Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) << 10
