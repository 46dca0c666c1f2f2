"""Blocks replicas' reads of a directory, as a failing disk or a hard NFS mount does."""

import os
from contextlib import contextmanager

from support.programs import BIN_DIRECTORY


def build_hung_read_environment(cluster):
    """The environment in which to start the replicas that hang_reads affects."""
    return os.environ | {
        "LD_PRELOAD": str(BIN_DIRECTORY / "libhung_read.so"),
        "LEMARK_HUNG_LINK": str(cluster.directory / "hung"),
    }


@contextmanager
def hang_reads(cluster, directory):
    link_path = cluster.directory / "hung"
    link_path.symlink_to(directory.resolve())
    try:
        yield
    finally:
        link_path.unlink()
