"""Unpacks a stopped cluster of tests/fixtures so that it starts as on the disks that wrote it."""

import ctypes
import json
import os
import shutil
import socket
import struct
import subprocess
from contextlib import contextmanager, suppress

from support.cluster import Cluster
from support.programs import SOURCE_DIRECTORY, run_program, wait_until

PREFIX = struct.Struct("<QI")  # The checksum and the size of a record.
IDENTITY_OFFSET = 45
BLOCK_BYTES = 4096


def compute_checksum(data):
    function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    function.argtypes, function.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64
    return function(bytes(data), len(data))


def restore_file_identity(path):
    """Writes the inode and creation time of a signer state into its records, since a copy counts as lost."""
    output = subprocess.check_output(["stat", "--format", "%i.%.9W", path], text=True)
    identity, data = struct.pack("<QqI", *map(int, output.split("."))), bytearray(path.read_bytes())
    for offset in range(0, len(data), BLOCK_BYTES):
        checksum, size = PREFIX.unpack_from(data, offset)
        record = data[offset + PREFIX.size :][:size]
        if checksum == compute_checksum(record):
            record[IDENTITY_OFFSET : IDENTITY_OFFSET + len(identity)] = identity
            data[offset : offset + PREFIX.size + size] = PREFIX.pack(compute_checksum(record), size) + record
    with path.open("r+b") as file:
        file.write(data)


def try_listen(port):
    with suppress(OSError):
        return socket.create_server(("127.0.0.1", port))


@contextmanager
def unpack_cluster(release, directory):
    """Yields the stopped cluster and the expected values. Its genesis has fixed ports, which this locks."""
    shutil.unpack_archive(SOURCE_DIRECTORY / f"tests/fixtures/cluster-of-{release}.tar.xz", directory)
    cluster, expected = Cluster(directory / "cluster"), json.loads((directory / "expected.json").read_text())
    os.mkdir(cluster.directory / "logs")
    cluster.allow_unconfirmed_tails = True  # A copied trace anchor confirms nothing.
    for name in cluster.get_replica_names():
        config_path = cluster.get_config_path(name)
        config_path.write_text(config_path.read_text().replace(expected["directory"], str(directory)))
        restore_file_identity(cluster.directory / "signers" / name / "state")
        for archive in directory.glob("archive?"):
            run_program("lemarkd", "--config", config_path, "adopt-archive", archive)
    with wait_until(lambda: try_listen(expected["base_port"] - 1), "no other test uses the ports", 300):
        try:
            yield cluster, expected
        finally:
            cluster.tear_down()
