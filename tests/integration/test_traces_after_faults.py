"""Crashes during a start, and failed syncs, keep the verdict of a correct run."""

import os
import signal
import subprocess

import pytest

from support.governance import apply_change
from support.power_loss import drop_unsynced_trace, read_synced_position, reset_anchor_slots
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, run_program, wait_until
from support.recovery import create_replica
from support.traces import fetch_final_status, fetch_status, list_charges, record_read_events, run_load

PAGE_BYTES = 4096
VERSION_1_STATE_BYTES = 16384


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
    environment = os.environ | {
        "LD_PRELOAD": str(BIN_DIRECTORY / "libkill_at_rename.so"),
        "LEMARK_FATAL_RENAME_SUFFIX": "/trace-anchor",
    }
    result = run_program("lemarkd", "--config", cluster.get_config_path(name), check=False, env=environment)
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
