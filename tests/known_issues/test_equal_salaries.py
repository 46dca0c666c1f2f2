"""Two salaries of one message share their EndToEndId, and have no InstrId."""

import pytest

from lemark import Transfer
from support.known_issues import require_setup
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key of resends omits the TxId")
def test_plain_salary_pays_after_a_flagged_one(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender, uetr = MessageSender(cluster, tmp_path), generate_uetr()
    flagged = format_message("M", [sender.format_transaction(generate_uetr(), "FIRST")], POSSIBLE_DUPLICATE)
    codes = list_codes(sender.send_text(flagged))
    require_setup(codes == ["ACSC"], codes)
    payload = format_message("M", [sender.format_transaction(uetr, "SECOND")]).encode()
    salary = Transfer(uetr, "bank01", "bank02", 100, "EUR", get_current_time(), payload)
    answer = cluster.connect_client("bank01").submit_transfer(salary)
    require_setup(answer.is_settled or answer.receipt.transfer.outcome.reason_code == "AM05", answer)
    assert answer.is_settled
