"""A payload is compared under the configuration of its certificate, instead of that of its entry."""

import pytest

from support.governance import apply_change
from support.messages import MessageSender, format_message, generate_uetr


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see journal/payload-check.md")
def test_later_bic_change_keeps_the_verdict(cluster, tmp_path):
    sender, uetr = MessageSender(cluster, tmp_path), generate_uetr()
    sender.send_text(format_message("M", [sender.format_transaction(uetr)]))
    apply_change(cluster, "--bic=bank02=", f"--bic=bank03={sender.bics['bank02']}")
    options = ("--account", "bank02", "--currency", "EUR", "--output", tmp_path / "statement")
    result = cluster.run_command("statement", "export", *options, "--camt053", tmp_path / "camt.xml")
    assert "contradicts" not in result.stderr
