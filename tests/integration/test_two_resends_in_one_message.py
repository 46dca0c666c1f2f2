"""Two resends of one payment must get consistent answers, in one message as in separate messages."""

import json
from datetime import timedelta

from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    format_message,
    generate_uetr,
    list_codes,
)
from support.payments import get_current_time


def add_settlement_date(transaction):
    return transaction.replace("<ChrgsInf>", "<IntrBkSttlmDt>2020-01-02</IntrBkSttlmDt><ChrgsInf>")


def test_two_equal_resends_in_one_message_pay_once(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    original, *resends = (sender.format_transaction(generate_uetr(), "T", "I") for _ in range(3))
    sender.send_text(format_message("M", [original]))
    sender.send_text(format_message("N", resends, POSSIBLE_DUPLICATE))
    assert sender.get_paid_minor() == 100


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


def test_refused_resend_has_a_status_after_a_later_replay(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    uetrs = [generate_uetr() for _ in range(3)]
    original, *resends = (sender.format_transaction(uetr, "T") for uetr in uetrs)
    refused, settled = map(add_settlement_date, resends)
    sender.send_text(format_message("M", [original], created_at=get_current_time() - timedelta(days=30)))
    codes = [
        list_codes(sender.send_text(format_message("M", [resend], header)))[0]
        for resend, header in ((refused, ""), (settled, POSSIBLE_DUPLICATE), (refused, ""))
    ]
    result = sender.cluster.run_command(
        "status", "--member", "bank01", "--reference", uetrs[1], "--json", check=False
    )
    assert (codes[-1] == "ACSC replay") == (json.loads(result.stdout)["outcome"] == "settled")
