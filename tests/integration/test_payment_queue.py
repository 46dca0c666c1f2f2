"""The liquidity queue on real replicas, through the command line. tests/unit/queue has its rules."""

import json
import time
from datetime import datetime, timedelta, timezone

from support.audit import copy_directory, run_audit, submit_archived_history
from support.governance import apply_change, run_transfer
from support.history import SMALL_HISTORY, format_directories_option
from support.ledger_stages import finish_upgrade
from support.previous_release import PreviousReleaseCluster, restart_processes, start_release_cluster
from support.programs import run_lemark, wait_until
from support.recovery import back_up_replica, recover_ledger

# Twice the debit cap of a local cluster.
LARGE_AMOUNT = "20000000000.00"


def queue_payment(cluster, debtor, creditor, reference, *options, amount=LARGE_AMOUNT):
    """Returns the exit status and the report."""
    options = ("--mode", "queue", "--reference", reference, "--json", *options)
    result = run_transfer(cluster, debtor, creditor, *options, amount=amount, currency="USD")
    assert result.stdout, result.stderr
    return result.returncode, json.loads(result.stdout)


def run_on_payment(cluster, command, member, reference, *options):
    arguments = (*command.split(), "--member", member, "--reference", reference, "--json", *options)
    result = cluster.run_command(*arguments, check=False)
    assert result.stdout, result.stderr
    return result.returncode, json.loads(result.stdout)


def wait_until_ended(cluster, member, reference):
    def read_final_report():
        exit_status, report = run_on_payment(cluster, "status", member, reference)
        return exit_status == 0 and report

    return wait_until(read_final_report, f"payment {reference} ends")


def list_payments(cluster, member):
    payments = cluster.run_json("payment", "list", "--member", member)["payments"]
    return [(payment["reference"], payment["payment_state"], payment["priority"]) for payment in payments]


def read_feed(cluster, member, *options):
    lines = cluster.run_command("watch", "--member", member, "--no-follow", "--json", *options).stdout
    return [(entry["operation"], entry["outcome"]) for entry in map(json.loads, lines.splitlines())]


def test_payment_is_open_on_every_command_until_it_settles(cluster, tmp_path):
    receipt_path, evidence_path, payload_path = (tmp_path / name for name in ("receipt", "evidence", "text"))
    payload_path.write_text("invoice 17")
    payment = (cluster, "bank01", "bank02", "a", "--payload-file", payload_path, "--receipt", receipt_path)
    genesis_options = ("--genesis", cluster.genesis_path)

    def verify_files():
        export_options = ("--member", "bank01", "--reference", "a", "--as", "bank02")
        cluster.run_command("evidence", "export", *export_options, "--output", evidence_path)
        return [
            run_lemark(command, "verify", path, *genesis_options).stdout.split()[0]
            for command, path in (("receipt", receipt_path), ("evidence", evidence_path))
        ]

    exit_status, opening = queue_payment(*payment)
    assert (exit_status, opening["outcome"], opening["payment_state"]) == (4, "open", "queued")
    assert "reason_code" not in opening and not opening["is_replay"]
    assert verify_files() == ["OPEN", "OPEN"]
    exit_status, replay = queue_payment(*payment, "--priority", "urgent")
    assert (exit_status, replay["is_replay"], replay["index"]) == (4, True, opening["index"])
    exit_status, report = run_on_payment(cluster, "status", "bank01", "a")
    assert (exit_status, report["status"], report["payment_state"]) == (4, "pending", "queued")
    assert cluster.run_json("status", "--transaction-id", opening["transaction_id"])["status"] == "committed"
    assert list_payments(cluster, "bank01") == [("a", "queued", "normal")]
    assert cluster.get_metric(cluster.wait_for_leader(), "lemark_open_payments") == 1
    refusal = cluster.run_command("payment", "list", "--member", "bank01", "--as", "bank02", check=False)
    assert refusal.returncode == 1 and "may not read" in refusal.stderr
    assert read_feed(cluster, "bank01") == read_feed(cluster, "bank02", "--events") == []
    assert queue_payment(cluster, "bank01", "bank03", "a")[1]["reason_code"] == "AM05"

    run_transfer(cluster, "bank03", "bank01", amount="10000000000.00", currency="USD", check=True)
    for options in ((), ("--created-at", opening["created_at"])):
        exit_status, final = queue_payment(*payment, *options)
        assert (exit_status, final["outcome"], final["is_replay"]) == (0, "settled", True)
        assert "payment_state" not in final and final["index"] > opening["index"]
    assert verify_files() == ["SETTLED:", "SETTLED:"]
    assert run_on_payment(cluster, "payment cancel", "bank01", "a")[0] == 3
    exit_status, report = run_on_payment(cluster, "payment amend", "bank01", "a", "--priority", "high")
    assert (exit_status, report["reason_code"]) == (3, "NOOR")
    assert read_feed(cluster, "bank02") == [("transfer", "settled")]
    entries = read_feed(cluster, "bank01", "--events")
    assert (entries[0], entries[-1]) == (("transfer", "open"), ("amend_payment", "rejected"))

    statement_path, camt_path = tmp_path / "statement", tmp_path / "camt.xml"
    options = ("--account", "bank02", "--currency", "USD", "--output", statement_path, "--camt053", camt_path)
    cluster.run_command("statement", "export", *options)
    assert "COMPLETE: 1 settled" in run_lemark("statement", "verify", statement_path, *genesis_options).stdout
    assert camt_path.read_text().count("<Ntry>") == 1


def test_idle_ledger_expires_a_payment_and_governance_ends_others(cluster):
    expires_at = (datetime.now(timezone.utc) + timedelta(days=3)).strftime("%Y-%m-%dT%H:%M:%S")
    assert queue_payment(cluster, "bank01", "bank02", "expiring", "--expires-at", expires_at + "Z")[0] == 4
    [payment] = cluster.run_json("payment", "list", "--member", "bank01")["payments"]
    assert payment["expires_at"].startswith(expires_at)
    assert queue_payment(cluster, "bank03", "bank02", "funded")[0] == 4
    assert queue_payment(cluster, "bank04", "bank02", "frozen")[0] == 4
    expires_at = datetime.now(timezone.utc) + timedelta(seconds=3)
    run_on_payment(cluster, "payment amend", "bank01", "expiring", "--expires-at", expires_at.isoformat())
    assert wait_until_ended(cluster, "bank01", "expiring")["reason_code"] == "AM04"
    apply_change(cluster, "--debit-cap", f"bank03:USD={LARGE_AMOUNT}", "--suspend-member", "bank04")
    assert wait_until_ended(cluster, "bank03", "funded")["outcome"] == "settled"
    assert wait_until_ended(cluster, "bank04", "frozen")["reason_code"] == "AC06"
    for options, message in [
        (("--priority", "high"), "require --mode queue"),
        (("--mode", "queue", "--priority", "asap"), "urgent, high, normal"),
    ]:
        assert message in run_transfer(cluster, "bank01", "bank02", *options).stderr


def test_payments_outlast_the_window_snapshots_and_eviction(start_cluster, archives, tmp_path):
    options = ("--duplicate-window", 2, format_directories_option(archives))
    cluster = start_cluster(*options, settings=SMALL_HISTORY)
    opening = queue_payment(cluster, "bank02", "bank03", "a")[1]
    queue_payment(cluster, "bank04", "bank03", "b", "--priority", "urgent")
    submit_archived_history(cluster, "first")
    cluster.stop_replica("r2")
    snapshots = copy_directory(cluster.directory / "data/r2/snapshots", tmp_path / "snapshots")
    (cluster.directory / "data/r2").rename(tmp_path / "discarded")
    cluster.start_replica("r2")
    time.sleep(2)  # The duplicate window.
    payment = (cluster, "bank02", "bank03", "a", "--created-at", opening["created_at"])
    assert queue_payment(*payment)[1]["payment_state"] == "queued"
    assert run_on_payment(cluster, "status", "bank02", "a", "--replica", "r2")[0] == 4

    queue_payment(cluster, "bank03", "bank02", "c")
    final = wait_until_ended(cluster, "bank02", "a")
    assert run_on_payment(cluster, "payment cancel", "bank04", "b")[1]["reason_code"] == "DS02"
    submit_archived_history(cluster, "second")
    assert final["outcome"] == "settled" and queue_payment(*payment)[1]["index"] == final["index"]
    export_options = ("--member", "bank02", "--reference", "a", "--output", tmp_path / "evidence")
    cluster.run_command("evidence", "export", *export_options)
    cluster.stop_all()
    for audit_options in ((), ("--from-snapshot", snapshots)):
        report = run_audit(cluster, cluster.directory / "data/r2", "--archive", archives[0], *audit_options)
        assert report["problems"] == []


def test_recovery_pauses_a_payment_whose_cancellation_was_lost(cluster, tmp_path):
    queue_payment(cluster, "bank01", "bank02", "cancelled", amount="15000000000.00")
    index = queue_payment(cluster, "bank01", "bank02", "kept")[1]["index"]
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", index)
    assert run_on_payment(cluster, "payment cancel", "bank01", "cancelled")[0] == 0
    lost_disk = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])

    run_transfer(cluster, "bank03", "bank01", amount="10000000000.00", currency="USD", check=True)
    assert list_payments(cluster, "bank01") == [(name, "paused", "normal") for name in ("cancelled", "kept")]
    assert run_on_payment(cluster, "status", "bank01", "kept")[1]["payment_state"] == "paused"
    assert run_on_payment(cluster, "payment cancel", "bank01", "cancelled")[0] == 0
    assert cluster.run_json("payment", "resume", "--member", "bank01")["outcome"] == "applied"
    assert wait_until_ended(cluster, "bank01", "kept")["outcome"] == "settled"
    assert cluster.run_json("payment", "resume", "--member", "bank01") == {"is_paused": False}
    new_disk = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    report = run_audit(cluster, new_disk, lost_disk)
    assert report["problems"] == []
    assert [entry["operation"] for entry in report["lost_transfers"]] == ["cancel_payment", "transfer"]


def test_upgraded_ledger_has_the_queue_only_after_governors_activate_it(tmp_path):
    with start_release_cluster(tmp_path / "cluster") as cluster:
        restart_processes(cluster, "r1", "r2")
        finish_upgrade(cluster, "upgraded")
        refusal = run_transfer(cluster, "bank01", "bank02", "--mode", "queue")
        assert refusal.returncode == 1 and "needs rules_version 2" in refusal.stderr
        apply_change(cluster, "--rules-version", 2)
        opening = queue_payment(cluster, "bank01", "bank02", "a")[1]

        old_programs = PreviousReleaseCluster(cluster.directory)
        status_command = ("status", "--member", "bank01", "--reference", "a")
        assert old_programs.run_json(*status_command)["status"] == "pending"
        options = ("--reference", "a", "--created-at", opening["created_at"], "--timeout", 1)
        retry = run_transfer(old_programs, "bank01", "bank02", *options, amount=LARGE_AMOUNT, currency="USD")
        assert retry.returncode == 1 and not retry.stdout
        run_transfer(old_programs, "bank02", "bank01", amount="10000000000.00", currency="USD", check=True)
        assert wait_until_ended(cluster, "bank01", "a")["outcome"] == "settled"
        assert old_programs.run_json(*status_command)["outcome"] == "settled"
