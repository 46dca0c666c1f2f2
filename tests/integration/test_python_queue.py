"""The liquidity queue through the Python library."""

import uuid
from dataclasses import replace
from datetime import timedelta

import pytest

from lemark import InvalidArgumentError, NotFoundError, Outcome, PaymentState, Priority, Status, Transfer
from lemark.__main__ import describe_receipt
from support.governance import apply_change
from support.payments import get_current_time, wait_for_window_to_pass
from support.queued_payments import QUEUED_AMOUNT_MINOR, fund_member, get_balance_minor, wait_until_ended
from support.recovery import back_up_replica, recover_ledger


def create_payment(reference, debtor="bank01", **fields):
    fields = {"created_at": get_current_time(), "mode": "queue", **fields}
    return Transfer(reference, debtor, "bank02", QUEUED_AMOUNT_MINOR, "EUR", **fields)


@pytest.mark.parametrize("reference", ["INV-1", str(uuid.UUID(int=1, version=4))])
def test_retry_reports_the_current_state_and_pays_once(cluster, reference):
    client, payment = cluster.connect_client("bank01"), create_payment(reference, payload=b"invoice")
    opening, repetition = client.submit_transfers([payment, payment])
    assert (opening.status, opening.payment_state) == (Status.PENDING, PaymentState.QUEUED)
    assert opening.is_open and not opening.is_settled and not opening.is_replay
    assert repetition == replace(opening, receipt=repetition.receipt, is_replay=True)
    assert describe_receipt(opening.receipt).startswith("OPEN (queued, not settled)")
    assert client.get_payload(opening.receipt) == b"invoice"
    assert not client.get_transaction_status(opening.receipt.leaf.transaction_id).is_settled
    retries = [payment, replace(payment, mode=None), replace(payment, priority="urgent")]

    def check_retries(expected):
        for answer in [client.get_status(reference), *client.submit_transfers(retries)]:
            assert (answer.status, answer.payment_state) == (expected.status, expected.payment_state)
            assert answer.receipt.leaf_bytes == expected.receipt.leaf_bytes

    assert client.submit_transfer(replace(payment, payload=b"other")).receipt.outcome_name == "rejected"
    check_retries(opening)
    apply_change(cluster, "--duplicate-window", 3)
    wait_for_window_to_pass(cluster)
    check_retries(opening)
    for payer in ("bank03", "bank04"):
        fund_member(cluster, "bank01", payer)
    final = wait_until_ended(client, reference)
    assert final.is_settled and final.receipt.index > opening.receipt.index
    check_retries(final)
    assert not client.cancel_payment(reference).is_cancelled
    assert get_balance_minor(cluster, "bank02") == QUEUED_AMOUNT_MINOR


def test_payments_are_listed_amended_and_cancelled(cluster):
    client, expires_at = cluster.connect_client("bank01"), get_current_time() + timedelta(days=3)
    payments = [create_payment("a", priority=Priority.HIGH, expires_at=expires_at)]
    # The list has two pages.
    payments += [create_payment(f"b{index}", created_at=None) for index in range(1030)]
    assert all(answer.is_open and not answer.is_replay for answer in client.submit_transfers(payments))
    assert all(answer.is_open and answer.is_replay for answer in client.submit_transfers(payments[:40]))
    listing = client.list_open_payments()
    assert [item.reference for item in listing.payments] == [item.reference for item in payments]
    assert (listing.payments[0].priority, listing.payments[0].expires_at) == (Priority.HIGH, expires_at)
    assert listing.pause_id is None

    amendment = client.amend_payment("b0", priority="urgent", expires_at=expires_at)
    assert amendment.is_applied and not amendment.is_settled
    assert amendment.transfer.detail == listing.payments[1].index
    amended = client.list_open_payments().payments[1]
    assert (amended.priority, amended.expires_at) == (Priority.URGENT, expires_at)
    assert client.cancel_payment("a").is_cancelled
    assert wait_until_ended(client, "a").receipt.transfer.outcome.reason_code == "DS02"
    assert client.submit_transfer(payments[0]).is_cancelled and client.cancel_payment("a").is_cancelled
    assert client.amend_payment("a", priority="normal").transfer.outcome == Outcome.PAYMENT_NOT_OPEN
    with pytest.raises(NotFoundError):
        client.cancel_payment("unknown")

    def read_outcomes(**options):
        page = client.read_transfers(listing.payments[-2].index, **options)
        return [receipt.outcome_name for receipt in page.receipts]

    assert read_outcomes() == ["rejected"]
    assert read_outcomes(include_events=True) == ["open", "applied", "applied", "rejected", "rejected"]
    assert next(client.watch_transfers(include_events=True)).is_opening_event
    for fields in ({"mode": None, "priority": "high"}, {"mode": "hold"}, {"priority": 0}, {"mode": ""}):
        with pytest.raises(InvalidArgumentError, match="mode|priority"):
            client.submit_transfer(create_payment("invalid", **fields))


def test_paused_payment_settles_after_resume_payments(cluster, tmp_path):
    index = cluster.connect_client("bank01").submit_transfer(create_payment("a")).receipt.index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", index)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    fund_member(cluster, "bank01", "bank03")
    client = cluster.connect_client("bank01")
    assert client.get_status("a").payment_state == PaymentState.PAUSED
    pause_id = client.list_open_payments().pause_id
    assert not client.resume_payments(pause_id + 1).is_applied
    assert client.resume_payments(pause_id).is_applied
    assert wait_until_ended(client, "a").is_settled
