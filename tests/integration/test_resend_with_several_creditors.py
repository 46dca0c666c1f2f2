"""Of two transactions that differ only in InstdAgt, a resend is paired with the one of its creditor."""

from datetime import timedelta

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
def test_resend_takes_the_reference_of_its_creditor(
    cluster, tmp_path, original_identifiers, resend_identifiers
):
    sender = MessageSender(cluster, tmp_path)
    originals = format_payments(sender, *original_identifiers)
    expired_text = format_message("M", originals, created_at=get_current_time() - timedelta(days=30))
    assert list_codes(sender.send_text(expired_text)) == ["DT01", "DT01"]
    resend = format_payments(sender, *resend_identifiers)[1]
    assert list_codes(sender.send_text(format_message("M", [resend]))) == ["ACSC"]
    assert list_codes(sender.send_text(format_message("M", originals))) == ["ACSC", "ACSC replay"]
    assert [sender.get_paid_minor(creditor) for creditor in CREDITORS] == [100, 100]


@pytest.mark.parametrize("step", [1, -1], ids=["same_order", "reverse_order"])
def test_flagged_resends_get_the_statuses_of_their_creditors(cluster, tmp_path, step):
    sender = MessageSender(cluster, tmp_path)
    statuses = sender.send_text(format_message("M", format_payments(sender)))
    replays = sender.send_text(format_message("N", format_payments(sender)[::step], POSSIBLE_DUPLICATE))
    assert replays[::step] == [status._replace(is_replay=True) for status in statuses]


def test_original_is_a_replay_of_the_earlier_resend_with_its_creditor(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    sender.send_text(format_message("N", format_payments(sender, "T")[1:], POSSIBLE_DUPLICATE))
    codes = list_codes(sender.send_text(format_message("M", format_payments(sender, "T"))))
    assert codes == ["ACSC", "ACSC replay"]
    assert [sender.get_paid_minor(creditor) for creditor in CREDITORS] == [100, 100]
