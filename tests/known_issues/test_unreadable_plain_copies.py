"""Execution cannot read the TxId of a plain payment whose payload has several transactions."""

import pytest

from lemark import Transfer
from support.known_issues import require_setup
from support.messages import MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no key relates the copy to its original")
def test_plain_copy_with_several_transactions_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender, uetr = MessageSender(cluster, tmp_path), generate_uetr()
    original = format_message("M", [sender.format_transaction(generate_uetr(), "T")])
    codes = list_codes(sender.send_text(original))
    require_setup(codes == ["ACSC"], codes)
    other_transaction = sender.format_transaction(generate_uetr(), "U", amount="2")
    payload = format_message("M", [sender.format_transaction(uetr, "T"), other_transaction]).encode()
    copy = Transfer(uetr, "bank01", "bank02", 100, "EUR", get_current_time(), payload)
    answer = cluster.connect_client("bank01").submit_transfer(copy)
    require_setup(answer.is_settled or answer.receipt.transfer.outcome.reason_code == "AM05", answer)
    assert not answer.is_settled
