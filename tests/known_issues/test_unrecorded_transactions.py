"""The ledger has no record of a transaction whose run was interrupted before it was sent."""

from datetime import timedelta

import pytest

from support.known_issues import require_setup
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.fixture
def sender(start_cluster, tmp_path):
    return MessageSender(start_cluster(replicas=1), tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a digest of the message is stored")
def test_transaction_pays_without_its_paid_sibling(sender):
    paid, unpaid = (sender.format_transaction(generate_uetr(), text=text) for text in ("First", "Second"))
    require_setup(list_codes(sender.send_text(format_message("M", [paid]))) == ["ACSC"], "it has not paid")
    assert list_codes(sender.send_text(format_message("M", [unpaid]))) == ["ACSC"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a recurring payment has the same bytes")
def test_unseen_original_does_not_pay_after_a_flagged_resend_with_another_instruction_id(sender):
    original, resend = (sender.format_transaction(generate_uetr(), "", name) for name in "IJ")
    sender.send_text(format_message("N", [resend], POSSIBLE_DUPLICATE))
    sender.send_text(format_message("M", [original], created_at=get_current_time() + timedelta(seconds=2)))
    assert sender.get_paid_minor() == 100
