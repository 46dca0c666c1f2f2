"""r0 co-signs one log with r1, is reverted with its memory, and co-signs another log with r2."""

import signal
from contextlib import suppress

import pytest

from lemark import UnavailableError
from support.gateway import Gateway
from support.governance import run_transfer
from support.history import submit_history
from support.payments import create_transfers
from support.programs import wait_until
from support.rollback import read_balance, roll_back_after_transfers

NAMES = ("r0", "r1", "r2")


def has_fork_proof(cluster, name):
    return cluster.get_metric(name, "lemark_events_total", event="fork_detected") == 1


def require_permanent_stop(cluster):
    for name in NAMES:
        wait_until(lambda: (cluster.directory / "signers" / name / "fork-proof").exists(), f"{name} saves it")
    cluster.kill_replicas(*NAMES)
    for name in NAMES:
        cluster.start_replica(name)
        assert has_fork_proof(cluster, name)
    assert run_transfer(cluster, "bank01", "bank02", "--timeout=3").returncode != 0
    assert read_balance(cluster, "r2", timeout_seconds=1) is None
    assert "r0 has co-signed both sides" in cluster.read_log("r2")


def test_replicas_stop_once_the_two_sides_connect(cluster):
    def store_certificate():
        """A kill can lose the latest certificate, unless a later frame holds it."""
        run_transfer(cluster, "bank01", "bank02", check=True)

    roll_back_after_transfers(cluster, False, includes_memory=True, before_kill=store_certificate)
    submit_history(cluster.connect_client("bank01"), "other side", batch_count=2)
    cluster.start_replica("r1")
    require_permanent_stop(cluster)


def test_python_client_that_has_seen_the_other_side_stops_the_replicas(cluster):
    witness = cluster.connect_client("bank01", timeout=15)
    roll_back_after_transfers(cluster, should_reboot=False, includes_memory=True, client=witness)
    submit_history(cluster.connect_client("bank01"), "other side", batch_count=2)
    with pytest.raises(UnavailableError):
        for transfer in create_transfers("witnessed", 5000):
            witness.submit_transfer(transfer)
    assert has_fork_proof(cluster, "r0") and has_fork_proof(cluster, "r2")
    cluster.start_replica("r1")
    require_permanent_stop(cluster)


def test_cpp_client_that_has_seen_the_other_side_stops_the_replicas(cluster, tmp_path):
    witness = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 3)

    def has_receipt(reference):
        return witness.send_request("GET", f"/v1/receipts/{reference}")[0] == 200

    def wait_for_witness():
        wait_until(lambda: has_receipt("receipted-0-39"), "the witness has a certificate")
        witness.process.send_signal(signal.SIGSTOP)  # Its reports would prevent the fork.

    def has_reported_fork():
        has_receipt("other1-0-39")
        return has_fork_proof(cluster, "r2")

    roll_back_after_transfers(cluster, False, includes_memory=True, before_kill=wait_for_witness)
    for batch_index in range(2):
        with suppress(UnavailableError):
            submit_history(cluster.connect_client("bank01", timeout=15), f"other{batch_index}", batch_count=1)
    witness.process.send_signal(signal.SIGCONT)
    wait_until(has_reported_fork, "r2 has the proof")


@pytest.mark.parametrize("are_replicas_stopped", [False, True])
def test_watch_that_moves_to_the_other_side_reports_the_fork(cluster, are_replicas_stopped):
    watch = cluster.start_command("watch", "--member", "bank02", "--timeout", 60)

    def pause_watch():
        next(line for line in watch.stdout if "receipted-0-39" in line)
        watch.send_signal(signal.SIGSTOP)
        if are_replicas_stopped:  # A later frame holds the certificate, so that r1 keeps it.
            run_transfer(cluster, "bank01", "bank03", check=True)

    roll_back_after_transfers(cluster, False, includes_memory=True, before_kill=pause_watch)
    submit_history(cluster.connect_client("bank01"), "other side", batch_count=2)
    if are_replicas_stopped:
        cluster.start_replica("r1")
        wait_until(lambda: all(has_fork_proof(cluster, name) for name in NAMES), "all have the proof")
    watch.send_signal(signal.SIGCONT)
    _, error = watch.communicate()
    assert watch.returncode != 0 and "fork" in error and "omitted" not in error, error
    wait_until(lambda: has_fork_proof(cluster, "r2"), "r2 has the proof")
