"""A flagged resend pays nothing twice after another attempt that was rejected or never executed."""

from datetime import timedelta

import pytest

from support.governance import apply_change
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time


@pytest.fixture
def sender(start_cluster, tmp_path):
    return MessageSender(start_cluster(replicas=1), tmp_path)


def send_transaction(sender, message_id, transaction, header="", created_at=None):
    message = format_message(message_id, [transaction], header, created_at=created_at)
    return list_codes(sender.send_text(message))


def create_transactions(sender, count, *identifiers):
    """They differ only in the UETR."""
    return [sender.format_transaction(generate_uetr(), *identifiers) for _ in range(count)]


def send_expired_attempt(sender, message_id, transaction):
    created_at = get_current_time() - timedelta(days=30)
    assert send_transaction(sender, message_id, transaction, created_at=created_at) == ["DT01"]


def record_rejection(sender, message_id, transaction):
    apply_change(sender.cluster, "--debit-cap", "bank01:EUR=0.50")
    assert send_transaction(sender, message_id, transaction) == ["AM04"]
    apply_change(sender.cluster, "--debit-cap", "bank01:EUR=100.00")


def settle_transaction(sender, message_id, transaction):
    assert send_transaction(sender, message_id, transaction) == ["ACSC"]


def test_original_that_precedes_an_unsent_attempt_is_found(sender):
    original, attempt = create_transactions(sender, 2, "T")
    attempt = attempt.replace("Invoice", "Corrected invoice")  # An equal one would get AM05 at once.
    send_transaction(sender, "M", original)
    send_expired_attempt(sender, "N", attempt)
    send_transaction(sender, "N", attempt, POSSIBLE_DUPLICATE)
    assert sender.get_paid_minor() == 100


def test_original_without_the_transaction_id_is_found_after_an_unsent_attempt(sender):
    attempt = sender.format_transaction(generate_uetr(), "T", "I-1")
    send_expired_attempt(sender, "N", attempt)
    settle_transaction(sender, "M", sender.format_transaction(generate_uetr(), "", "I-1"))
    send_transaction(sender, "N", attempt, POSSIBLE_DUPLICATE)
    assert sender.get_paid_minor() == 100


def test_replayed_original_is_found_after_an_unsent_attempt(sender):
    original, attempt = create_transactions(sender, 2, "", "I-1")
    send_expired_attempt(sender, "N", attempt)
    settle_transaction(sender, "M", original)
    send_transaction(sender, "M", original)
    send_transaction(sender, "N", attempt, POSSIBLE_DUPLICATE)
    assert sender.get_paid_minor() == 100


def test_flagged_resend_keeps_the_record_of_another_message(sender):
    rejected, settled, resend = create_transactions(sender, 3, "T")
    record_rejection(sender, "M", rejected)
    send_transaction(sender, "N", settled)
    send_transaction(sender, "N", settled, POSSIBLE_DUPLICATE)
    send_transaction(sender, "P", rejected, POSSIBLE_DUPLICATE)
    send_transaction(sender, "M", resend)
    assert sender.get_paid_minor() == 100


def test_resend_of_a_rejected_payment_stays_rejected(sender):
    rejected, resend, settled, flagged = create_transactions(sender, 4, "T")
    record_rejection(sender, "M", rejected)
    send_transaction(sender, "M", resend)
    send_transaction(sender, "N", settled)
    send_transaction(sender, "M", flagged, POSSIBLE_DUPLICATE)
    assert send_transaction(sender, "M", resend) == ["AM04 replay"]


def test_expired_recurring_payment_with_its_own_instruction_id_settles(sender):
    january, february = (sender.format_transaction(generate_uetr(), "", item) for item in ("JAN", "FEB"))
    send_transaction(sender, "M", january)
    send_expired_attempt(sender, "N", february)
    assert send_transaction(sender, "N", february) == ["ACSC"]
    assert sender.get_paid_minor() == 200
