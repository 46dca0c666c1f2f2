"""A ledger that has used all 64 replica IDs gives those of removed replicas to new ones."""

import shutil

import pytest

from support.change_submitter import ChangeSubmitter
from support.governance import replace_replica, run_transfer, verify_receipt_file
from support.known_issues import is_true_within
from support.programs import run_lemark, run_lemark_json, wait_until
from support.traces import fetch_status, index_replicas


def test_new_replicas_take_the_ids_of_the_founding_voters(cluster, tmp_path):
    run_transfer(cluster, "bank01", "bank02", "--receipt", tmp_path / "old", check=True)
    ChangeSubmitter(cluster).use_replica_ids(range(3, 63))
    replace_replica(cluster, "r0")
    cluster.kill_replicas("r1")
    replace_replica(cluster, "r1")
    # The ID that has been free for longest is chosen.
    ChangeSubmitter(cluster).use_replica_ids(range(4, 63))
    replace_replica(cluster, "r63")
    replace_replica(cluster, "r3")
    assert sorted(cluster.get_replicas()) == ["r0", "r1", "r2"]

    # From genesis, the new r0 replays checkpoints whose voters have the present IDs, but other keys.
    cluster.stop_replica("r0")
    shutil.rmtree(cluster.directory / "data/r0")
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    cluster.stop_replica("r2")
    run_transfer(cluster, "bank01", "bank02", "--receipt", tmp_path / "new", check=True)
    assert cluster.connect_client("bank02").get_balance("bank02", "EUR").balance_minor == 200
    assert [verify_receipt_file(cluster, tmp_path / name).returncode for name in ("old", "new")] == [0, 0]
    assert not any("does not verify" in cluster.read_log(name) for name in ("r0", "r1", "r2"))

    def are_successors_checked():
        report = cluster.run_json("validator", "status", check=False)
        assert report["violations"] == []
        return {"r0", "r1"} <= {entry["id"] for entry in report["replicas"] if not entry["silent"]}

    wait_until(are_successors_checked, "the validator streams the traces of the new r0 and r1")
    cluster.stop_all()
    run_lemark("audit", "--genesis", cluster.genesis_path, *cluster.directory.glob("data/r[01]"))
    # The earlier holder of an ID need not have what the later one has co-signed.
    run_lemark("audit", "--genesis", cluster.genesis_path, *cluster.directory.glob("data/r[01]*"))

    copied_directory = tmp_path / "copy"
    shutil.copytree(cluster.directory, copied_directory, ignore=shutil.ignore_patterns("data", "r1.1"))
    arguments = ("trace", "validate", copied_directory / "traces")
    assert run_lemark_json(*arguments, check=False)["verdict"] == "invalid"
    assert run_lemark_json(*arguments, "--lost", "r1", check=False)["verdict"] == "partial"


def wait_for_successor_report(cluster):
    def get_report():
        report = cluster.run_json("validator", "status", check=False)
        assert report["violations"] == []
        return not report["replicas"][0]["silent"] and report["verdict"] != "incomplete" and report

    return wait_until(get_report, "the validator has checked the new r0")


@pytest.mark.parametrize("validator_start", ["at_once", "before_reuse", "after_reuse"])
def test_new_holder_is_not_charged_with_a_process_of_the_earlier_one(cluster, validator_start):
    def start_validator_at(step):
        if step == validator_start:
            cluster.start_replica("validator")

    def is_r0_silent():
        return cluster.run_json("validator", "status", check=False)["replicas"][0]["silent"]

    cluster.stop_replica("r0")
    wait_until(is_r0_silent, "the validator has read the stop of r0")
    cluster.stop_replica("validator")
    start_validator_at("at_once")
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    # Without r2, the trace of r1 must cite the new process of r0.
    cluster.stop_replica("r2")
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.start_replica("r2")
    cluster.wait_until_healthy()
    replace_replica(cluster, "r0")
    start_validator_at("before_reuse")
    ChangeSubmitter(cluster).use_replica_ids(range(4, 64))
    replace_replica(cluster, "r1")
    run_transfer(cluster, "bank01", "bank02", check=True)
    start_validator_at("after_reuse")

    report = wait_for_successor_report(cluster)
    assert report["verdict"] == ("partial" if validator_start == "after_reuse" else "valid"), report


def is_replica_silent(cluster, name):
    return index_replicas(fetch_status(cluster))[name]["silent"]


def reuse_id_after_unread_process(cluster):
    """While the validator is down, r0 runs another process, and its ID passes to a new replica."""
    cluster.stop_replica("r0")
    wait_until(lambda: is_replica_silent(cluster, "r0"), "the validator has read the stop of r0")
    cluster.stop_replica("validator")
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    # Without r2, the trace of r1 must cite the new process of r0.
    cluster.stop_replica("r2")
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.start_replica("r2")
    cluster.wait_until_healthy()
    replace_replica(cluster, "r0")
    ChangeSubmitter(cluster).use_replica_ids(range(4, 64))
    replace_replica(cluster, "r3")
    run_transfer(cluster, "bank01", "bank02", check=True)


@pytest.mark.parametrize("restarts_validator", [False, True])
def test_new_holder_is_not_charged_when_its_peers_start_later(cluster, restarts_validator):
    reuse_id_after_unread_process(cluster)
    for name in ("r1", "r2"):
        cluster.stop_replica(name)
    cluster.start_replica("validator")
    # Gives the validator time to accept the stream of the new r0.
    is_true_within(10, lambda: not is_replica_silent(cluster, "r0"))
    if restarts_validator:
        cluster.stop_replica("validator")
        cluster.start_replica("validator")
    for name in ("r1", "r2"):
        cluster.start_replica(name)
    cluster.wait_until_healthy()
    run_transfer(cluster, "bank01", "bank02", check=True)
    wait_until(lambda: not is_replica_silent(cluster, "r1"), "r1 streams its trace")
    assert wait_for_successor_report(cluster)["verdict"] == "partial"


def test_new_holder_is_checked_after_the_removal_of_a_silent_peer(cluster):
    reuse_id_after_unread_process(cluster)
    cluster.stop_replica("r2")
    cluster.start_replica("validator")
    replace_replica(cluster, "r2")
    assert wait_for_successor_report(cluster)["verdict"] == "partial"
