"""Two resends of one payment in one message must be answered as they are in separate messages."""

from datetime import timedelta

import pytest

from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    create_other_host,
    format_message,
    generate_uetr,
    list_codes,
)
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


def add_settlement_date(transaction):
    return transaction.replace("<ChrgsInf>", "<IntrBkSttlmDt>2020-01-02</IntrBkSttlmDt><ChrgsInf>")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="equal transactions are separate payments")
def test_two_equal_resends_in_one_message_pay_once(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    original, *resends = (sender.format_transaction(generate_uetr(), "T", "I") for _ in range(3))
    sender.send_text(format_message("M", [original]))
    sender.send_text(format_message("N", resends, POSSIBLE_DUPLICATE))
    assert sender.get_paid_minor() == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the exact resend claims the original first")
def test_settled_resend_keeps_its_status_beside_a_resend_of_its_original(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    original, copy, resend = (sender.format_transaction(generate_uetr(), "T") for _ in range(3))
    resend = add_settlement_date(resend)
    sender.send_text(format_message("M", [original], created_at=get_current_time() - timedelta(days=30)))
    codes = [
        list_codes(sender.send_text(format_message(message_id, transactions, POSSIBLE_DUPLICATE)))[0]
        for message_id, transactions in (("N", [resend]), ("O", [resend, copy]))
    ]
    assert codes == ["ACSC", "ACSC replay"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a reference has one date per MsgId")
def test_resends_with_two_dates_pay_once_after_both_dates_had_one_message_id(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender, other_sender = (MessageSender(host, tmp_path) for host in (cluster, create_other_host(cluster)))
    original, copy, *resends = (sender.format_transaction(generate_uetr(), "T") for _ in range(4))
    resend, resend_copy = map(add_settlement_date, resends)
    sender.send_text(format_message("M", [original], created_at=get_current_time() - timedelta(days=30)))
    sender.send_text(format_message("N", [resend], POSSIBLE_DUPLICATE))
    other_sender.send_text(format_message("N", [copy], POSSIBLE_DUPLICATE))
    sender.send_text(format_message("O", [resend_copy, copy], POSSIBLE_DUPLICATE))
    assert sender.get_paid_minor() == 100
