"""Crashes during a start, and failed syncs, keep the verdict of a correct run."""

import os
import shutil
import signal
import subprocess

import pytest

from support.cluster import Cluster
from support.governance import apply_change
from support.power_loss import drop_unsynced_trace, read_synced_position, reset_anchor_slots
from support.programs import (
    BIN_DIRECTORY,
    TIMEOUT_SECONDS,
    reserve_ports,
    run_lemark,
    run_program,
    wait_until,
)
from support.recovery import create_replica
from support.traces import (
    declare_trace_loss,
    fetch_final_status,
    fetch_status,
    list_charges,
    list_segments,
    record_read_events,
    run_load,
)

PAGE_BYTES = 4096
VERSION_1_STATE_BYTES = 16384
KILL_BEFORE_ANCHOR = os.environ | {
    "LD_PRELOAD": str(BIN_DIRECTORY / "libkill_at_rename.so"),
    "LEMARK_FATAL_RENAME_SUFFIX": "/trace-anchor",
}


def add_learner(cluster, name):
    apply_change(cluster, "--add-learner", create_replica(cluster, name, "site4"))


def start_with_sync_faults(cluster, name):
    directory = (cluster.directory / "traces" / name).resolve()
    environment = os.environ | {
        "LD_PRELOAD": str(BIN_DIRECTORY / "libsync_failure.so"),
        "LEMARK_FAILING_DIRECTORY": str(directory),
    }
    cluster.run_command("cluster", "start", "--replica", name, "--timeout", TIMEOUT_SECONDS, env=environment)
    cluster.wait_until_healthy(name)


def restart_with_hung_trace_sync(cluster, name):
    """No further seal is written while the returned path exists."""
    cluster.stop_replica(name)
    start_with_sync_faults(cluster, name)
    hang_path = cluster.directory / "traces" / f"{name}.hang_msync"
    hang_path.touch()
    wait_until(lambda: record_read_events(cluster, name, 1) or hang_path.read_text(), "a sync hangs")
    return hang_path


def kill_start_before_anchor(cluster, name):
    """The process ends after it has written the header of its trace segment."""
    config_path = cluster.get_config_path(name)
    result = run_program("lemarkd", "--config", config_path, check=False, env=KILL_BEFORE_ANCHOR)
    assert result.returncode == -signal.SIGKILL, result


def test_kill_during_a_first_start_keeps_the_verdict(cluster):
    cluster.allow_lost_events = True
    add_learner(cluster, "r3")
    kill_start_before_anchor(cluster, "r3")
    cluster.start_all()
    cluster.stop_all()
    assert cluster.validate_traces()["verdict"] == "valid"


@pytest.mark.parametrize("kill_count", [2, 3])
def test_repeated_kills_during_a_first_start_keep_the_verdict(cluster, kill_count):
    cluster.allow_lost_events = True
    add_learner(cluster, "r3")
    for _ in range(kill_count):
        kill_start_before_anchor(cluster, "r3")
    cluster.start_all()
    cluster.stop_all()
    assert cluster.validate_traces()["verdict"] == "valid"


def test_kill_during_a_later_start_loses_no_tail(cluster):
    cluster.stop_replica("r1")
    kill_start_before_anchor(cluster, "r1")
    cluster.start_all()
    cluster.stop_all()
    report = cluster.validate_traces()
    assert (report["verdict"], report["lost_windows"]) == ("valid", [])


@pytest.mark.parametrize("has_lost_power", [False, True])
@pytest.mark.parametrize(
    "system_call, call_count",
    [("fallocate", 3), ("pwrite64", 4), ("fdatasync", 4), ("msync", 3), ("fsync", 2), ("rename", 1)],
)
def test_kill_at_each_file_operation_of_a_start_keeps_both_verdicts(
    cluster, system_call, call_count, has_lost_power
):
    cluster.allow_lost_events = has_lost_power
    # A vote in the ledger's first election can be saved with version 1, which bounds no tail.
    state_path = cluster.directory / "signers/r1/state"
    wait_until(
        lambda: run_load(cluster) or state_path.stat().st_size > VERSION_1_STATE_BYTES, "r1 saves a backup"
    )
    for call_number in range(1, call_count + 1):
        record_read_events(cluster, "r1", 30)
        cluster.kill_replicas("r1")
        if has_lost_power:
            reset_anchor_slots(cluster, "r1")
        injection = f"--inject={system_call}:signal=KILL:when={call_number}"
        command = ["strace", f"--trace={system_call}", injection, BIN_DIRECTORY / "lemarkd"]
        command += ["--config", cluster.get_config_path("r1")]
        result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_SECONDS)
        assert result.returncode == -signal.SIGKILL, result
        cluster.start_replica("r1")
        cluster.wait_until_healthy("r1")
        assert fetch_final_status(cluster)["verdict"] == "valid"
    cluster.stop_all()
    report = cluster.validate_traces()
    assert report["verdict"] == "valid" and (has_lost_power or not report["lost_windows"]), report


def test_power_loss_before_the_first_catch_up_keeps_the_verdict(cluster):
    cluster.allow_lost_events = True
    add_learner(cluster, "r3")
    cluster.stop_all()
    cluster.start_replica("r3")
    cluster.kill_replicas("r3")
    drop_unsynced_trace(cluster, "r3")
    cluster.start_all()
    cluster.stop_all()
    assert cluster.validate_traces()["verdict"] == "valid"


@pytest.fixture
def unstarted_cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    with reserve_ports(11) as ports:
        options = ("--replicas", 3, "--members", 4, "--base-port", ports[0])
        result = cluster.run_command("cluster", "up", *options, check=False, env=KILL_BEFORE_ANCHOR)
        assert result.returncode != 0
        cluster.stop_all()
        yield cluster
        cluster.tear_down()


def test_power_loss_between_the_first_vote_and_the_first_cosignature_keeps_the_verdict(unstarted_cluster):
    cluster = unstarted_cluster
    cluster.allow_lost_events = True
    environment = os.environ | {
        "LD_PRELOAD": str(BIN_DIRECTORY / "libsync_failure.so"),
        "LEMARK_FAILING_DIRECTORY": str((cluster.directory / "data/r1").resolve()),
    }
    cluster.run_command("cluster", "start", "--replica", "r1", "--timeout", TIMEOUT_SECONDS, env=environment)
    # Without a synced log, r1 co-signs nothing. Without r2, every election needs its vote.
    hang_path = cluster.directory / "data/r1.hang"
    hang_path.touch()
    cluster.start_replica("r0")
    arguments = ("trace", "dump", cluster.directory / "traces/r1", "--step", "send_vote")
    wait_until(lambda: run_lemark(*arguments).stdout, "r1 has voted")
    cluster.kill_replicas("r1")
    hang_path.unlink()
    drop_unsynced_trace(cluster, "r1")
    cluster.start_all()
    run_load(cluster)
    cluster.stop_all()
    report = cluster.validate_traces()
    assert report["verdict"] == "valid" and [window["bounded"] for window in report["lost_windows"]] == [True]


def test_replica_does_not_start_while_its_trace_volume_is_unmounted(cluster, tmp_path):
    cluster.stop_replica("r1")
    directory = cluster.directory / "traces/r1"
    volume = shutil.move(directory, tmp_path / "volume")
    for command in (["check"], []):
        result = run_program("lemarkd", *command, "--config", cluster.get_config_path("r1"), check=False)
        assert result.returncode == 1 and "mount its disk" in result.stdout + result.stderr
    assert not directory.exists()
    shutil.move(volume, directory)
    cluster.start_all()
    assert fetch_final_status(cluster)["verdict"] == "valid"


def test_new_trace_with_lower_segment_numbers_charges_nobody(cluster):
    """The number of a first segment comes from the clock, unless the directory has an empty segment."""
    cluster.allow_lost_events = True
    directory = cluster.directory / "traces/r1"
    fetch_final_status(cluster)
    cluster.stop_replica("r1")
    declare_trace_loss(cluster, "r1")
    directory.mkdir()
    (directory / f"{1:020}.trace").touch()
    cluster.start_all()
    run_load(cluster)
    assert int(list_segments(directory)[0].stem) == 2
    status = fetch_final_status(cluster)
    assert (status["verdict"], list_charges(status)) == ("partial", [])


def test_kill_during_the_start_after_a_power_loss_charges_nobody(cluster):
    cluster.expect_violation = True
    hang_path = restart_with_hung_trace_sync(cluster, "r1")
    record_read_events(cluster, "r1", 50)
    fetch_status(cluster)
    cluster.stop_replica("validator")
    record_read_events(cluster, "r1", 50)
    # The kernel has written the segment back, but not the anchor.
    cluster.kill_replicas("r1")
    hang_path.unlink()
    reset_anchor_slots(cluster, "r1")
    kill_start_before_anchor(cluster, "r1")
    cluster.start_all()
    assert list_charges(fetch_final_status(cluster)) == []


def test_failed_trace_sync_charges_nobody_once_the_page_cache_is_dropped(cluster):
    """Linux marks those pages clean, so only a page that the next process writes again reaches the disk."""
    cluster.expect_violation = True
    hang_path = restart_with_hung_trace_sync(cluster, "r1")
    record_read_events(cluster, "r1", 2000)
    hang_path.with_suffix(".fail_msync").touch()
    hang_path.unlink()

    def has_exited():
        options = ("--account=bank01", "--currency=EUR", "--replica=r1", "--timeout=1")
        cluster.run_command("balance", *options, check=False)
        return cluster.get_pid("r1") is None

    wait_until(has_exited, "r1 exits")
    restart_and_drop_page_cache(cluster, hang_path)
    assert list_charges(cluster.validate_traces()) == []


def test_failed_trace_sync_during_a_stop_charges_nobody_once_the_page_cache_is_dropped(cluster):
    cluster.expect_violation = True
    hang_path = restart_with_hung_trace_sync(cluster, "r1")
    record_read_events(cluster, "r1", 2000)
    # The replica removes its preallocated segment between the closing seal and the last sync.
    next_segment_path = max((cluster.directory / "traces/r1").glob("*.trace"))
    os.kill(cluster.get_pid("r1"), signal.SIGTERM)
    wait_until(lambda: not next_segment_path.exists(), "r1 has written the closing seal")
    failure_path = hang_path.with_suffix(".fail_msync")
    failure_path.touch()
    hang_path.unlink()
    wait_until(lambda: cluster.get_pid("r1") is None, "r1 exits")
    failure_path.unlink(missing_ok=True)
    restart_and_drop_page_cache(cluster, hang_path)
    assert list_charges(cluster.validate_traces()) == []


def restart_and_drop_page_cache(cluster, hang_path):
    """Zeroes a page after the synced position of r1, unless the next process writes it again."""
    segment_number, synced_offset = read_synced_position(cluster, "r1")
    segment_path = cluster.directory / f"traces/r1/{segment_number:020}.trace"
    writes_path = hang_path.with_suffix(".writes")
    writes_path.touch()
    start_with_sync_faults(cluster, "r1")
    cluster.stop_all()
    writes = [line.split() for line in writes_path.read_text().splitlines()]
    writes_path.unlink()
    page_offset = (synced_offset // PAGE_BYTES + 2) * PAGE_BYTES
    is_rewritten = any(
        name == segment_path.name and int(offset) <= page_offset < int(offset) + int(size)
        for name, offset, size in writes
    )
    if not is_rewritten and page_offset < segment_path.stat().st_size:
        with segment_path.open("r+b") as segment:
            os.pwrite(segment.fileno(), bytes(PAGE_BYTES), page_offset)
