"""A replica repairs unreadable or damaged blocks, ignores stray files, and explains a failed write."""

import dataclasses
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.audit import flip_byte
from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_directories_option,
    submit_history,
    wait_until_evicted,
)
from support.programs import wait_until
from support.unreadable_block import make_block_unreadable


def submit_until_certified(cluster):
    history = submit_history(cluster.connect_client("bank01"), "old")
    wait_until((cluster.directory / "data/r2/snapshots/certified").exists, "r2 has a snapshot")
    return history


@pytest.mark.parametrize("pattern", ["data/r2/log/*.log", "data/r2/snapshots/pieces/*", "signers/r2/state"])
def test_unreadable_block_is_repaired(start_cluster, tmp_path, pattern):
    has_snapshots = "snapshots" in pattern
    cluster = start_cluster(settings=SMALL_HISTORY if has_snapshots else {})
    client = cluster.connect_client("bank01")
    history = submit_until_certified(cluster) if has_snapshots else submit_history(client, "old")
    check_receipts(cluster, "r2", history[-1:])
    cluster.stop_replica("r2")
    paths = list(cluster.directory.glob(pattern))
    if has_snapshots:
        proof = (cluster.directory / "data/r2/snapshots/certified").read_bytes()
        paths = [path for path in paths if not path.suffix and bytes.fromhex(path.name) in proof]
    environment = make_block_unreadable(tmp_path, paths[0], 0 if has_snapshots else 4096)
    cluster.run_command("cluster", "start", "--replica", "r2", "--timeout", 60, env=environment)
    cluster.stopped_names.clear()
    cluster.wait_until_healthy()
    check_receipts(cluster, "r2", history)
    wait_until(lambda: "1 blocks count as damaged" in cluster.read_log("r2"), "r2 logs the damage")
    assert "signer state is lost" not in cluster.read_log("r2")
    if pattern.startswith("data/"):
        # The block may become readable again, so its file must remain.
        kept_pattern = "data/r2/snapshots/pieces/*.unreadable" if has_snapshots else "data/r2/log/damaged/*"
        assert any(path.samefile(tmp_path / "link") for path in cluster.directory.glob(kept_pattern))


@pytest.mark.parametrize("file_name", ["catalog", "spellings"])
def test_unreadable_history_metadata_is_rebuilt(start_cluster, archives, tmp_path, file_name):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    history = submit_until_certified(cluster)
    path = cluster.directory / "data/r2/history" / file_name
    wait_until(path.exists, f"r2 has saved its {file_name}")
    wait_until_evicted(cluster)
    cluster.stop_replica("r2")
    environment = make_block_unreadable(tmp_path, path, 0)
    cluster.run_command("cluster", "start", "--replica", "r2", "--timeout", 60, env=environment)
    cluster.stopped_names.clear()
    cluster.wait_until_healthy()
    check_receipts(cluster, "r2", history)
    assert "1 blocks count as damaged" in cluster.read_log("r2")
    wait_until(lambda: not path.samefile(tmp_path / "link"), f"r2 has replaced its {file_name}")


def test_run_that_was_unreadable_at_a_start_is_used_again(start_cluster, archives, tmp_path):
    """The replay of a retry needs the run, the log is trimmed, and there is no peer."""
    settings = SMALL_HISTORY | {"snapshot_interval_entry_count": 2000}
    cluster = start_cluster(format_directories_option(archives), replicas=1, settings=settings)
    client = cluster.connect_client("bank01")
    history = submit_history(client, "old", batch_count=55)
    data_directory = cluster.directory / "data/r0"
    wait_until((data_directory / "snapshots/certified").exists, "r0 has saved its snapshot")
    wait_until(lambda: not (data_directory / f"log/{1:020}.log").exists(), "the first log file is removed")
    transfers = [transfer for transfer, _ in history[:500]]
    client.submit_transfers([dataclasses.replace(transfers[0], reference="with retries"), *transfers])
    cluster.kill_replicas("r0")
    run_path = max(data_directory.glob("snapshots/pieces/*"), key=lambda path: path.stat().st_size)
    environment = make_block_unreadable(tmp_path, run_path, 0)
    cluster.run_command("cluster", "start", "--replica", "r0", "--timeout", 60, env=environment)
    wait_until(lambda: "reloading from the disk" in cluster.read_log("r0"), "r0 gives up the run")
    cluster.stop_replica("r0")
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    assert client.get_balance("bank01", "EUR").balance_minor == -len(history) - 1


def test_transient_read_error_does_not_cost_the_log(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    history = submit_history(cluster.connect_client("bank01"), "old")
    cluster.stop_replica("r0")
    environment = make_block_unreadable(tmp_path, min(cluster.directory.glob("data/r0/log/*.log")), 4096)
    marker_path = tmp_path / "marker"
    with ThreadPoolExecutor() as executor:
        options = ("--replica", "r0", "--timeout", 60)
        start = executor.submit(cluster.run_command, "cluster", "start", *options, env=environment)
        wait_until(lambda: marker_path.read_text().count("failed") >= 5, "five reads have failed")
        marker_path.unlink()
        start.result()
    cluster.stopped_names.clear()
    assert not list(cluster.directory.glob("data/r0/log/damaged/*"))
    cluster.wait_until_healthy()
    check_receipts(cluster, "r0", history)


def test_scrub_repairs_a_piece_that_only_a_start_reads(start_cluster):
    cluster = start_cluster(settings=SMALL_HISTORY)
    submit_until_certified(cluster)
    directory = cluster.directory / "data/r2/snapshots/pieces"

    def find_names_piece():
        """Of the pieces, only that of the account names and the manifest hold a member's name."""
        try:
            paths = [path for path in directory.glob("?" * 64) if b"bank02" in path.read_bytes()]
            return min(paths, key=lambda path: path.stat().st_size)
        except FileNotFoundError:
            return None

    path = wait_until(find_names_piece, "the pieces are stable")
    content = path.read_bytes()
    flip_byte(path)
    wait_until(lambda: path.read_bytes() == content, "the piece is repaired")
    cluster.wait_until_healthy()


def test_stray_files_are_ignored(start_cluster):
    cluster = start_cluster(replicas=1, settings=SMALL_HISTORY)
    cluster.stop_replica("r0")
    data_directory = cluster.directory / "data/r0"
    paths = [data_directory / name / "lost+found" for name in ("history/filter", "snapshots/pieces")]
    for path in paths:
        path.mkdir(parents=True)
    cluster.start_replica("r0")
    client = cluster.connect_client("bank01")
    history = submit_history(client, "first")
    wait_until((cluster.directory / "data/r0/snapshots/certified").exists, "r0 has a snapshot")
    check_receipts(cluster, "r0", history + submit_history(client, "second"))
    assert all(path.is_dir() for path in paths)


def test_failed_write_to_a_mapped_page_exits_with_a_message(start_cluster):
    """A page beyond the end of its file fails in the same way as one for which a disk has no space."""
    cluster = start_cluster(replicas=1)
    cluster.stopped_names.add("r0")
    cluster.expect_violation = True
    os.truncate(cluster.directory / "signers/r0/trace-anchor", 0)
    options = ("--account", "bank02", "--currency", "EUR", "--timeout", 1)
    cluster.run_command("balance", *options, check=False)
    wait_until(lambda: cluster.get_pid("r0") is None, "r0 exits")
    assert "stopping: cannot access a mapped page" in cluster.read_log("r0")
