"""A resend must find its original after a change of the TxId or of the creditor."""

from datetime import timedelta

import pytest

from support.messages import (
    DUPLICATE,
    POSSIBLE_DUPLICATE,
    MessageSender,
    create_other_host,
    format_message,
    generate_uetr,
    list_codes,
)
from support.payments import get_current_time


@pytest.mark.parametrize("uses_other_host", [False, True], ids=["same_host", "other_host"])
@pytest.mark.parametrize(
    ("message_id", "header"),
    [("M", ""), ("N", POSSIBLE_DUPLICATE), ("N", DUPLICATE)],
    ids=["unflagged", "flagged", "duplicate"],
)
def test_resend_finds_an_original_that_was_renewed_with_another_transaction_id(
    cluster, tmp_path, message_id, header, uses_other_host
):
    sender, uetr = MessageSender(cluster, tmp_path), generate_uetr()
    expired_at = get_current_time() - timedelta(days=30)
    for transaction_id in ("FIRST", "SECOND"):
        text = format_message("M", [sender.format_transaction(uetr, transaction_id)], created_at=expired_at)
        assert list_codes(sender.send_text(text)) == ["DT01"]
    (status,) = sender.send_text(format_message("M", [sender.format_transaction(uetr, "LAST")]))
    if uses_other_host:
        sender = MessageSender(create_other_host(cluster), tmp_path)

    def send_resend(transaction_id):
        transaction = sender.format_transaction(generate_uetr(), transaction_id)
        return sender.send_text(format_message(message_id, [transaction], header))

    assert send_resend("LAST") == [status._replace(is_replay=True)]
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize(
    ("instruction_id", "end_to_end_id", "expected_code"),
    [("I", "E", "AM05"), ("I", "NOTPROVIDED", "AM05"), ("", "E", "AM05"), ("", "NOTPROVIDED", "ACSC")],
)
def test_placeholder_message_id_links_equal_identifiers_with_another_creditor(
    cluster, tmp_path, instruction_id, end_to_end_id, expected_code
):
    sender, codes = MessageSender(cluster, tmp_path), []
    for creditor in ("bank02", "bank03"):
        transaction = sender.format_transaction(
            generate_uetr(), "", instruction_id, end_to_end_id, creditor_member=creditor
        )
        codes += list_codes(sender.send_text(format_message("NONREF", [transaction])))
    assert codes == ["ACSC", expected_code]
