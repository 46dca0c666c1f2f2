"""A permit tells the segments that a replica has pruned from those that its host has removed."""

import json
import os
import shutil
import signal
import subprocess

from support.known_issues import is_true_within
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, run_lemark_json, wait_until
from support.traces import fetch_final_status, fetch_status, list_charges, list_segments, run_validator

CHECKPOINT_OPTIONS = ("--checkpoint-interval", "0.2")


def restart_and_prune(cluster, name):
    cluster.stop_replica(name)
    segment = list_segments(cluster.directory / "traces" / name)[-1]
    cluster.start_replica(name)
    cluster.wait_until_healthy(name)
    wait_until(lambda: not segment.exists(), "the segment is pruned")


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


def run_across_pruning(cluster, log_path, stopping_path, arguments, prune_trace):
    """Runs `lemark ARGUMENTS`, stopped during `prune_trace` at its first open of `stopping_path`."""
    log_path.touch()
    command = ["strace", "--follow-forks", "--output", log_path, "--trace-path", stopping_path]
    command += ["--trace=openat", "--inject=openat:signal=STOP:when=1", BIN_DIRECTORY / "lemark", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as process:
        try:
            wait_until(lambda: "stopped by SIGSTOP" in log_path.read_text(), "the command stops")
            with run_validator(cluster, cluster.directory / "traces/validator", *CHECKPOINT_OPTIONS):
                prune_trace()
                cluster.stop_all()
        finally:
            os.killpg(process.pid, signal.SIGCONT)
        return process.communicate(timeout=TIMEOUT_SECONDS)[0]


def test_offline_validation_starts_again_if_a_replica_prunes_meanwhile(start_cluster, tmp_path):
    cluster = start_cluster(settings={"trace_retention_bytes": 0})
    traces = cluster.directory / "traces"
    cluster.stop_replica("validator")
    # The validation stops after it has found nothing pruned, and before it opens a segment.
    output = run_across_pruning(
        cluster,
        tmp_path / "strace.log",
        traces / "r0/pruning-permit",
        ("trace", "validate", traces, "--json"),
        lambda: restart_and_prune(cluster, "r0"),
    )
    assert json.loads(output)["verdict"] == "valid", output


def test_bundle_of_a_replica_that_prunes_during_the_copy_charges_nobody(start_cluster, tmp_path):
    cluster = start_cluster(settings={"trace_retention_bytes": 0})
    fetch_final_status(cluster)
    cluster.stop_replica("validator")
    cluster.stop_replica("r0")
    cluster.start_replica("r0")
    first_segment, last_segment = list_segments(cluster.directory / "traces/r0")
    run_across_pruning(
        cluster,
        tmp_path / "strace.log",
        last_segment,
        ("incident", "collect", "--directory", cluster.directory, "--output", tmp_path / "bundle"),
        lambda: wait_until(lambda: not first_segment.exists(), "r0 prunes"),
    )
    assert not (tmp_path / "bundle/traces/r0" / first_segment.name).exists()
    assert list_charges(run_lemark_json("trace", "validate", tmp_path / "bundle/traces", check=False)) == []


def test_violation_stops_pruning_and_outlasts_the_loss_of_the_checkpoint(start_cluster, tmp_path):
    cluster, _ = prune_after_backup(start_cluster, tmp_path)
    traces = cluster.directory / "traces"
    for name in ("r0", "r1"):
        cluster.stop_replica(name)
        cluster.start_replica(name)
    list_segments(traces / "r1")[0].unlink()
    segments = list_segments(traces / "r0")
    cluster.stop_replica("r0")
    with run_validator(cluster, traces / "validator", *CHECKPOINT_OPTIONS):
        wait_until(lambda: fetch_status(cluster)["violations"], "r1 is charged")
        cluster.start_replica("r0")

        def has_stored_violation():
            permit = (traces / "r0/pruning-permit").read_bytes()
            return permit[40] == 1 and int.from_bytes(permit[32:40], "little") > int(segments[-1].stem)

        wait_until(has_stored_violation, "a checkpoint with the violation covers the segments of r0")
        fetch_status(cluster)
    assert all(segment.exists() for segment in segments)
    assert all((traces / "r0/evidence" / segment.name).samefile(segment) for segment in segments)
    with run_validator(cluster, tmp_path / "new_state"):
        wait_until(lambda: None in dict(list_charges(fetch_status(cluster))), "the permit shows a violation")
        assert "r0" not in dict(list_charges(fetch_status(cluster)))


def test_full_disk_is_pruned_after_a_violation_except_for_the_evidence(start_cluster):
    cluster = start_cluster(settings={"trace_retention_bytes": 0})
    cluster.expect_violation = True
    traces = cluster.directory / "traces"
    for name in ("validator", "r0", "r1"):
        cluster.stop_replica(name)
    shutil.rmtree(traces / "validator")
    cluster.start_replica("r1")
    list_segments(traces / "r1")[0].unlink()
    evidence = {segment.name: segment.read_bytes() for segment in list_segments(traces / "r0")}
    with run_validator(cluster, traces / "validator", *CHECKPOINT_OPTIONS):
        wait_until(lambda: fetch_status(cluster)["violations"], "r1 is charged")
        cluster.start_replica("r0", {"min_available_disk_bytes": shutil.disk_usage(traces).total})
        wait_until(lambda: not any((traces / "r0" / name).exists() for name in evidence), "r0 has pruned")
        assert list(dict(list_charges(fetch_status(cluster)))) == ["r1"]
    assert {name: (traces / "r0/evidence" / name).read_bytes() for name in evidence} == evidence


def test_restored_validator_with_a_violation_does_not_lower_a_permit(start_cluster, tmp_path):
    cluster, backup_directory = prune_after_backup(start_cluster, tmp_path)
    cluster.stop_replica("r0")
    for _ in range(2):
        cluster.stop_replica("r1")
        cluster.start_replica("r1")
    list_segments(cluster.directory / "traces/r1")[-2].unlink()
    permit_path = cluster.directory / "traces/r2/pruning-permit"
    old_permit = permit_path.read_bytes() if permit_path.exists() else None
    with run_validator(cluster, backup_directory, "--checkpoint-interval", "3"):
        wait_until(lambda: fetch_status(cluster)["violations"], "r1 is charged")
        wait_until(
            lambda: permit_path.exists() and permit_path.read_bytes() != old_permit,
            "the validator has saved a checkpoint with the violation",
        )
        cluster.start_replica("r0")
        assert not is_true_within(3, lambda: "r0" in dict(list_charges(fetch_status(cluster))))
