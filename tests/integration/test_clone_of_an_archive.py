"""A clone that keeps every attribute of the markers, as a block-level snapshot does, is no copy."""

import os
import shutil
import subprocess
from contextlib import ExitStack, contextmanager

import pytest

from support.history import (
    SMALL_HISTORY,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import wait_until


def start_evicting_cluster(start_cluster, archives):
    cluster = start_cluster(format_directories_option(archives), replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "original")
    wait_until_evicted(cluster)
    return cluster


def has_evicted_after_start(cluster, prefix):
    log_offset = len(cluster.read_log("r0"))
    cluster.start_all()
    initial_count = wait_until(lambda: get_history_metric(cluster, "r0", "evicted_segments"), "r0 is sampled")
    submit_history(cluster.connect_client("bank01"), prefix)

    def has_evicted():
        return get_history_metric(cluster, "r0", "evicted_segments") > initial_count

    wait_until(
        lambda: has_evicted() or "adopt-archive" in cluster.read_log("r0")[log_offset:],
        "r0 has tried to evict",
    )
    return has_evicted()


def test_nothing_is_evicted_to_a_clone_of_the_archives(start_cluster, archives):
    cluster = start_evicting_cluster(start_cluster, archives)
    cluster.stop_all()
    for archive in archives:
        # Hard links keep the inode and the creation time.
        shutil.copytree(archive.rename(archive.with_suffix(".original")), archive, copy_function=os.link)
    assert not has_evicted_after_start(cluster, "clone")


@contextmanager
def mount_image(image_path, mount_point):
    if subprocess.run(["mount", "-o", "loop", image_path, mount_point], capture_output=True).returncode != 0:
        pytest.skip("cannot mount a loop device")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
        # This also ends the copies of the mount in namespaces that other processes have created meanwhile.
        mount_point.rmdir()
        mount_point.mkdir()


@pytest.mark.parametrize("file_system, options", [("ext4", ["-I", "256"]), ("btrfs", ["--mixed"])])
def test_block_level_clone_is_refused_and_its_original_is_accepted(
    start_cluster, archives, tmp_path, file_system, options
):
    program = f"mkfs.{file_system}"
    if os.geteuid() != 0 or not shutil.which(program):
        pytest.skip(f"needs root and {program}")
    original_path, clone_path = tmp_path / "original.img", tmp_path / "clone.img"
    original_path.write_bytes(bytes(32 << 20))
    subprocess.run([program, "-q", *options, original_path], check=True, capture_output=True)
    with mount_image(original_path, archives[1]):
        cluster = start_evicting_cluster(start_cluster, archives)
        cluster.stop_all()
    shutil.copyfile(original_path, clone_path)
    with mount_image(clone_path, archives[1]):
        assert not has_evicted_after_start(cluster, "clone")
        cluster.stop_all()
    with ExitStack() as stack:
        # The clone takes the number of the device that the original had.
        # Btrfs does not mount two devices with one UUID.
        if file_system == "ext4":
            (tmp_path / "clone").mkdir()
            stack.enter_context(mount_image(clone_path, tmp_path / "clone"))
        stack.enter_context(mount_image(original_path, archives[1]))
        cluster.start_all()
        wait_until_evicted(cluster)
        cluster.stop_all()
