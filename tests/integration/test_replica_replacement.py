"""Replicas join and leave a running cluster."""

import shutil
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from support.governance import (
    apply_change,
    generate_replica_key,
    propose_change,
    run_transfer,
    sign_proposal,
    start_without_history,
    verify_receipt_file,
)
from support.programs import TIMEOUT_SECONDS, find_free_ports, run_program, wait_until
from support.recovery import finish_recovery, prepare_recovery


def replace_replica(cluster, name):
    cluster.stopped_names.add(name)
    report = cluster.run_json("cluster", "replace", "--replica", name, "--timeout", TIMEOUT_SECONDS)
    return report["new_replica"]


def replace_replica_and_kill_leader(cluster, name):
    """Kills the leader once the new replica is a learner, before or while the voters change."""
    leader = cluster.wait_for_leader()
    history_path = cluster.directory / "history.txt"
    history_size = history_path.stat().st_size
    with ThreadPoolExecutor() as executor:
        replacement = executor.submit(replace_replica, cluster, name)
        wait_until(lambda: history_path.stat().st_size > history_size, "the learner has been added")
        cluster.kill_replicas(leader)
        replacement.result()
    if leader != name:
        cluster.start_replica(leader)


@contextmanager
def run_load(cluster):
    """Repeats `lemark bench`, which fails on a missing receipt, a wrong balance or a violation."""
    is_done = threading.Event()

    def run_benches():
        options = ["--rate", 1000, "--duration", 4, "--accounts", 20, "--timeout", TIMEOUT_SECONDS]
        while not is_done.is_set():
            report = cluster.run_json("bench", *options, "--allow-partial", "--members", "bank01", "bank02")
            assert report["receipted_count"] == report["offered_count"] > 0

    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_benches)
        try:
            wait_until(
                lambda: load.done() or cluster.get_replicas()["r0"]["commit_index"] > 500, "load flows"
            )
            yield
        finally:
            is_done.set()
        load.result()


def test_all_seven_replicas_are_replaced_under_load(start_cluster, tmp_path):
    cluster = start_cluster(replicas=7, settings={"snapshot_interval_entry_count": 5000})
    run_transfer(
        cluster, "bank03", "bank04", "--reference", "old", "--receipt", tmp_path / "before", check=True
    )
    with run_load(cluster):
        for index in range(7):
            (replace_replica_and_kill_leader if index == 3 else replace_replica)(cluster, f"r{index}")

    assert list(cluster.get_replicas()) == [f"r{index}" for index in range(7, 14)]
    # If r3 was the killed leader, it never streams its last events. A planned replacement loses none.
    status = cluster.run_json("validator", "status", check=False)
    assert {window["replica"] for window in status["lost_windows"]} <= {"r3"}, status
    run_transfer(cluster, "bank03", "bank04", "--receipt", tmp_path / "after", check=True)
    cluster.run_command(
        "receipt", "get", "--member", "bank03", "--reference", "old", "--receipt", tmp_path / "old"
    )
    cluster.run_command("history", "export", "--output", tmp_path / "history")
    cluster.stop_all()
    for name in ("before", "after", "old"):
        assert "SETTLED" in verify_receipt_file(cluster, tmp_path / name, tmp_path / "history").stdout


@pytest.mark.sanitizer
def test_removed_replica_key_is_erased_and_refused(cluster, tmp_path):
    cluster.kill_replicas("r0")
    key_copy = shutil.copy(cluster.directory / "signers/r0/key.pem", tmp_path)
    assert replace_replica(cluster, "r0") == "r3"
    assert not (cluster.directory / "signers/r0/key.pem").exists()
    assert (
        "removed it" in run_program("lemarkd", "--config", cluster.get_config_path("r0"), check=False).stderr
    )

    # With a copy of its key and no history, r0 starts, but its former peers refuse it. On another port it
    # gets no notice of its removal, which could end it before it has tried r1.
    shutil.copy(key_copy, cluster.directory / "signers/r0")
    start_without_history(cluster, "r0", {"peer_listen_address": f"127.0.0.1:{find_free_ports(1)[0]}"})
    wait_until(lambda: "is not the key of r0" in cluster.read_log("r1"), "r1 refuses r0")
    cluster.kill_replicas("r1")
    run_transfer(cluster, "bank01", "bank02", check=True)


def test_replica_that_missed_its_removal_erases_its_key(cluster):
    """It misses two replacements, and the restart of the replica that led during them."""
    key_path = cluster.directory / "signers/r0/key.pem"
    cluster.kill_replicas("r0")
    key_text = key_path.read_text()
    for name in ("r0", "r1"):
        replace_replica(cluster, name)
    leader = cluster.wait_for_leader()
    cluster.stop_replica(leader)
    cluster.start_replica(leader)

    key_path.write_text(key_text)
    result = run_program("lemarkd", "--config", cluster.get_config_path("r0"), "check", check=False)
    assert "removed it" in result.stderr and key_path.exists()
    result = run_program("lemarkd", "--config", cluster.get_config_path("r0"), check=False)
    assert "removed it" in result.stderr and not key_path.exists()

    key_path.write_text(key_text)
    start_without_history(cluster, "r0")
    wait_until(lambda: not key_path.exists(), "r0 learns of its removal from a peer")


def test_abandoned_recovery_erases_no_key(cluster):
    """The old replicas are started once with the recovery's history, and then resume without it."""
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.stop_all()
    prepare_recovery(cluster, [cluster.directory / "data/r0"], ["r3", "r4", "r5"])
    sign_proposal(cluster, cluster.directory / "recovery-r3.toml", ["governor1", "governor2"])
    assert finish_recovery(cluster, "r3").returncode == 0
    for name in ("r0", "r1", "r2"):
        result = run_program("lemarkd", "--config", cluster.get_config_path(name), check=False, timeout=30)
        assert result.returncode != 0 and (cluster.directory / "signers" / name / "key.pem").exists()
    (cluster.directory / "history.txt").unlink()
    for name in ("r0", "r1", "r2"):
        cluster.start_replica(name)
    run_transfer(cluster, "bank01", "bank02", check=True)


def test_replica_that_missed_a_replacement_rejoins(start_cluster):
    cluster = start_cluster(replicas=5)
    cluster.kill_replicas("r4")
    for name in ("r0", "r1", "r2"):
        replace_replica(cluster, name)
    # r4 must learn the new configurations from r3, the only peer that it still knows.
    start_without_history(cluster, "r4")
    cluster.kill_replicas("r5")
    cluster.wait_until_healthy("r4")
    cluster.kill_replicas("r3")
    run_transfer(cluster, "bank01", "bank02", check=True)


def test_voter_that_missed_a_replacement_learns_it_from_the_new_voter(cluster):
    cluster.kill_replicas("r0")
    assert replace_replica(cluster, "r2") == "r3"
    cluster.kill_replicas("r1", *filter(cluster.get_pid, ["r2"]))
    start_without_history(cluster, "r0")
    run_transfer(cluster, "bank01", "bank02", "--timeout", 60, check=True)


def test_replica_is_promoted_only_after_it_catches_up(cluster, tmp_path):
    # These sockets reserve the addresses of r9, which never starts.
    with socket.socket() as peer_socket, socket.socket() as client_socket:
        addresses = []
        for reserved_socket in (peer_socket, client_socket):
            reserved_socket.bind(("127.0.0.1", 0))
            addresses.append(f"127.0.0.1:{reserved_socket.getsockname()[1]}")
        generate_replica_key(tmp_path / "r9", tmp_path / "r9.toml", "site4", *addresses)
        submission = cluster.start_command(
            "governance", "submit", propose_change(cluster, "--add", tmp_path / "r9.toml")
        )
        assert any("learner r9 has not caught up" in line for line in submission.stderr)
        submission.kill()
        run_transfer(cluster, "bank01", "bank02", check=True)
        assert not cluster.run_json("governance", "show")["replicas"]["r9"]["is_voter"]
        assert apply_change(cluster, "--remove-replica", "r9") == 2
