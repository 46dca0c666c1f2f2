"""A clone that keeps every attribute of the markers, as a block-level snapshot does, counts as a copy."""

import os
import shutil

import pytest

from support.history import (
    SMALL_HISTORY,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no attribute tells the clone from the archive")
def test_nothing_is_evicted_to_a_clone_of_the_archives(start_cluster, archives):
    cluster = start_cluster(format_directories_option(archives), replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "original")
    wait_until_evicted(cluster)
    cluster.stop_all()
    for archive in archives:
        # Hard links keep the inode and the creation time.
        shutil.copytree(archive.rename(archive.with_suffix(".original")), archive, copy_function=os.link)
    cluster.start_all()
    initial_count = wait_until(lambda: get_history_metric(cluster, "r0", "evicted_segments"), "r0 is sampled")
    submit_history(cluster.connect_client("bank01"), "clone")

    def has_evicted():
        return get_history_metric(cluster, "r0", "evicted_segments") > initial_count

    wait_until(lambda: has_evicted() or "adopt-archive" in cluster.read_log("r0"), "r0 has tried to evict")
    assert not has_evicted()
