"""A start makes the files that it finds durable, notices missing frames, and keeps an intact log."""

import dataclasses
import os
import shutil

import pytest

from support.audit import copy_directory, flip_byte, run_audit
from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import BIN_DIRECTORY, run_program, wait_until
from support.rollback import list_replica_files
from support.stored_frames import corrupt_frame, list_frames

UNSCRUBBED_HISTORY = SMALL_HISTORY | {"history.scrub_interval_ms": 3_600_000}


def get_event_count(cluster, name, event):
    return cluster.get_metric(name, "lemark_events_total", event=event)


def wait_for_health_detail(cluster, name, text):
    wait_until(lambda: text in cluster.fetch_page(name, "/healthz")[1], f"{name} reports {text!r}")


def flip_account_pieces(data_directory):
    """Leaves the manifest intact."""
    proof = (data_directory / "snapshots/certified").read_bytes()
    for path in (data_directory / "snapshots/pieces").glob("?" * 64):
        if b"bank02" in path.read_bytes() and bytes.fromhex(path.name) not in proof:
            flip_byte(path)


def submit_with_snapshot(cluster, *names):
    history = submit_history(cluster.connect_client("bank01"), "old")
    for name in names:
        wait_until(lambda: get_event_count(cluster, name, "snapshot_certified") >= 2, f"{name} has snapshots")
        wait_until(lambda: get_event_count(cluster, name, "segment_sealed") >= 5, f"{name} has segments")
    return history


@pytest.mark.parametrize("directory_name", ["data/r0/snapshots/pieces", "data/r0/history", "data/r0/log"])
def test_start_syncs_the_files_that_it_finds(start_cluster, directory_name):
    """The sync of one old file fails, so a start that syncs it must stop."""
    cluster = start_cluster(replicas=1, settings=UNSCRUBBED_HISTORY)
    submit_with_snapshot(cluster, "r0")
    cluster.stop_replica("r0")
    old_path = min(path for path in (cluster.directory / directory_name).iterdir() if path.is_file())
    failing_directory = cluster.directory.resolve() / "failing"
    failing_directory.mkdir()
    old_path.symlink_to(shutil.move(old_path, failing_directory))
    failing_directory.with_suffix(".fail").touch()
    environment = {
        **os.environ,
        "LD_PRELOAD": str(BIN_DIRECTORY / "libsync_failure.so"),
        "LEMARK_FAILING_DIRECTORY": str(failing_directory),
    }
    result = run_program("lemarkd", "--config", cluster.get_config_path("r0"), check=False, env=environment)
    assert result.returncode == 1 and f"cannot sync {old_path}" in result.stderr


def test_start_syncs_the_ancestors_of_its_directories(start_cluster):
    cluster = start_cluster(replicas=1)
    cluster.stop_replica("r0")
    ancestor = cluster.directory.resolve()
    ancestor.with_name(f"{ancestor.name}.fail_directory").touch()
    environment = {
        **os.environ,
        "LD_PRELOAD": str(BIN_DIRECTORY / "libsync_failure.so"),
        "LEMARK_FAILING_DIRECTORY": str(ancestor),
    }
    config_path = cluster.get_config_path("r0")
    result = run_program("lemarkd", "--config", config_path, check=False, env=environment, timeout=30)
    assert result.returncode == 1 and f"{ancestor}:" in result.stderr


def test_backup_after_a_restore_over_existing_files_is_valid(start_cluster):
    """Replicas end their log files at different entries, so those of two replicas overlap."""
    cluster = start_cluster(settings=UNSCRUBBED_HISTORY | {"segment_bytes": 16384})
    submit_with_snapshot(cluster, "r1")
    submit_history(cluster.connect_client("bank01"), "more", batch_count=60)
    for name in ("r1", "r2"):
        cluster.stop_replica(name)
    data_directory = cluster.directory / "data/r2"
    shutil.copytree(cluster.directory / "data/r1", data_directory, dirs_exist_ok=True)
    for name in ("r1", "r2"):
        cluster.start_replica(name)
    submit_history(cluster.connect_client("bank01"), "restored")
    cluster.wait_until_healthy()
    cluster.stop_replica("r2")
    assert run_audit(cluster, data_directory)["problems"] == []


def test_backup_with_overlapping_log_files_after_its_snapshot_is_invalid(start_cluster, tmp_path):
    """A replica that starts from it would discard the files after the overlap."""
    cluster = start_cluster(settings={"segment_bytes": 16384})
    cluster.stop_replica("r2")
    cluster.start_replica("r2", settings={"segment_bytes": 40960})
    submit_history(cluster.connect_client("bank01"), "old", batch_count=60)
    for name in ("r1", "r2"):
        cluster.run_command("balance", "--account=bank02", "--currency=EUR", f"--replica={name}")
    cluster.stop_all()
    backup = tmp_path / "backup"
    shutil.copytree(cluster.directory / "data/r1", backup)
    assert run_audit(cluster, backup)["problems"] == []
    shutil.copytree(cluster.directory / "data/r2", backup, dirs_exist_ok=True)
    assert "overlaps another log file" in str(run_audit(cluster, backup)["problems"])


@pytest.mark.parametrize("position", [0, 1])
def test_backup_with_a_gap_in_its_log_after_its_snapshot_is_invalid(start_cluster, archives, position):
    """A replica that starts from it would discard the later files, although the archive fills the gap."""
    settings = {"segment_bytes": 4096, "history.segment_entry_count": 64}
    cluster = start_cluster(format_directories_option(archives), replicas=1, settings=settings)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=20)
    wait_until(lambda: get_history_metric(cluster, "r0", "segments") > 8, "r0 has sealed its segments")
    wait_until(lambda: get_history_metric(cluster, "r0", "unarchived_segments") == 0, "they are archived")
    cluster.stop_all()
    backup = copy_directory(cluster.directory / "data/r0", cluster.directory / "backup")
    assert run_audit(cluster, backup, "--archive", archives[0])["problems"] == []
    sorted(backup.glob("log/*.log"))[position].unlink()
    assert "a replica would discard" in str(run_audit(cluster, backup, "--archive", archives[0])["problems"])


def test_start_removes_the_segments_of_an_interrupted_restore(start_cluster, archives):
    cluster = start_cluster(format_directories_option(archives), replicas=1, settings=UNSCRUBBED_HISTORY)
    submit_history(cluster.connect_client("bank01"), "old")
    wait_until_evicted(cluster)
    cluster.stop_replica("r0")
    data_directory = cluster.directory / "data/r0"
    restored_paths = []
    for path in archives[0].glob(f"0*/{1:020}-*"):
        restored_paths.append(data_directory / f"history/{1:020}{path.suffix}")
        restored_paths[-1].write_bytes(path.read_bytes()[:-1])
    assert run_audit(cluster, data_directory, "--archive", archives[0])["problems"]
    cluster.start_replica("r0")
    wait_until(lambda: not any(path.exists() for path in restored_paths), "the files are removed", 30)
    cluster.stop_replica("r0")
    assert run_audit(cluster, data_directory, "--archive", archives[0])["problems"] == []


@pytest.mark.parametrize("fault", ["remove", "truncate", "flip"])
def test_replica_is_healthy_only_with_all_its_frames(start_cluster, fault):
    cluster = start_cluster(settings=UNSCRUBBED_HISTORY)
    submit_with_snapshot(cluster, "r2")
    cluster.stop_replica("r2")
    data_directory = cluster.directory / "data/r2"
    path = sorted(data_directory.glob("log/*.log"))[1]
    if fault == "flip":
        corrupt_frame(path, list_frames(path)[-1])
    elif fault == "truncate":
        os.truncate(path, 40)
    else:
        path.unlink()
    cluster.start_replica("r2")
    cluster.wait_until_healthy("r2")
    assert get_event_count(cluster, "r2", "segment_repaired") > 0
    if fault == "remove":
        cluster.stop_replica("r2")
        assert run_audit(cluster, data_directory)["problems"] == []


def test_adjacent_damaged_manifests_are_rebuilt_from_the_log(start_cluster):
    cluster = start_cluster(replicas=1, settings=UNSCRUBBED_HISTORY)
    history = submit_with_snapshot(cluster, "r0")
    cluster.stop_replica("r0")
    for path in sorted(cluster.directory.glob("data/r0/history/*.manifest"))[1:3]:
        flip_byte(path)
    cluster.start_replica("r0")
    wait_until(lambda: get_event_count(cluster, "r0", "segment_repaired") >= 2, "both are rebuilt")
    cluster.wait_until_healthy()
    check_receipts(cluster, "r0", history, stride=50)


def test_check_stop_does_not_count_replicas_that_lack_frames(start_cluster):
    cluster = start_cluster(settings=UNSCRUBBED_HISTORY)
    receipt = submit_with_snapshot(cluster, "r0", "r1", "r2")[50][1]
    cluster.stop_all()
    for name in ("r1", "r2"):
        paths = (cluster.directory / "data" / name).glob("log/*.log")
        max(path for path in paths if int(path.stem) <= receipt.index).unlink()
        cluster.start_replica(name)
    for name in ("r1", "r2"):
        wait_for_health_detail(cluster, name, "damaged segments")
    result = cluster.run_command("replica", "check-stop", "--replica", "r0", check=False)
    assert result.returncode != 0 and "damaged segments" in result.stdout + result.stderr
    cluster.start_all()


@pytest.mark.parametrize("fault", ["piece", "certified"])
def test_unusable_snapshot_does_not_cost_the_log(start_cluster, archives, fault):
    """Only r0 and r1 hold the last transfer, and r1 stays down."""
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    client = cluster.connect_client("bank01")
    history = submit_with_snapshot(cluster, "r0")
    wait_until_evicted(cluster)
    data_directory = cluster.directory / "data/r0"
    wait_until(lambda: int(min(data_directory.glob("log/*.log")).stem) > 1, "r0 has trimmed its log")
    # From here on r0 trims no further, so its log continues every later snapshot of r2.
    cluster.stop_replica("r0")
    cluster.start_replica("r0", settings={"history.local_retention_bytes": 1 << 30})
    snapshot_count = get_event_count(cluster, "r2", "snapshot_certified")
    history += submit_history(client, "later", batch_count=24)
    wait_until(
        lambda: get_event_count(cluster, "r2", "snapshot_certified") >= snapshot_count + 2, "r2 has snapshots"
    )
    cluster.wait_until_healthy()
    cluster.kill_replicas("r2")
    history += submit_history(client, "new", batch_count=1)
    cluster.kill_replicas("r0", "r1")
    if fault == "piece":
        flip_account_pieces(data_directory)
    else:
        (data_directory / "snapshots/certified").unlink()

    cluster.start_replica("r0")
    assert not list(data_directory.glob("log/damaged/*.from-0.*"))
    wait_for_health_detail(cluster, "r0", "the stored snapshot is unusable")
    cluster.start_replica("r2")
    cluster.wait_until_healthy("r0", "r2")
    assert client.get_balance("bank01", "EUR").balance_minor == -len(history)
    assert not list(data_directory.glob("log/damaged/*.from-0.*"))


def test_damaged_run_that_a_stored_retry_needs_does_not_cost_the_log(start_cluster):
    """Only r0 and r1 hold the retry and the transfers after it, and r1 stays down."""
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 2000})
    client = cluster.connect_client("bank01")
    history = submit_history(client, "old", batch_count=55)
    wait_until(lambda: get_event_count(cluster, "r0", "snapshot_certified") >= 1, "r0 has a snapshot")
    data_directory = cluster.directory / "data/r0"
    wait_until((data_directory / "snapshots/certified").exists, "r0 has saved its snapshot")
    cluster.kill_replicas("r2")
    retry = history[0][0]
    client.submit_transfers([dataclasses.replace(retry, reference="with retry"), retry])
    history += submit_history(client, "new", batch_count=1)
    cluster.kill_replicas("r0", "r1")
    run_path = max(data_directory.glob("snapshots/pieces/" + "?" * 64), key=lambda path: path.stat().st_size)
    run_path.write_bytes(bytes(run_path.stat().st_size))

    for name in ("r2", "r0"):
        cluster.start_replica(name)
    assert not list(data_directory.glob("log/damaged/*"))
    cluster.wait_until_healthy("r0", "r2")
    assert "reloading from the disk" in cluster.read_log("r0")
    assert cluster.get_metric("r0", "lemark_memory_reloads_total") == 0
    assert client.get_balance("bank01", "EUR").balance_minor == -len(history) - 1


def test_later_formats_are_refused_unchanged(start_cluster):
    cluster = start_cluster(replicas=1, settings=SMALL_HISTORY)
    submit_with_snapshot(cluster, "r0")
    cluster.stop_replica("r0")
    path = cluster.directory / "data/r0/snapshots/certified"
    path.write_bytes(b"\x02" + path.read_bytes()[1:])
    expected_files = {path: path.read_bytes() for path in list_replica_files(cluster, "r0")}
    result = run_program("lemarkd", "--config", cluster.get_config_path("r0"), check=False, timeout=30)
    assert result.returncode == 1 and "a later format version" in result.stderr
    assert {path: path.read_bytes() for path in list_replica_files(cluster, "r0")} == expected_files
