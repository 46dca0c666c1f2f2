"""The Python client's status, cancellation and is_replay concern the payment that the caller names."""

import time
import uuid
from dataclasses import replace
from datetime import timedelta, tzinfo

import pytest

from lemark import (
    InvalidArgumentError,
    NotFoundError,
    PermissionDeniedError,
    ReusedReferenceError,
    Status,
    Transfer,
    UnavailableError,
    originals,
    reader,
)
from lemark.submitter import Submitter
from support.governance import apply_change
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr
from support.payments import create_transfers, get_current_time
from support.programs import TIMEOUT_SECONDS
from support.queued_payments import QUEUED_AMOUNT, QUEUED_AMOUNT_MINOR, fund_member, wait_until_ended

# What the resend changes in its transaction and in its message, and whether it is certain to be a replay.
RESENDS = {
    "same": ({}, {}, True),
    "flagged": ({}, {"message_id": "other", "header": POSSIBLE_DUPLICATE}, True),
    "version": ({}, {"version": "09"}, True),
    "spelling": ({"amount": "1.00"}, {}, True),
    "instruction": ({"instruction_id": "new"}, {}, True),
    "without-transaction-id": ({"transaction_id": ""}, {}, True),
    "text": ({"text": "Rent"}, {}, False),
    "amount": ({"amount": "2"}, {}, False),
    "creditor": ({"creditor_member": "bank03"}, {}, False),
}


@pytest.mark.parametrize("name", RESENDS)
def test_status_of_a_resend_equals_that_of_the_command(shared_cluster, tmp_path, name):
    sender, client = MessageSender(shared_cluster, tmp_path), shared_cluster.connect_client("bank01")
    transaction_changes, message_changes, is_replay = RESENDS[name]
    fields = {"transaction_id": name, "end_to_end_id": name}
    message = {"message_id": name, "created_at": get_current_time()}
    (original,) = sender.send_text(
        format_message(transactions=[sender.format_transaction(generate_uetr(), **fields)], **message)
    )
    uetr = generate_uetr()
    transaction = sender.format_transaction(uetr, **fields | transaction_changes)
    sender.send_text(format_message(transactions=[transaction], **message | message_changes))
    for created_at in (None, message["created_at"], message["created_at"] - timedelta(seconds=1)):
        options = ["--reference", uetr, *(["--created-at", created_at.isoformat()] if created_at else [])]
        report = shared_cluster.run_json("status", "--member", "bank01", *options, check=False)
        receipt = client.get_status(uetr, created_at).receipt
        assert (receipt and str(receipt.leaf.transaction_id)) == report.get("transaction_id")
        assert is_replay == (report.get("transaction_id") == original.transaction_id)


def test_time_from_before_the_window_of_a_resend_is_expired(shared_cluster, tmp_path):
    sender, client = MessageSender(shared_cluster, tmp_path), shared_cluster.connect_client("bank01")
    uetrs, created_at = [generate_uetr(), generate_uetr()], get_current_time()
    for uetr in uetrs:
        transaction = sender.format_transaction(uetr, "old")
        sender.send_text(format_message("old", [transaction], created_at=created_at))
    assert client.get_status(uetrs[1], created_at - timedelta(hours=1)).is_settled
    assert client.get_status(uetrs[1], created_at - timedelta(days=30)).status == Status.EXPIRED


def test_resend_of_an_open_payment_is_open_and_cancels_it(cluster, tmp_path):
    sender, client = MessageSender(cluster, tmp_path), cluster.connect_client("bank01")
    uetrs, created_at = [generate_uetr(), generate_uetr()], get_current_time()
    for uetr in uetrs:
        transaction = sender.format_transaction(uetr, "T", amount=QUEUED_AMOUNT)
        text = format_message("M", [transaction], created_at=created_at)
        sender.submit_path(sender.write_file(text), "--mode", "queue")
    assert client.get_status(uetrs[1]).is_open
    assert client.cancel_payment(uetrs[1]).is_cancelled and client.get_status(uetrs[0]).is_cancelled


@pytest.mark.parametrize("member", [None, "bank1"])
def test_status_for_a_name_that_is_no_member_is_an_error(shared_cluster, member):
    auditor = shared_cluster.connect_client("auditor")
    for created_at in (None, get_current_time() - timedelta(days=30)):
        with pytest.raises(NotFoundError, match="is not a member"):
            auditor.get_status("INV-1", created_at, member)
    assert auditor.get_status("INV-1", member="bank01").status == Status.UNKNOWN


def test_replicas_refuse_a_status_for_a_name_that_is_no_member(shared_cluster):
    connections = shared_cluster.connect_client("auditor")._connections
    with pytest.raises(NotFoundError, match="is not a member"):
        reader.read_reference(connections, "bank1", "INV-1", None, time.monotonic() + TIMEOUT_SECONDS)
    with pytest.raises(NotFoundError, match="is not a member"):
        reader.read_references(connections, "bank1", [("INV-1", None)], TIMEOUT_SECONDS)


def create_queued_payment(reference):
    created_at = get_current_time()
    return Transfer(reference, "bank01", "bank02", QUEUED_AMOUNT_MINOR, "EUR", created_at, mode="queue")


def test_commands_require_the_created_at_of_their_payment(cluster):
    client, payment = cluster.connect_client("bank01"), create_queued_payment("margin")
    assert client.submit_transfer(payment).is_open
    other_time = payment.created_at + timedelta(seconds=1)
    with pytest.raises(NotFoundError, match="no payment with created_at"):
        client.cancel_payment("margin", other_time)
    with pytest.raises(NotFoundError, match="no payment with created_at"):
        client.amend_payment("margin", other_time, priority="urgent")
    assert client.get_status("margin").payment_state.name == "QUEUED"
    assert client.cancel_payment("margin", payment.created_at).is_cancelled


def test_copy_of_a_queued_payment_is_a_replay_after_it_has_settled(cluster, monkeypatch):
    client, payment = cluster.connect_client("bank01"), create_queued_payment(str(uuid.uuid4()))
    read_references = originals.read_references

    def settle_and_read(*arguments):
        monkeypatch.undo()
        fund_member(cluster, "bank01", "bank03")
        wait_until_ended(client, payment.reference)
        return read_references(*arguments)

    monkeypatch.setattr(originals, "read_references", settle_and_read)
    copy = replace(payment, created_at=payment.created_at - timedelta(seconds=1))
    first, second = client.submit_transfers([payment, copy])
    assert (first.is_open, first.is_replay, second.is_settled, second.is_replay) == (True, False, True, True)


class RepeatedHourZone(tzinfo):
    """Every time is ambiguous, as in the hour that the end of daylight saving time repeats."""

    def utcoffset(self, local_time):
        return timedelta(hours=2 - local_time.fold)


def test_time_in_a_repeated_hour_names_its_payment(cluster):
    client, payment = cluster.connect_client("bank01"), create_queued_payment("autumn")
    payment.created_at = (payment.created_at + timedelta(hours=2)).replace(tzinfo=RepeatedHourZone())
    assert client.submit_transfer(payment).is_open
    assert client.cancel_payment("autumn", payment.created_at).is_cancelled
    wait_until_ended(client, "autumn")
    assert client.submit_transfer(replace(payment, mode=None)).is_replay


def test_transfer_that_settled_before_a_suspension_gets_its_receipt(cluster, monkeypatch):
    client, (paid, unpaid) = cluster.connect_client("bank01"), create_transfers("suspended", 2)
    send_batch = Submitter._send_batch

    def lose_response(*arguments):
        monkeypatch.undo()
        assert send_batch(*arguments).receipts
        apply_change(cluster, "--suspend-member", "bank01")
        raise UnavailableError("the response is lost")

    monkeypatch.setattr(Submitter, "_send_batch", lose_response)
    answer = client.submit_transfer(paid)
    assert answer.is_settled and not answer.is_replay
    with pytest.raises(PermissionDeniedError) as caught:
        client.submit_transfers([paid, replace(paid, amount_minor=9), unpaid])
    replay, *errors = caught.value.results
    assert replay.is_replay and all(isinstance(error, PermissionDeniedError) for error in errors)


def test_suspended_member_gets_no_replay_for_an_old_uuid_without_created_at(start_cluster):
    cluster = start_cluster("--duplicate-window", 3600)
    client = cluster.connect_client("bank01")
    transfer = Transfer(str(uuid.uuid4()), "bank01", "bank02", 1, "EUR")
    original = replace(transfer, created_at=get_current_time() - timedelta(seconds=1800))
    assert client.submit_transfer(original).is_settled
    apply_change(cluster, "--suspend-member", "bank01")
    assert client.submit_transfer(transfer).is_replay
    apply_change(cluster, "--duplicate-window", 600)
    client = cluster.connect_client("bank01")
    with pytest.raises(ReusedReferenceError):
        client.submit_transfer(transfer)
    assert client.submit_transfer(replace(transfer, created_at=get_current_time())).is_replay


def test_only_a_complete_alias_payload_is_an_alias(shared_cluster):
    client, header = shared_cluster.connect_client("bank01"), b"lemark-alias/1\n"
    fields = b"\0\3old\1" + bytes(40)

    def submit_payload(reference, payload):
        transfer = Transfer(reference, "bank01", "bank02", 0, "EUR", payload=header + payload)
        return client.submit_transfer(transfer).receipt

    for index, payload in enumerate((b"", b"\0\3old", fields[:-1], b"\2" + fields[1:])):
        receipt = submit_payload(f"no alias {index}", payload)
        assert client.get_status(f"no alias {index}").receipt.index == receipt.index
    submit_payload("alias", fields)
    with pytest.raises(InvalidArgumentError, match="resend of 'old'"):
        client.get_status("alias")


@pytest.mark.parametrize("text", ["M\udcfcller", b"bank01", 7])
def test_invalid_text_raises_invalid_argument(shared_cluster, text):
    client = shared_cluster.connect_client("bank01")
    for call in (
        lambda: client.get_status(text),
        lambda: client.get_status("a", text),
        lambda: client.get_status("a", member=text),
        lambda: client.cancel_payment(text),
        lambda: client.get_balance(text, "EUR"),
        lambda: client.get_balance("bank01", text),
        lambda: client.read_transfers(member=text),
        lambda: client.watch_transfers(member=text),
        lambda: client.list_open_payments(text),
        lambda: client.submit_transfer(Transfer(text, "bank01", "bank02", 1, "EUR")),
        lambda: client.submit_transfer(Transfer("a", "bank01", text, 1, "EUR")),
        lambda: client.submit_transfer(Transfer("a", "bank01", "bank02", 1, "EUR", operation=text)),
        lambda: client.submit_transfer(Transfer("a", "bank01", "bank02", 1, "EUR", operation=2)),
    ):
        with pytest.raises(InvalidArgumentError):
            call()
