"""Small volumes of their own for the directories of stopped replicas."""

import contextlib
import errno
import os
import shutil
import subprocess
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.programs import wait_until

FILLER_NAME = "filler"
PARENT_NAMES = {"data": "data", "trace": "traces", "signer": "signers"}


@contextlib.contextmanager
def mount_volume(directory: Path, size_mebibytes: int) -> Iterator[None]:
    """Puts a tmpfs with a copy of its content on `directory`. Later, the directory gets the final content."""
    saved_directory = directory.with_name(f"{directory.name}.saved")
    directory.rename(saved_directory)
    directory.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", f"size={size_mebibytes}m,mode=700", "tmpfs", str(directory)]
    if subprocess.run(command).returncode != 0:
        saved_directory.rename(directory)
        pytest.skip("mounting a tmpfs requires root")
    try:
        ignore_padding = shutil.ignore_patterns(FILLER_NAME, "space-reserve")
        shutil.copytree(saved_directory, directory, ignore=ignore_padding, dirs_exist_ok=True)
        shutil.rmtree(saved_directory)
        yield
        shutil.copytree(directory, saved_directory, ignore=ignore_padding)
    finally:
        subprocess.run(["umount", "--lazy", str(directory)], check=True)
        if saved_directory.exists():
            saved_directory.rename(directory)


@contextlib.contextmanager
def use_volumes(
    cluster: Cluster, kind: str, size_mebibytes: int, names: Sequence[str]
) -> Iterator[list[Path]]:
    """Yields the directories of `kind`, each on its own volume."""
    directories = [cluster.directory / PARENT_NAMES[kind] / name for name in names]
    # A copy of a signer directory counts as lost, and its anchor confirms no end of a trace.
    cluster.allow_unconfirmed_tails = kind == "signer"
    with contextlib.ExitStack() as stack:
        for name, directory in zip(names, directories):
            cluster.stop_replica(name)
            stack.enter_context(mount_volume(directory, size_mebibytes))
            cluster.start_all()
            wait_until((directory / "space-reserve").exists, f"{name} has a reserve file")
        try:
            yield directories
            cluster.wait_until_healthy()
        finally:
            cluster.stop_all()


def fill_volume(directory: Path, remaining_bytes: int = 0) -> None:
    """Takes all free space except for `remaining_bytes`, even while another process writes."""
    with open(directory / FILLER_NAME, "ab") as file:
        while (excess_bytes := shutil.disk_usage(directory).free - remaining_bytes) > 0:
            try:
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, excess_bytes)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise


def free_volume(directory: Path) -> None:
    (directory / FILLER_NAME).unlink()
