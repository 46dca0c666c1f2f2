"""A flagged resend that precedes its original."""

from datetime import timedelta

import pytest

from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the payment has two unused references")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is refused before the resend's answer")
def test_original_pays_after_its_changed_and_expired_resend_in_one_file(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    transactions = [sender.format_transaction(generate_uetr(), "T", text="Repaired invoice")]
    expired_time = get_current_time() - timedelta(days=30)
    resend = format_message("N", transactions, POSSIBLE_DUPLICATE, created_at=expired_time)
    sender.send_text(resend + format_message("M", [sender.format_transaction(generate_uetr(), "T")]))
    assert sender.get_paid_minor() == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no rule looks at a later message of the file")
def test_resend_before_its_overtaken_original_in_one_file_pays_once(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    original, resend = ([sender.format_transaction(generate_uetr(), "T")] for _ in range(2))
    sender.send_text(format_message("N", original, POSSIBLE_DUPLICATE))
    sender.send_text(format_message("M", resend) + format_message("M", original))
    assert sender.get_paid_minor() == 100
