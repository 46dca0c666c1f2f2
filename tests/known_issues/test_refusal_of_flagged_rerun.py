"""The flagged rerun of an interrupted file gets AM05 if another settled payment has its identifiers."""

from datetime import timedelta

import pytest

from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other payment can be its original")
@pytest.mark.parametrize(
    "header, identifiers, text",
    [("", ("", "", "E2E"), "Invoice"), (POSSIBLE_DUPLICATE, ("", "1", "NOTPROVIDED"), "Rent")],
    ids=["equal_values", "equal_instruction_id"],
)
def test_flagged_rerun_is_not_refused_for_a_later_payment(cluster, tmp_path, header, identifiers, text):
    sender = MessageSender(cluster, tmp_path)
    payment = sender.format_transaction(generate_uetr(), *identifiers, text=text)
    # The expired message leaves the same records as a run that is killed between binding and sending.
    created_at = get_current_time() - timedelta(days=30)
    sender.send_text(format_message("M", [payment], header, created_at=created_at))
    sender.send_text(format_message("N", [sender.format_transaction(generate_uetr(), *identifiers)]))
    assert list_codes(sender.send_text(format_message("M", [payment], POSSIBLE_DUPLICATE))) == ["ACSC"]
