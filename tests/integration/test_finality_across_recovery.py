"""A disaster recovery loses a step of the clocks, or both the opening and the cancellation of a payment."""

import time
from dataclasses import replace
from datetime import timedelta

import grpc

from lemark import Transfer
from lemark.encoding import to_microseconds
from lemark.transfer import encode_transfer, sign_batch
from support.audit import run_audit
from support.clock_steps import restart_with_fake_clock, step_ledger_time
from support.gateway import Gateway
from support.governance import reset_ledger_time
from support.payments import get_current_time
from support.queued_payments import (
    QUEUED_AMOUNT_MINOR,
    fund_member,
    get_balance_minor,
    queue_payment,
    wait_until_ended,
)
from support.raw_client import RawClient
from support.recovery import back_up_ledger, recover_ledger


def create_transfer(reference, age):
    return Transfer(reference, "bank01", "bank02", 100, "EUR", get_current_time() - age)


def check_is_undecided(cluster, transfer):
    client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    encoded = encode_transfer("bank01", transfer, transfer.created_at)
    batch = sign_batch(client.configuration.origin, "bank01", client.key, [encoded])
    (response,) = client.submit_batches(batch)
    assert not response.expired_offsets and "can still undo" in response.error.message, response
    created_at = to_microseconds(transfer.created_at)
    key = {"member": "bank01", "reference": transfer.reference, "created_at": created_at}
    call = client.start_call("GetStatus", reference=key)
    assert call.code() == grpc.StatusCode.UNAVAILABLE and "can still undo" in call.details()


def test_clock_step_expires_no_transfer_that_a_recovery_or_a_reset_lets_execute(cluster, tmp_path):
    backup_directory = back_up_ledger(cluster, tmp_path / "backup")
    clock = restart_with_fake_clock(cluster, cluster.get_replica_names())
    client = cluster.connect_client("bank01")
    old, recent = create_transfer("old", timedelta(days=4)), create_transfer("recent", timedelta(minutes=1))
    expired = create_transfer("expired", timedelta(days=5, minutes=1))
    for step_days, transfer in ((2, old), (10, recent)):
        step_ledger_time(cluster, clock, timedelta(days=step_days))
        check_is_undecided(cluster, transfer)
    assert client.submit_transfer(expired).status.name == "EXPIRED"
    clock.set_offset("+0")
    reset_ledger_time(cluster)
    assert client.submit_transfer(recent).is_settled
    assert client.submit_transfer(expired).status.name == "EXPIRED"

    cluster.stop_all()
    recover_ledger(cluster, [backup_directory], ["r3", "r4", "r5"])
    client = cluster.connect_client("bank01")
    assert client.submit_transfer(expired).status.name == "EXPIRED"
    assert all(client.submit_transfer(transfer).is_settled for transfer in (old, recent))
    assert get_balance_minor(cluster, "bank02") == 200


def test_small_steps_of_running_replicas_expire_no_transfer(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 1000)
    backup_directory = back_up_ledger(cluster, tmp_path / "backup")
    clock = restart_with_fake_clock(cluster, cluster.get_replica_names())
    transfer = create_transfer("invoice", timedelta(seconds=860))
    for seconds in (50, 100, 150):
        step_ledger_time(cluster, clock, timedelta(seconds=seconds))
    check_is_undecided(cluster, transfer)
    for name in cluster.get_replica_names():
        cluster.stop_replica(name)
        clock.start_replica(cluster, name)
        cluster.wait_until_healthy()
    check_is_undecided(cluster, transfer)
    expired = create_transfer("expired", timedelta(seconds=1100))
    assert cluster.connect_client("bank01").submit_transfer(expired).status.name == "EXPIRED"
    cluster.stop_all()
    recover_ledger(cluster, [backup_directory], ["r3", "r4", "r5"])
    assert cluster.connect_client("bank01").submit_transfer(transfer).is_settled


def test_resend_of_a_cancelled_payment_stays_unpaid_after_its_opening_is_lost(cluster, tmp_path):
    backup_directory = back_up_ledger(cluster, tmp_path / "backup")
    client = cluster.connect_client("bank01")
    payment = Transfer("a", "bank01", "bank02", QUEUED_AMOUNT_MINOR, "EUR", get_current_time(), mode="queue")
    payments = {name: replace(payment, reference=name) for name in ("same", "undated", "command", "late")}
    for reference, payment in payments.items():
        assert client.submit_transfer(payment).is_open and client.cancel_payment(reference).is_cancelled
    cluster.stop_all()
    recover_ledger(cluster, [backup_directory], ["r3", "r4", "r5"])
    for payer in ("bank03", "bank04"):
        fund_member(cluster, "bank01", payer)

    client = cluster.connect_client("bank01")
    assert client.submit_transfer(payments["same"]).is_open
    time.sleep(5)  # So that the next created_at values are provably after the recovery.
    assert client.submit_transfer(replace(payments["undated"], created_at=None)).is_open
    queue_payment(cluster, "command")
    for reference in ("same", "undated", "command"):
        assert client.cancel_payment(reference).is_cancelled
    first_pause_id = client.list_open_payments().pause_id
    cluster.run_command("payment", "resume", "--member", "bank01")
    assert client.submit_transfer(replace(payments["undated"], created_at=None)).is_cancelled

    assert client.submit_transfer(payments["late"]).is_open
    assert not client.resume_payments(first_pause_id).is_applied
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    pause_id = client.list_open_payments().pause_id
    assert client.cancel_payment("late").is_cancelled and wait_until_ended(client, "late").is_cancelled
    assert gateway.send_request("POST", f"/v1/open-payments/resume?pause_id={pause_id}")[0] == 200
    assert get_balance_minor(cluster, "bank02") == 0
    assert client.submit_transfer(replace(payment, reference="new", created_at=None)).is_settled
    disk = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    assert run_audit(cluster, disk)["problems"] == []
