"""A flagged rerun cannot tell a later message with its identifiers from a resend that has paid it."""

from datetime import timedelta

import pytest

from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time


@pytest.mark.parametrize(
    "header, identifiers, text",
    [
        ("", ("", "", "E2E"), "Invoice"),
        (POSSIBLE_DUPLICATE, ("", "1", "NOTPROVIDED"), "Rent"),
    ],
    ids=["equal_values", "equal_instruction_id"],
)
def test_flagged_rerun_of_a_payment_that_a_later_message_can_have_made_pays_only_as_a_new_one(
    cluster, tmp_path, header, identifiers, text
):
    sender = MessageSender(cluster, tmp_path)
    payment = sender.format_transaction(generate_uetr(), *identifiers, text=text)
    created_at = get_current_time() - timedelta(days=30)
    sender.send_text(format_message("M", [payment], header, created_at=created_at))
    sender.send_text(format_message("N", [sender.format_transaction(generate_uetr(), *identifiers)]))
    assert list_codes(sender.send_text(format_message("M", [payment], POSSIBLE_DUPLICATE))) == ["AM05"]
    assert sender.get_paid_minor() == 100
    uetr = generate_uetr()
    message = format_message("O", [sender.format_transaction(uetr, *identifiers, text=text)])
    if header:
        # It can be the original of the flagged attempt, which had none.
        assert list_codes(sender.send_text(message)) == ["AM05"]
    assert list_codes(sender.send_text(message, confirmed_references=[uetr] * bool(header))) == ["ACSC"]
    assert sender.get_paid_minor() == 200


def test_flagged_file_with_an_unpaid_message_and_its_reissue_pays_once(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    messages = [
        (message_id, [sender.format_transaction(generate_uetr(), "", "1", "NOTPROVIDED", text=text)])
        for message_id, text in (("M", "Invoice"), ("N", "Repaired invoice"))
    ]
    expired_time = get_current_time() - timedelta(days=30)
    for message in messages:
        assert list_codes(sender.send_text(format_message(*message, created_at=expired_time))) == ["DT01"]
    sender.send_text("".join(format_message(*message, POSSIBLE_DUPLICATE) for message in messages))
    assert sender.get_paid_minor() == 100
