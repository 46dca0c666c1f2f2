"""An alias entry names its original by a reference, which another payment can reuse unless it is a UUID."""

from datetime import timedelta

import pytest

from support.governance import apply_change, run_transfer
from support.messages import MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time, wait_for_window_to_pass

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the alias entry lacks the original's time")
def test_resend_of_anold_time_stays_a_replay_after_its_transaction_id_is_reused(cluster, tmp_path):
    sender, old_time = MessageSender(cluster, tmp_path), get_current_time() - timedelta(days=30)
    sender.send_text(format_message("M", [sender.format_transaction("", "RENT")]))
    resend = format_message("M", [sender.format_transaction(generate_uetr(), "RENT")], created_at=old_time)
    sender.send_text(resend)
    apply_change(cluster, "--duplicate-window", 10)
    wait_for_window_to_pass(cluster)
    options = ("--reference", "RENT", "--created-at", get_current_time().isoformat())
    run_transfer(cluster, "bank01", "bank02", *options, check=True)
    assert list_codes(sender.send_text(resend)) == ["ACSC replay"]
