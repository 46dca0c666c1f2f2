"""The validator accepts nothing that it has not checked, and charges no correct replica."""

import shutil
import time

import pytest

from support.change_submitter import ChangeSubmitter
from support.governance import apply_change, run_transfer
from support.programs import TIMEOUT_SECONDS, run_lemark, run_lemark_json, wait_until
from support.recovery import create_replica
from support.traces import (
    declare_trace_loss,
    fetch_final_status,
    fetch_status,
    index_replicas,
    list_charges,
    list_segments,
    record_read_events,
    run_load,
    run_validator,
)

# Validator::max_pending_event_count
MAX_PENDING_EVENT_COUNT = 250_000


def replace_replica(cluster, name):
    cluster.stopped_names.add(name)
    cluster.run_command("cluster", "replace", "--replica", name, "--timeout", TIMEOUT_SECONDS)
    cluster.stopped_names -= cluster.get_replicas().keys()


def test_status_is_not_valid_before_the_validator_has_read_the_traces(cluster):
    run_load(cluster)
    cluster.stop_all()

    for _ in range(5):
        shutil.rmtree(cluster.directory / "traces/validator", ignore_errors=True)
        cluster.start_replica("validator")
        result = cluster.run_command("validator", "status", "--timeout", 0.2, check=False)
        cluster.stop_replica("validator")
        # The verdict is `incomplete` until the replicas become silent, and `partial` from then on.
        assert result.returncode != 0, result.stdout


def test_current_period_is_not_valid_while_a_configured_learner_is_silent(start_cluster):
    cluster = start_cluster(replicas=4)
    apply_change(cluster, "--demote-replica", "r1", "--allow-site-majority")
    cluster.kill_replicas("r1")
    wait_until(lambda: index_replicas(fetch_status(cluster))["r1"]["silent"], "r1 is silent")

    for _ in range(5):
        cluster.run_command("bench", "--rate=300", "--duration=0.5", "--accounts=4", check=False)
        assert fetch_status(cluster)["current_period"]["verdict"] in ("partial", "incomplete")


def test_current_period_becomes_valid_after_the_removal_of_a_dead_learner(cluster):
    cluster.allow_lost_events = True
    apply_change(cluster, "--add-learner", create_replica(cluster, "r3", "site4"))
    assert fetch_status(cluster)["verdict"] != "valid"
    cluster.start_all()
    fetch_final_status(cluster)
    cluster.kill_replicas("r3")
    apply_change(cluster, "--remove-replica", "r3")

    def is_period_valid():
        run_transfer(cluster, "bank01", "bank02")
        return fetch_status(cluster)["current_period"]["verdict"] == "valid"

    wait_until(is_period_valid, "the current period is valid")


def test_learner_that_never_started_keeps_the_offline_verdict_after_pruning(start_cluster):
    cluster = start_cluster(settings={"trace_retention_bytes": 0})
    cluster.allow_lost_events = True
    apply_change(cluster, "--add-learner", create_replica(cluster, "r3", "site4"))
    wait_until(lambda: "r3" in index_replicas(fetch_status(cluster)), "the validator awaits r3")
    apply_change(cluster, "--remove-replica", "r3")
    cluster.stop_replica("r0")
    first_segment = list_segments(cluster.directory / "traces/r0")[0]
    cluster.start_replica("r0")
    run_load(cluster)
    wait_until(lambda: not first_segment.exists(), "the first segment is pruned")
    cluster.stop_all()
    report = cluster.validate_traces()
    assert report["verdict"] == "valid", report["replicas"]


def test_destroyed_trace_disk_charges_nobody_in_a_long_run(start_cluster):
    cluster = start_cluster(settings={"election_timeout_ms": 2000, "peer_timeout_ms": 5000})
    cluster.expect_violation = True
    run_load(cluster)
    name = min(set(cluster.get_replica_names()) - {cluster.wait_for_leader()})
    cluster.stop_replica("validator")
    cluster.kill_replicas(name)
    declare_trace_loss(cluster, name)
    cluster.start_replica(name)
    cluster.wait_until_healthy()
    record_read_events(cluster, name, 2 * MAX_PENDING_EVENT_COUNT)
    cluster.stop_all()
    assert list_charges(cluster.validate_traces()) == []


def test_outdated_validator_checkpoint_charges_nobody(start_cluster, tmp_path):
    cluster = start_cluster(settings={"trace_retention_bytes": 0})
    cluster.expect_violation = True
    traces = cluster.directory / "traces"
    run_load(cluster)
    fetch_status(cluster)
    cluster.stop_replica("validator")
    backup_directory = shutil.copytree(traces / "validator", tmp_path / "backup")
    cluster.stop_replica("r0")
    first_segment = list_segments(traces / "r0")[0]
    cluster.start_all()
    run_load(cluster)
    wait_until(lambda: not first_segment.exists(), "the first segment is pruned")
    cluster.stop_replica("validator")
    with run_validator(cluster, backup_directory, "--accept-pruned"):
        assert list_charges(fetch_final_status(cluster)) == []
        for name in cluster.get_replica_names():
            cluster.stop_replica(name)
            cluster.start_replica(name)
            cluster.wait_until_healthy()
        run_load(cluster)
        status = fetch_final_status(cluster)
        assert (status["verdict"], status["violations"]) == ("partial", [])


def test_restart_during_the_catch_up_of_a_new_validator_charges_nobody(start_cluster, tmp_path):
    cluster = start_cluster(settings={"election_timeout_ms": 2000, "peer_timeout_ms": 5000})
    cluster.expect_violation = True
    leader = cluster.wait_for_leader()
    restarted_name, reader_name = sorted(set(cluster.get_replica_names()) - {leader})
    record_read_events(cluster, reader_name, 1)
    run_load(cluster)
    cluster.stop_replica("validator")
    cluster.stop_replica(restarted_name)
    (pruned_segment,) = list_segments(cluster.directory / "traces" / restarted_name)
    cluster.start_replica(restarted_name)
    cluster.wait_until_healthy()
    run_transfer(cluster, "bank01", "bank02", check=True)
    pruned_segment.unlink()
    # The events of the others wait for those of the leader.
    cluster.pause_replica(leader)
    with run_validator(cluster, tmp_path / "state", "--accept-pruned", should_wait=False):
        time.sleep(0.5)
        cluster.kill_replicas(restarted_name)
        time.sleep(0.2)
        cluster.resume_replica(leader)
        wait_until(lambda: cluster.run_command("validator", "status", check=False).stdout, "it answers")
        assert list_charges(fetch_final_status(cluster)) == []


@pytest.mark.parametrize("options", [["--accept-pruned"], []])
def test_validator_reset_charges_nobody_for_a_cosignature_of_an_earlier_holder(cluster, tmp_path, options):
    cluster.expect_violation = True
    # This certificate needs the co-signature of the first r0.
    cluster.stop_replica("r2")
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.start_all()
    ChangeSubmitter(cluster).use_replica_ids(range(3, 63))
    replace_replica(cluster, "r0")
    # The ID that has been free for longest is chosen.
    ChangeSubmitter(cluster).use_replica_ids(range(3, 63))
    replace_replica(cluster, "r63")
    assert "r0" in cluster.get_replicas()
    cluster.stop_replica("validator")
    for index in range(3):
        with run_validator(cluster, tmp_path / f"state{index}", *options):
            assert list_charges(fetch_final_status(cluster)) == []


def collect_bundle(cluster, name, directory):
    options = ("--replica-config", cluster.get_config_path(name), "--output", directory / name)
    run_lemark("incident", "collect", *options)
    shutil.copytree(directory / name, directory / "merged", dirs_exist_ok=True)


def test_incident_bundles_of_replicas_that_restart_after_the_copy_charge_nobody(cluster, tmp_path):
    for name in ("r0", "r1", "r2"):
        cluster.stop_replica(name)
        collect_bundle(cluster, name, tmp_path)
        cluster.start_replica(name)
        cluster.wait_until_healthy()
        run_load(cluster)
    report = run_lemark_json("trace", "validate", tmp_path / "merged/traces", check=False)
    assert (report["verdict"], report["violations"]) == ("partial", [])


def test_incident_bundles_of_running_replicas_charge_nobody(cluster, tmp_path):
    collect_bundle(cluster, "r0", tmp_path)
    # Each further commit cites events of r0.
    cluster.stop_replica("r2")
    run_load(cluster)
    for name in ("r1", "r2"):
        collect_bundle(cluster, name, tmp_path)
    assert list_charges(run_lemark_json("trace", "validate", tmp_path / "merged/traces", check=False)) == []


def test_valid_run_leaves_no_earlier_diagram(cluster, tmp_path):
    run_load(cluster)
    cluster.stop_all()
    diagram_path, traces = tmp_path / "violation.html", cluster.directory / "traces"
    (traces / "r0").rename(tmp_path / "r0")
    run_lemark("trace", "validate", traces, "--diagram", diagram_path, check=False)
    (tmp_path / "r0").rename(traces / "r0")
    assert diagram_path.exists()
    run_lemark("trace", "validate", traces, "--diagram", diagram_path)
    assert not diagram_path.exists()
