"""An attempt without an entry leaves no record, so nothing links the messages that follow it."""

from datetime import timedelta

import pytest

from support.governance import run_transfer
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.fixture
def sender(start_cluster, tmp_path):
    return MessageSender(start_cluster(replicas=1), tmp_path)


def send_expired_message(sender, transaction):
    sender.send_text(format_message("M", [transaction], created_at=get_current_time() - timedelta(days=30)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a recurring payment has the same bytes")
def test_redated_original_without_a_transaction_id_does_not_pay_after_its_flagged_resend(sender):
    original, resend = (sender.format_transaction(generate_uetr()) for _ in range(2))
    send_expired_message(sender, original)
    sender.send_text(format_message("N", [resend], POSSIBLE_DUPLICATE))
    sender.send_text(format_message("M", [original], created_at=get_current_time() + timedelta(seconds=1)))
    assert sender.get_paid_minor() == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the transactions of a message are separate")
def test_two_resends_of_an_expired_original_in_one_message_pay_once(sender):
    original, resend, other = (sender.format_transaction(generate_uetr(), "T") for _ in range(3))
    other = other.replace("<ChrgsInf>", "<IntrBkSttlmDt>2020-01-02</IntrBkSttlmDt><ChrgsInf>")
    send_expired_message(sender, original)
    sender.send_text(format_message("N", [resend, other], POSSIBLE_DUPLICATE))
    assert sender.get_paid_minor() == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger has no entry for that UETR")
def test_uetr_of_an_expired_resend_and_its_original_pay_once(sender):
    uetr = generate_uetr()
    original, resend = (sender.format_transaction(item, "T") for item in (generate_uetr(), uetr))
    for transaction in (original, resend):
        send_expired_message(sender, transaction)
    run_transfer(sender.cluster, "bank01", "bank02", "--reference", uetr)
    sender.send_text(format_message("M", [original]))
    assert sender.get_paid_minor() == 100
