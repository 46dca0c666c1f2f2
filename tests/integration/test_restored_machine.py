"""A restore from a snapshot of a machine's disks removes trace events that its peers have cited."""

import os
import random
import shutil

import pytest

from support.governance import run_transfer, select_leader
from support.history import submit_history
from support.programs import wait_until
from support.rollback import reboot_replicas, restore_machine, revert_to_snapshot, take_snapshot
from support.traces import fetch_final_status, list_unbounded_tails


@pytest.mark.parametrize("is_validator_running", [False, True])
@pytest.mark.parametrize("leader", ["r0", "r1"])
@pytest.mark.parametrize("snapshot_state", ["stopped", "running", "running_before_restarts"])
def test_restored_replica_is_not_charged(cluster, snapshot_state, leader, is_validator_running):
    """`leader` leads while r0 records the events that the restore abandons."""
    cluster.allow_lost_events = True
    if snapshot_state == "stopped":
        cluster.stop_replica("r0")
        snapshot = take_snapshot(cluster, "r0")
        cluster.start_replica("r0")
    else:
        cluster.pause_replica("r0")
        snapshot = take_snapshot(cluster, "r0")
        cluster.resume_replica("r0")
    if not is_validator_running:
        cluster.stop_replica("validator")
    for _ in range(3 if snapshot_state == "running_before_restarts" else 0):
        cluster.stop_replica("r0")
        cluster.start_replica("r0")
    cluster.wait_until_healthy()
    select_leader(cluster, leader)
    cluster.stop_replica("r2")  # Each commit then needs a co-signature of r0.
    submit_history(cluster.connect_client("bank01"), "abandoned", batch_count=1)
    cluster.start_replica("r2")
    reboot_replicas(cluster, "r0")
    revert_to_snapshot(cluster, "r0", snapshot)
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    run_transfer(cluster, "bank01", "bank02", check=True)
    if not is_validator_running:
        cluster.start_replica("validator")

    def is_loss_reported():
        report = fetch_final_status(cluster)
        assert report["violations"] == []
        verdicts = [(replica["silent"], replica["verdict"]) for replica in report["replicas"]]
        return verdicts == [(False, "partial"), (False, "valid"), (False, "valid")]

    wait_until(is_loss_reported, "the validator reports the abandoned events of r0")
    cluster.stop_all()
    report = cluster.validate_traces()
    assert [replica["verdict"] for replica in report["replicas"]] == ["partial", "valid", "valid"], report


@pytest.mark.parametrize("is_validator_running", [False, True])
@pytest.mark.parametrize("snapshot_state", ["stopped", "running", "running_before_restart"])
def test_replica_with_a_restored_trace_volume_is_not_charged(
    cluster, tmp_path, snapshot_state, is_validator_running
):
    """The signer directory is not restored, so it records more trace than the volume has."""
    cluster.allow_lost_events = True
    trace_directory = cluster.directory / "traces/r0"
    (cluster.stop_replica if snapshot_state == "stopped" else cluster.pause_replica)("r0")
    snapshot_directory = shutil.copytree(trace_directory, tmp_path / "snapshot")
    (cluster.start_replica if snapshot_state == "stopped" else cluster.resume_replica)("r0")
    if not is_validator_running:
        cluster.stop_replica("validator")
    if snapshot_state == "running_before_restart":
        cluster.stop_replica("r0")
        cluster.start_replica("r0")
    cluster.wait_until_healthy()
    cluster.stop_replica("r2")  # Each commit then needs a co-signature of r0.
    submit_history(cluster.connect_client("bank01"), "abandoned", batch_count=1)
    cluster.start_replica("r2")
    cluster.stop_replica("r0")
    shutil.rmtree(trace_directory)
    shutil.copytree(snapshot_directory, trace_directory)
    cluster.start_all()
    run_transfer(cluster, "bank01", "bank02", check=True)

    live_report = fetch_final_status(cluster)
    cluster.stop_all()
    for report in (live_report, cluster.validate_traces()):
        assert [replica["verdict"] for replica in report["replicas"]] == ["partial", "valid", "valid"], report
        assert list_unbounded_tails(report) == ["r0"]


def test_restored_replica_is_not_charged_after_its_trace_is_declared_lost(cluster, tmp_path):
    cluster.allow_lost_events = True
    restore_machine(cluster, "r0")
    for path in list((cluster.directory / "traces/r0").iterdir()):
        shutil.move(path, tmp_path)
    for file_name in ("trace-anchor", "state"):
        (cluster.directory / "signers/r0" / file_name).unlink()
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    run_transfer(cluster, "bank01", "bank02", check=True)

    def is_loss_reported():
        report = fetch_final_status(cluster)
        assert report["violations"] == []
        return report["verdict"] == "partial" and report["lost_windows"]

    wait_until(is_loss_reported, "the validator reports the lost tail of r0")


@pytest.mark.parametrize("seed", range(int(os.environ.get("LEMARK_SEED_COUNT", 3))))
def test_no_sequence_of_restores_charges_a_replica(cluster, seed):
    """r0 returns to any earlier snapshot, as leader or follower, with or without the validator."""
    cluster.allow_lost_events = True
    generator = random.Random(seed)
    snapshots = []
    for number in range(6):
        if generator.random() < 0.3:
            (cluster.stop_replica if cluster.get_pid("validator") else cluster.start_replica)("validator")
        select_leader(cluster, generator.choice(["r0", "r1"]))
        submit_history(cluster.connect_client("bank01"), f"round{number}-", batch_count=1)
        if cluster.get_pid("validator"):
            assert fetch_final_status(cluster)["violations"] == []
        if generator.random() < 0.5:
            cluster.stop_replica("r0")
        else:
            reboot_replicas(cluster, "r0")
        snapshots.append(take_snapshot(cluster, "r0"))
        if number > 0:
            revert_to_snapshot(cluster, "r0", generator.choice(snapshots[:-1]))
        cluster.start_replica("r0")
        cluster.wait_until_healthy()
    if not cluster.get_pid("validator"):
        cluster.start_replica("validator")

    def is_current_period_valid():
        run_transfer(cluster, "bank01", "bank02", check=True)
        report = fetch_final_status(cluster)
        assert report["violations"] == []
        return report["current_period"]["verdict"] == "valid"

    wait_until(is_current_period_valid, "the current period is valid")
    cluster.stop_all()
    report = cluster.validate_traces()
    assert [replica["verdict"] for replica in report["replicas"]] == ["partial", "valid", "valid"], report
