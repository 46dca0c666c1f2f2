"""After a disaster recovery with a lost range, a payment that needs a search needs a confirmation too."""

import time

import pytest

from support.known_issues import require_setup
from support.lost_segment import NAMES, recover_without_segment
from support.messages import MessageSender, format_message, generate_uetr, list_codes

pytestmark = pytest.mark.own_assertion

WINDOW_SECONDS = 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key of an undated TxId is permanent")
def test_undated_recurring_payment_pays_before_the_reconciliation(start_cluster, archives, tmp_path):
    def send_payment(cluster, message_id):
        sender = MessageSender(cluster, tmp_path)
        transaction = sender.format_transaction(generate_uetr(), "RENT")
        return list_codes(sender.send_text(format_message(message_id, [transaction])))

    def start_with_payment(*options, **keywords):
        cluster = start_cluster("--duplicate-window", WINDOW_SECONDS, *options, **keywords)
        codes = send_payment(cluster, "M1")
        require_setup(codes == ["ACSC"], codes)
        return cluster

    cluster = recover_without_segment(start_with_payment, archives, keeps_catalog=True)
    cluster.wait_until_healthy(*NAMES)
    time.sleep(WINDOW_SECONDS + 1)
    assert send_payment(cluster, "M2") == ["ACSC"]
