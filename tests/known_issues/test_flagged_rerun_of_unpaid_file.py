"""The flagged rerun of an unpaid file must pay each of its distinct messages."""

from datetime import timedelta

import pytest

from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pending payment counts as settled")
def test_flagged_rerun_of_an_unpaid_file_pays_each_message(start_cluster, tmp_path):
    sender = MessageSender(start_cluster(replicas=1), tmp_path)
    messages = {
        f"M{index}": [
            sender.format_transaction(generate_uetr(), "", "1", "NOTPROVIDED", text=f"Invoice {index}")
        ]
        for index in range(3)
    }
    expired_time = get_current_time() - timedelta(days=30)
    for flag, created_at in (("", expired_time), (POSSIBLE_DUPLICATE, None)):
        text = "".join(format_message(*message, flag, created_at=created_at) for message in messages.items())
        codes = list_codes(sender.send_text(text))
    assert codes == ["ACSC"] * 3
