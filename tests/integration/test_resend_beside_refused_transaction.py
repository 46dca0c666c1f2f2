"""A transaction that got AM05 must not hide its possible original from that original's resend."""

import pytest

from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes


@pytest.mark.parametrize("variant", ["unflagged", "flagged", "flagged_with_transaction_id"])
def test_resend_beside_a_refused_transaction_pays_once(start_cluster, tmp_path, variant):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    header, message_ids = ("", "MMM") if variant == "unflagged" else (POSSIBLE_DUPLICATE, "MNO")

    def format_payment(name):
        if variant == "flagged_with_transaction_id":
            return sender.format_transaction(generate_uetr(), name, instruction_id="1")
        return sender.format_transaction(generate_uetr(), instruction_id=name)

    original, resend, other = map(format_payment, "AAB")
    (first_status,) = sender.send_text(format_message(message_ids[0], [original]))
    assert list_codes(sender.send_text(format_message(message_ids[1], [other], header))) == ["AM05"]
    statuses = sender.send_text(format_message(message_ids[2], [resend, other], header))
    assert statuses[0] == first_status._replace(is_replay=True)
    assert statuses[1].code == "AM05" and sender.get_paid_minor() == 100
