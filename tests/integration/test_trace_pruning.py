"""A permit tells the segments that a replica has pruned from those that its host has removed."""

import json
import os
import shutil
import signal
import subprocess

from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, run_lemark, wait_until
from support.traces import fetch_final_status, fetch_status, list_charges, list_segments, run_validator

CHECKPOINT_OPTIONS = ("--checkpoint-interval", "0.2")


def restart_and_prune(cluster, name):
    """Returns the removed segment's path and content."""
    cluster.stop_replica(name)
    segment = list_segments(cluster.directory / "traces" / name)[-1]
    content = segment.read_bytes()
    cluster.start_replica(name)
    cluster.wait_until_healthy(name)
    wait_until(lambda: not segment.exists(), "the segment is pruned")
    return segment, content


def prune_after_backup(start_cluster, tmp_path):
    """Returns the cluster, without a running validator, and the backup of the validator's state."""
    cluster = start_cluster(settings={"trace_retention_bytes": 0})
    cluster.expect_violation = True
    state_directory = cluster.directory / "traces/validator"
    fetch_final_status(cluster)
    cluster.stop_replica("validator")
    backup_directory = shutil.copytree(state_directory, tmp_path / "backup")
    with run_validator(cluster, state_directory, *CHECKPOINT_OPTIONS):
        restart_and_prune(cluster, "r0")
    return cluster, backup_directory


def test_outdated_checkpoint_charges_nobody_without_accept_pruned(start_cluster, tmp_path):
    cluster, backup_directory = prune_after_backup(start_cluster, tmp_path)
    shutil.copy(backup_directory / "checkpoint", cluster.directory / "traces/validator")
    with run_validator(cluster, backup_directory):
        status = fetch_final_status(cluster)
        assert (status["verdict"], list_charges(status)) == ("partial", [])
        cluster.stop_all()
    report = cluster.validate_traces()
    assert (report["verdict"], list_charges(report)) == ("partial", [])
    (cluster.directory / "traces/validator/checkpoint").unlink()
    assert [name for name, _ in list_charges(cluster.validate_traces())] == [None]


def test_lost_checkpoint_charges_nobody_without_accept_pruned(start_cluster, tmp_path):
    cluster, _ = prune_after_backup(start_cluster, tmp_path)
    with run_validator(cluster, tmp_path / "state"):
        status = fetch_final_status(cluster)
        assert (status["verdict"], list_charges(status)) == ("partial", [])


def test_removal_beyond_the_permit_or_with_an_edited_one_is_charged(start_cluster, tmp_path):
    cluster, backup_directory = prune_after_backup(start_cluster, tmp_path)
    traces = cluster.directory / "traces"
    cluster.stop_replica("r0")
    cluster.start_replica("r0")
    cluster.stop_all()
    list_segments(traces / "r0")[0].unlink()
    shutil.copy(backup_directory / "checkpoint", traces / "validator")
    assert [name for name, _ in list_charges(cluster.validate_traces())] == ["r0"]
    permit = bytearray((traces / "r0/pruning-permit").read_bytes())
    permit[32:40] = b"\xff" * 8
    (traces / "r0/pruning-permit").write_bytes(permit)
    assert [name for name, _ in list_charges(cluster.validate_traces())] == ["r0"]


def test_offline_validation_starts_again_if_a_replica_prunes_meanwhile(start_cluster, tmp_path):
    cluster = start_cluster(settings={"trace_retention_bytes": 0})
    traces, log_path = cluster.directory / "traces", tmp_path / "strace.log"
    cluster.stop_replica("validator")
    log_path.touch()
    # The validation stops after it has found nothing pruned, and before it opens a segment.
    command = ["strace", "--follow-forks", "--output", log_path, "--trace-path", traces / "r0/pruning-permit"]
    command += ["--trace=openat", "--inject=openat:signal=STOP:when=1"]
    command += [BIN_DIRECTORY / "lemark", "trace", "validate", traces, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as validation:
        try:
            wait_until(lambda: "stopped by SIGSTOP" in log_path.read_text(), "the validation stops")
            with run_validator(cluster, traces / "validator", *CHECKPOINT_OPTIONS):
                restart_and_prune(cluster, "r0")
                cluster.stop_all()
        finally:
            os.killpg(validation.pid, signal.SIGCONT)
        report = json.loads(validation.communicate(timeout=TIMEOUT_SECONDS)[0])
    assert report["verdict"] == "valid", report


def test_pruning_continues_after_a_violation_and_keeps_its_evidence(start_cluster, tmp_path):
    cluster = start_cluster(settings={"trace_retention_bytes": 0})
    cluster.expect_violation = True
    traces = cluster.directory / "traces"
    cluster.stop_replica("validator")
    cluster.stop_replica("r1")
    cluster.start_replica("r1")
    list_segments(traces / "r1")[0].unlink()
    with run_validator(cluster, tmp_path / "state", *CHECKPOINT_OPTIONS):
        wait_until(lambda: fetch_status(cluster)["violations"], "r1 is charged")
        segment, content = restart_and_prune(cluster, "r0")
        later_segment, _ = restart_and_prune(cluster, "r0")
        assert [name for name, _ in list_charges(fetch_status(cluster))] == ["r1"]
    (evidence_directory,) = traces.glob("r0/evidence-*")
    assert (evidence_directory / segment.name).read_bytes() == content
    assert [path.name for path in list_segments(evidence_directory)] == [segment.name, later_segment.name]
    assert "restart" in run_lemark("trace", "dump", evidence_directory).stdout
    cluster.run_command("incident", "collect", "--output", tmp_path / "bundle")
    assert (tmp_path / "bundle/traces/r0" / evidence_directory.name / segment.name).read_bytes() == content
    # The loss of the checkpoint does not hide the violation.
    with run_validator(cluster, tmp_path / "new_state"):
        wait_until(lambda: None in dict(list_charges(fetch_status(cluster))), "the permit shows a violation")
        assert "r0" not in dict(list_charges(fetch_status(cluster)))
