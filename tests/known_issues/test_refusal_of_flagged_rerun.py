"""The rerun of a flagged file gets AM05 for a transaction that a paused first run can still settle."""

from datetime import timedelta

import pytest

from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a doubtful match replaces a bound reference")
def test_flagged_rerun_is_not_refused_for_a_later_payment_to_the_same_creditor(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    payment = sender.format_transaction(generate_uetr(), "", "1", "NOTPROVIDED", text="Rent")
    # The expired message leaves the same records as a run that is paused between binding and sending.
    created_at = get_current_time() - timedelta(days=30)
    sender.send_text(format_message("M", [payment], POSSIBLE_DUPLICATE, created_at=created_at))
    unrelated = sender.format_transaction(generate_uetr(), "", "1", "NOTPROVIDED")
    sender.send_text(format_message("N", [unrelated]))
    assert list_codes(sender.send_text(format_message("M", [payment], POSSIBLE_DUPLICATE))) != ["AM05"]
