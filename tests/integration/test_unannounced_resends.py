"""Resends that no flag or MsgId announces pay once, and each form of a resend gets a true answer."""

from datetime import timedelta
from urllib.parse import urlencode

import pytest

from lemark import Transfer
from support.gateway import Gateway
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time, wait_for_window_to_pass

WINDOW_SECONDS = 10


@pytest.fixture
def sender(cluster, tmp_path):
    return MessageSender(cluster, tmp_path)


@pytest.fixture
def short_window_sender(start_cluster, tmp_path):
    return MessageSender(start_cluster("--duplicate-window", WINDOW_SECONDS), tmp_path)


def format_payment(sender, message_id, uetr, date="2020-01-02", transaction_id="TX", **options):
    transaction = sender.format_transaction(uetr, transaction_id, "INSTR")
    transaction = transaction.replace("<ChrgsInf>", f"<IntrBkSttlmDt>{date}</IntrBkSttlmDt><ChrgsInf>")
    return format_message(message_id, [transaction], **options)


def send_codes(sender, text, **options):
    return list_codes(sender.send_text(text, **options))


def send_plain_payment(sender, message_id, **options):
    uetr = generate_uetr()
    payload = format_payment(sender, message_id, uetr, **options).encode()
    transfer = Transfer(uetr, "bank01", "bank02", 100, "EUR", get_current_time(), payload)
    return sender.cluster.connect_client("bank01").submit_transfer(transfer)


@pytest.mark.parametrize("is_plain", (False, True))
def test_equal_transaction_id_and_date_need_a_confirmation(sender, is_plain):
    if is_plain:
        assert send_plain_payment(sender, "M1").is_settled
    else:
        assert send_codes(sender, format_payment(sender, "M1", generate_uetr())) == ["ACSC"]
    uetr = generate_uetr()
    resend = format_payment(sender, "M2", uetr)
    assert send_codes(sender, resend) == ["AM05"]
    assert send_codes(sender, format_payment(sender, "M3", generate_uetr(), date="2020-02-02")) == ["ACSC"]
    assert sender.get_paid_minor() == 200
    assert send_codes(sender, resend, confirmed_references=[uetr]) == ["ACSC"]
    assert sender.get_paid_minor() == 300


def test_plain_original_does_not_pay_after_its_flagged_resend(sender):
    resend = format_payment(sender, "M2", generate_uetr(), header=POSSIBLE_DUPLICATE)
    assert send_codes(sender, f"<Envelope>{resend}</Envelope>") == ["ACSC"]
    assert not send_plain_payment(sender, "M1").is_settled
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("is_plain_first", (False, True))
def test_payment_with_escaped_identifiers_pays_once(sender, is_plain_first):
    plain_id, tool_id = "R&amp;D-\u00dc", "R&#38;D-&#xDC;"
    if is_plain_first:
        assert send_plain_payment(sender, "M1", transaction_id=plain_id).is_settled
        resend = format_payment(sender, "M2", generate_uetr(), transaction_id=tool_id)
        assert send_codes(sender, resend) == ["AM05"]
    else:
        original = format_payment(sender, tool_id, generate_uetr(), transaction_id=tool_id)
        assert send_codes(sender, original) == ["ACSC"]
        assert not send_plain_payment(sender, plain_id, transaction_id=plain_id).is_settled
    assert sender.get_paid_minor() == 100
    assert send_plain_payment(sender, plain_id, transaction_id=f"{plain_id}2").is_settled


def test_unsent_salary_pays_in_a_resend_with_new_instruction_ids(sender):
    uetrs = [generate_uetr(), generate_uetr()]
    interrupted = format_message("M", [sender.format_transaction(uetrs[0], "", "I0")])
    assert send_codes(sender, interrupted) == ["ACSC"]
    transactions = [sender.format_transaction(uetr, "", f"J{index}") for index, uetr in enumerate(uetrs)]
    resend = format_message("M", transactions, POSSIBLE_DUPLICATE)
    assert send_codes(sender, f"<Envelope>{resend}</Envelope>") == ["ACSC replay", "ACSC"]
    assert sender.get_paid_minor() == 200


def test_resends_after_the_duplicate_window(short_window_sender, tmp_path):
    sender, uetr, resend_uetr = short_window_sender, generate_uetr(), generate_uetr()
    gateway = Gateway(sender.cluster, "bank01", tmp_path / "token")
    created_at = get_current_time()
    copy_time = created_at - timedelta(milliseconds=1)
    for reference, time in ((uetr, created_at), (resend_uetr, created_at), (resend_uetr, copy_time)):
        (status,) = sender.send_text(format_payment(sender, "M1", reference, created_at=time), gateway)
        assert status.code == "ACSC"
    rent = format_message("M2", [sender.format_transaction("", "RENT", amount="2")])
    assert send_codes(sender, rent) == ["ACSC"]
    wait_for_window_to_pass(sender.cluster)

    query = urlencode({"reference": resend_uetr, "created_at": copy_time.isoformat()})
    assert gateway.send_request("GET", f"/v1/transfers?{query}")[1]["status"] == "committed"
    assert send_codes(sender, format_payment(sender, "M3", uetr, created_at=created_at)) == ["ACSC replay"]
    resend_time = get_current_time() - timedelta(seconds=1)
    rent = format_message("M4", [sender.format_transaction("", "RENT", amount="2")], created_at=resend_time)
    assert send_codes(sender, rent) == ["ACSC replay"]
    status = sender.cluster.connect_client("bank01").get_status("RENT", created_at=resend_time)
    assert status.is_settled
    row_path = tmp_path / "rent.csv"
    row_path.write_text(
        "reference,created_at,debtor_account,creditor_account,amount,currency\n"
        f"RENT,{get_current_time().isoformat()},bank01,bank02,2.00,EUR\n"
    )
    assert sender.submit_path(row_path)[0].returncode == 3
    assert "AM05" in (tmp_path / "rent.csv.results/status.csv").read_text()
    assert sender.get_paid_minor() == 300


def test_only_one_call_for_a_queued_payment_is_no_replay(cluster):
    client = cluster.connect_client("bank01")
    cluster.run_command("account", "open", "--account", "bank01/empty", "--currency", "EUR")
    created_at, uetr = get_current_time(), generate_uetr()
    times = (created_at, created_at + timedelta(microseconds=1))
    transfers = [Transfer(uetr, "bank01/empty", "bank02", 5, "EUR", time, mode="queue") for time in times]
    transfers.append(Transfer("funding", "bank01", "bank01/empty", 5, "EUR", created_at))
    futures = [client.submit_transfer_async(transfer) for transfer in transfers]
    assert [future.result().is_replay for future in futures] == [False, True, False]
