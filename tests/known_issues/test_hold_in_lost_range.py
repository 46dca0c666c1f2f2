"""A payment's holds name the attempts that it may repeat, so it cannot be decided without them."""

from datetime import timedelta

import pytest

from support.history import submit_history
from support.lost_segment import NAMES, recover_without_segment
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr
from support.payments import get_current_time


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one unreadable hold fails the whole message")
def test_new_payment_settles_beside_one_whose_hold_is_lost(start_cluster, archives, tmp_path):
    held_transactions = []

    def start_with_hold(*options, **keys):
        cluster = start_cluster(*options, **keys)
        submit_history(cluster.connect_client("bank01"), "first", batch_count=2)
        sender = MessageSender(cluster, tmp_path)
        held_transactions.append(sender.format_transaction(generate_uetr(), "held"))
        created_at = get_current_time() - timedelta(days=30)
        sender.send_text(format_message("expired", held_transactions, created_at=created_at))
        return cluster

    cluster = recover_without_segment(start_with_hold, archives, keeps_catalog=False)
    cluster.wait_until_healthy(*NAMES)
    sender = MessageSender(cluster, tmp_path)
    initial_minor = sender.get_paid_minor()
    transactions = [sender.format_transaction(generate_uetr(), "new", text="Other"), *held_transactions]
    path = sender.write_file(format_message("mixed", transactions, POSSIBLE_DUPLICATE))
    result, _ = sender.submit_path(path, "--timeout", 3)
    assert sender.get_paid_minor() > initial_minor, result.stderr
