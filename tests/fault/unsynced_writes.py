"""A power loss of real replicas, from the undo records of the library in tests/unsynced_writes.

It drops file contents only. The creation, truncation, renaming and removal of a file always persist.
"""

import os
import re
import shutil
import time
from collections import Counter
from pathlib import Path

from support.power_loss import drop_unsynced_trace
from support.programs import BIN_DIRECTORY
from support.rollback import find_volatile_record

PAGE_BYTES = 4096
# For this long before the kill, no sync returns. An answer that does not wait for its sync is then lost.
HUNG_SYNC_SECONDS = 0.3


def get_undo_directory(cluster, name):
    return cluster.directory.resolve() / "undo" / name


def add_undo_library(environment, cluster, name):
    """Returns the environment for every start of the replica `name`, if it may lose power."""
    directory = get_undo_directory(cluster, name)
    directory.mkdir(parents=True, exist_ok=True)
    libraries = f"{BIN_DIRECTORY / 'libunsynced_writes.so'} {environment.get('LD_PRELOAD', '')}"
    return environment | {"LD_PRELOAD": libraries, "LEMARK_UNDO_DIRECTORY": str(directory)}


def list_volatile_paths(cluster, name):
    """The signer's record and the trace's position."""
    mappings = Path(f"/proc/{cluster.get_pid(name)}/maps").read_text()
    (position_path,) = set(re.findall(r"/dev/shm/lemark-trace-\w+", mappings))
    (record_path,) = find_volatile_record(cluster, name)
    return [record_path, Path(position_path)]


def restore_pages(link_path, generator):
    """Each page loses all of its unsynced writes or none. Returns the number of pages that have lost them."""
    loss_probability = generator.choice((0.5, 1))
    is_lost_by_page = {}
    with link_path.open("r+b") as file:
        size = link_path.stat().st_size
        for record_path in sorted(link_path.with_suffix("").glob("*"), reverse=True):
            start = int(record_path.name.split("-")[1])
            content = record_path.read_bytes()[: max(0, size - start)]
            while content:
                page, page_offset = divmod(start, PAGE_BYTES)
                part, content = content[: PAGE_BYTES - page_offset], content[PAGE_BYTES - page_offset :]
                if is_lost_by_page.setdefault(page, generator.random() < loss_probability):
                    os.pwrite(file.fileno(), part, start)
                start += len(part)
    return sum(is_lost_by_page.values())


def cut_power(cluster, names, generator):
    """Kills the replicas. Returns the number of restored pages in "data" and in "signers"."""
    cluster.allow_lost_events = True
    volatile_paths = [path for name in names for path in list_volatile_paths(cluster, name)]
    hang_paths = [get_undo_directory(cluster, name).with_suffix(".hang") for name in names]
    for path in hang_paths:
        path.touch()
    time.sleep(HUNG_SYNC_SECONDS)
    cluster.kill_replicas(*names)
    for path in hang_paths + volatile_paths:
        path.unlink()
    page_counts = Counter()
    for name in names:
        directory = get_undo_directory(cluster, name)
        signer_inodes = {path.stat().st_ino for path in (cluster.directory / "signers" / name).iterdir()}
        for link_path in sorted(directory.glob("*.link")):
            parent = "signers" if int(link_path.stem) in signer_inodes else "data"
            page_counts[parent] += restore_pages(link_path, generator)
        shutil.rmtree(directory)
        drop_unsynced_trace(cluster, name)
    return page_counts
