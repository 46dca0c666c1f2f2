"""A recovery loses a cancelled payment together with its member, its rules or an earlier pause."""

import time
from dataclasses import replace

from lemark import Transfer
from support.audit import run_audit
from support.fake_clock import FakeClock
from support.governance import apply_change
from support.ledger_stages import finish_upgrade
from support.messages import admit_member
from support.payments import get_current_time
from support.previous_release import restart_processes, start_release_cluster
from support.programs import wait_until
from support.queued_payments import DEBIT_CAP_MINOR, QUEUED_AMOUNT_MINOR, fund_member, get_balance_minor
from support.recovery import back_up_ledger, back_up_replica, recover_ledger


def create_payment(reference, debtor="bank01", amount_minor=QUEUED_AMOUNT_MINOR):
    return Transfer(reference, debtor, "bank02", amount_minor, "EUR", get_current_time(), mode="queue")


def open_and_cancel_payment(cluster, payment):
    client = cluster.connect_client(payment.debtor_account)
    assert client.submit_transfer(payment).is_open and client.cancel_payment(payment.reference).is_cancelled


def test_resend_after_the_resumption_waits_although_prepare_had_a_slow_clock(cluster, tmp_path):
    backup_directory = back_up_ledger(cluster, tmp_path / "backup")
    time.sleep(7)  # The recovery's time is that of the backup, and covers the next 5 s.
    payment = create_payment("cancelled")
    open_and_cancel_payment(cluster, payment)
    cluster.stop_all()
    clock = FakeClock(tmp_path / "offset", "-120")
    recover_ledger(cluster, [backup_directory], ["r3", "r4", "r5"], env=clock.environment)
    for payer in ("bank03", "bank04"):
        fund_member(cluster, "bank01", payer)
    cluster.run_command("payment", "resume", "--member", "bank01")
    client = cluster.connect_client("bank01")
    assert client.submit_transfer(create_payment("new", amount_minor=1)).is_settled
    assert client.submit_transfer(payment).is_open
    assert client.list_open_payments().pause_id and get_balance_minor(cluster, "bank02") == 1


def test_two_recoveries_from_one_backup_pause_every_member_under_other_ids(cluster, tmp_path):
    backup_directory = back_up_ledger(cluster, tmp_path / "backup")
    admit_member(cluster, tmp_path, "newbank", "NEWBDEFF")
    owed, cancelled = create_payment("owed"), create_payment("cancelled")
    lost_member_payment = create_payment("cancelled", "newbank")
    for payment in (cancelled, lost_member_payment):
        open_and_cancel_payment(cluster, payment)
    cluster.stop_all()
    for path in (cluster.directory / "history.txt", *cluster.directory.glob("client-state/*.history")):
        path.unlink(missing_ok=True)
    pause_ids = []
    for names, payment in ((["r3", "r4", "r5"], owed), (["r6", "r7", "r8"], cancelled)):
        recover_ledger(cluster, [backup_directory], names)
        client = cluster.connect_client("bank01")
        assert client.submit_transfer(payment).is_open
        pause_ids.append(client.list_open_payments().pause_id)
        if payment is owed:
            cluster.stop_all()
    assert not client.resume_payments(pause_ids[0]).is_applied

    apply_change(cluster, "--add", tmp_path / "newbank.toml")
    for payer in ("bank03", "bank04"):
        fund_member(cluster, "newbank", payer)
    time.sleep(5)  # So that the next created_at is provably after the recovery.
    resend = replace(lost_member_payment, created_at=None)
    assert cluster.connect_client("newbank").submit_transfer(resend).is_open
    assert get_balance_minor(cluster, "bank02") == 0
    disk = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    assert run_audit(cluster, disk)["problems"] == []


def test_recovery_from_a_backup_of_format_3_pauses_every_member(tmp_path):
    with start_release_cluster(tmp_path / "cluster") as cluster:
        first = Transfer("first", "bank02", "bank01", 1, "EUR", get_current_time())
        index = cluster.connect_client("bank02").submit_transfer(first).receipt.index
        backup_directory = back_up_replica(cluster, "r0", tmp_path / "backup", index)
        restart_processes(cluster, "r1", "r2")
        finish_upgrade(cluster, "upgraded")
        apply_change(cluster, "--rules-version", 2)
        payment = create_payment("cancelled", amount_minor=DEBIT_CAP_MINOR + 100)
        open_and_cancel_payment(cluster, payment)
        cluster.run_command("history", "export", "--output", tmp_path / "history.txt")
        cluster.stop_all()
        names = ["r3", "r4", "r5"]
        recover_ledger(cluster, [backup_directory], names, "--history", tmp_path / "history.txt")
        for name in names:
            wait_until(lambda: cluster.get_metric(name, "lemark_format_version") == 4, "format 4 is active")
        if cluster.connect_client("bank01").configuration.rules_version < 2:
            apply_change(cluster, "--rules-version", 2)
        funding = Transfer("funding", "bank02", "bank01", 1000, "EUR")
        assert cluster.connect_client("bank02").submit_transfer(funding).is_settled
        client = cluster.connect_client("bank01")
        assert client.submit_transfer(payment).is_open
        assert client.resume_payments(client.list_open_payments().pause_id).is_applied
        wait_until(lambda: client.get_status("cancelled").is_settled, "the resumed payment has settled")
