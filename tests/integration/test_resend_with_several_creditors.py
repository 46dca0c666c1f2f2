"""Two transactions that differ only in InstdAgt are ambiguous, so neither gets the status of the other."""

from datetime import timedelta
from xml.etree import ElementTree

import pytest

from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time

CREDITORS = ("bank02", "bank03")


def format_payments(sender, transaction_id="", instruction_id=""):
    """Returns one transaction with a new UETR for each of CREDITORS."""
    return [
        sender.format_transaction(generate_uetr(), transaction_id, instruction_id).replace(
            "<DbtrAgt>",
            f"<InstdAgt><FinInstnId><BICFI>{sender.bics[creditor]}</BICFI></FinInstnId></InstdAgt><DbtrAgt>",
        )
        for creditor in CREDITORS
    ]


@pytest.mark.parametrize(
    ("original_identifiers", "resend_identifiers"),
    [(("", ""), ("", "")), (("T", ""), ("", "")), (("", ""), ("T", "")), (("T", "I"), ("T", "J"))],
    ids=["equal", "lost_transaction_id", "gained_transaction_id", "new_instruction_id"],
)
def test_originals_after_one_resend_pay_no_creditor_twice(
    cluster, tmp_path, original_identifiers, resend_identifiers
):
    sender = MessageSender(cluster, tmp_path)
    originals = format_payments(sender, *original_identifiers)
    expired_text = format_message("M", originals, created_at=get_current_time() - timedelta(days=30))
    assert list_codes(sender.send_text(expired_text)) == ["DT01", "DT01"]
    resend = format_payments(sender, *resend_identifiers)[1]
    assert list_codes(sender.send_text(format_message("M", [resend]))) == ["ACSC"]
    assert list_codes(sender.send_text(format_message("M", originals))) == ["AM05"] * 2
    assert [sender.get_paid_minor(creditor) for creditor in CREDITORS] == [0, 100]


@pytest.mark.parametrize("step", [1, -1], ids=["same_order", "reverse_order"])
def test_flagged_resends_are_refused(cluster, tmp_path, step):
    sender = MessageSender(cluster, tmp_path)
    assert list_codes(sender.send_text(format_message("M", format_payments(sender)))) == ["ACSC"] * 2
    resends = sender.send_text(format_message("N", format_payments(sender)[::step], POSSIBLE_DUPLICATE))
    assert list_codes(resends) == ["AM05"] * 2


def test_original_with_another_creditor_than_its_earlier_resend_pays_once_it_is_confirmed(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    sender.send_text(format_message("N", format_payments(sender, "T")[1:], POSSIBLE_DUPLICATE))
    originals = format_payments(sender, "T")
    text, uetr = format_message("M", originals), ElementTree.fromstring(originals[0]).findtext("PmtId/UETR")
    assert list_codes(sender.send_text(text)) == ["AM05", "AM05"]
    assert list_codes(sender.send_text(text, confirmed_references=[uetr])) == ["ACSC", "AM05"]
    assert [sender.get_paid_minor(creditor) for creditor in CREDITORS] == [100, 100]
