"""Only the sender's state directory links a MsgId to the reference of its payment."""

import shutil

import pytest

from support.messages import MessageSender, format_message, generate_uetr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger has no record of a MsgId")
def test_unflagged_resend_under_another_uetr_pays_once_without_the_state_directory(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    for _ in range(2):
        shutil.rmtree(cluster.directory / "client-state", ignore_errors=True)
        sender.send_text(format_message("M", [sender.format_transaction(generate_uetr(), "T")]))
    assert sender.get_paid_minor() == 100
