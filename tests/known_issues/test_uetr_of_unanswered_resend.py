"""A resend without a final outcome has no alias entry, so other hosts take its UETR for a new payment."""

from datetime import timedelta

import pytest

from support.governance import run_transfer
from support.messages import MessageSender, create_other_host, format_message, generate_uetr
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger has no entry for that UETR")
def test_uetr_of_an_expired_resend_and_its_original_pay_once(cluster, tmp_path):
    sender, uetrs = MessageSender(cluster, tmp_path), [generate_uetr(), generate_uetr()]
    transactions = [sender.format_transaction(uetr, "T") for uetr in uetrs]
    expired_time = get_current_time() - timedelta(days=30)
    for transaction in transactions:
        sender.send_text(format_message("M", [transaction], created_at=expired_time))
    run_transfer(create_other_host(cluster), "bank01", "bank02", "--reference", uetrs[1])
    sender.send_text(format_message("M", transactions[:1]))
    assert sender.get_paid_minor() == 100
