"""A resend that precedes its original, and other payments that have two references without an entry."""

from datetime import timedelta

import pytest

from lemark import Transfer
from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    format_message,
    generate_uetr,
    list_codes,
)
from support.payments import get_current_time


def test_flagged_resends_in_one_file_pay_once_after_two_expired_attempts(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    resend, original, other = ([sender.format_transaction(generate_uetr(), "T")] for _ in range(3))
    expired_time = get_current_time() - timedelta(days=30)
    sender.send_text(format_message("N", resend, POSSIBLE_DUPLICATE, created_at=expired_time))
    sender.send_text(format_message("M", original, created_at=expired_time))
    sender.send_text(
        format_message("N", resend, POSSIBLE_DUPLICATE) + format_message("O", other, POSSIBLE_DUPLICATE)
    )
    assert sender.get_paid_minor() == 100


def test_original_pays_after_its_changed_and_expired_resend_in_one_file(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    transactions = [sender.format_transaction(generate_uetr(), "T", text="Repaired invoice")]
    expired_time = get_current_time() - timedelta(days=30)
    resend = format_message("N", transactions, POSSIBLE_DUPLICATE, created_at=expired_time)
    sender.send_text(resend + format_message("M", [sender.format_transaction(generate_uetr(), "T")]))
    assert sender.get_paid_minor() == 100


def test_resend_before_its_overtaken_original_in_one_file_pays_once(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    original, resend = ([sender.format_transaction(generate_uetr(), "T")] for _ in range(2))
    sender.send_text(format_message("N", original, POSSIBLE_DUPLICATE))
    sender.send_text(format_message("M", resend) + format_message("M", original))
    assert sender.get_paid_minor() == 100


@pytest.fixture
def sender(start_cluster, tmp_path):
    return MessageSender(start_cluster(replicas=1), tmp_path)


def format_payment(sender, message_id, uetr, header="", is_expired=False, amount="1"):
    created_at = get_current_time() - timedelta(days=30 * is_expired)
    transaction = sender.format_transaction(uetr, "T", amount=amount)
    return format_message(message_id, [transaction], header, created_at=created_at)


def test_resend_finds_a_corrected_payment_of_a_library_after_an_import(sender):
    uetr = generate_uetr()
    sender.send_text(format_payment(sender, "M", generate_uetr(), is_expired=True))
    payload = format_payment(sender, "N", uetr, amount="2").encode()
    client = sender.cluster.connect_client("bank01")
    client.submit_transfer(Transfer(uetr, "bank01", "bank02", 200, "EUR", payload=payload))
    sender.cluster.run_command("import-payments", "--member", "bank01")
    statuses = sender.send_text(format_payment(sender, "N", generate_uetr(), amount="2"))
    assert (list_codes(statuses), sender.get_paid_minor()) == (["AM05"], 200)


@pytest.mark.parametrize("header", ["", POSSIBLE_DUPLICATE], ids=["unflagged", "flagged"])
def test_corrected_amount_pays_once_under_the_uetr_of_the_expired_attempt_and_a_new_one(sender, header):
    uetr = generate_uetr()
    sender.send_text(format_payment(sender, "M", uetr, is_expired=True, amount="2"))
    sender.send_text(format_payment(sender, "M", generate_uetr()))
    statuses = sender.send_text(format_payment(sender, "M", uetr, header))
    assert (list_codes(statuses), sender.get_paid_minor()) == (["ACSC replay"], 100)


def test_message_pays_once_under_its_uetr_and_that_of_an_expired_flagged_resend(sender):
    uetr = generate_uetr()
    sender.send_text(format_payment(sender, "N", uetr, POSSIBLE_DUPLICATE, is_expired=True))
    sender.send_text(format_payment(sender, "M", generate_uetr()))
    statuses = sender.send_text(format_payment(sender, "M", uetr))
    assert (list_codes(statuses), sender.get_paid_minor()) == (["ACSC replay"], 100)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("first_index", [0, 1])
def test_equal_transactions_of_one_message_both_pay_if_one_was_new_elsewhere(sender, order, first_index):
    transactions = [sender.format_transaction(generate_uetr()) for _ in range(2)]
    expired_time = get_current_time() - timedelta(days=30)
    sender.send_text(format_message("N", transactions[:1], POSSIBLE_DUPLICATE, created_at=expired_time))
    sender.send_text(format_message("M", transactions[::order], created_at=expired_time))
    for message in ([transactions[first_index]], transactions[::order]):
        assert list_codes(sender.send_text(format_message("M", message))).count("ACSC") == 1
    assert sender.get_paid_minor() == 200
