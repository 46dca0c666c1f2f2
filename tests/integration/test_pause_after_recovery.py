"""A recovery loses a cancelled payment together with its member or an earlier pause."""

import time
from dataclasses import replace

from lemark import Transfer
from support.audit import run_audit
from support.fake_clock import FakeClock
from support.governance import apply_change
from support.messages import admit_member
from support.payments import get_current_time
from support.queued_payments import QUEUED_AMOUNT_MINOR, fund_member, get_balance_minor, wait_until_ended
from support.recovery import back_up_ledger, recover_ledger


def create_payment(reference, debtor="bank01", amount_minor=QUEUED_AMOUNT_MINOR):
    return Transfer(reference, debtor, "bank02", amount_minor, "EUR", get_current_time(), mode="queue")


def open_and_cancel_payment(cluster, payment):
    client = cluster.connect_client(payment.debtor_account)
    assert client.submit_transfer(payment).is_open and client.cancel_payment(payment.reference).is_cancelled


def test_resend_after_the_resumption_waits_although_prepare_had_a_slow_clock(cluster, tmp_path):
    backup_directory = back_up_ledger(cluster, tmp_path / "backup")
    payment = create_payment("cancelled")
    open_and_cancel_payment(cluster, payment)
    cluster.stop_all()
    clock = FakeClock(tmp_path / "offset", "-120")
    recover_ledger(cluster, [backup_directory], ["r3", "r4", "r5"], env=clock.environment)
    for payer in ("bank03", "bank04"):
        fund_member(cluster, "bank01", payer)
    time.sleep(5)  # So that the next created_at is provably after the recovery.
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


def test_resume_releases_no_resend_that_follows_the_list(cluster, tmp_path):
    backup_directory = back_up_ledger(cluster, tmp_path / "backup")
    cancelled, owed = create_payment("cancelled"), create_payment("owed", amount_minor=1)
    open_and_cancel_payment(cluster, cancelled)
    cluster.stop_all()
    recover_ledger(cluster, [backup_directory], ["r3", "r4", "r5"])
    for payer in ("bank03", "bank04"):
        fund_member(cluster, "bank01", payer)
    client = cluster.connect_client("bank01")

    def assert_refusal(*options):
        result = cluster.run_command("payment", "resume", "--member", "bank01", *options, check=False)
        assert result.returncode != 0 and "stay paused" in result.stderr, result
        assert client.list_open_payments().pause_id

    assert client.submit_transfer(owed).is_open
    assert_refusal()
    first_pause_id = cluster.run_json("payment", "list", "--member", "bank01")["pause_id"]
    assert client.submit_transfer(cancelled).is_open
    assert_refusal()
    pause_id = cluster.run_json("payment", "list", "--member", "bank01")["pause_id"]
    assert_refusal("--pause-id", first_pause_id)
    assert client.cancel_payment("cancelled").is_cancelled
    for path in cluster.directory.glob("client-state/*.pause"):
        path.unlink()
    cluster.run_command("payment", "resume", "--member", "bank01", "--pause-id", pause_id)
    assert wait_until_ended(client, "owed").is_settled and get_balance_minor(cluster, "bank02") == 1
