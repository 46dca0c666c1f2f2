"""The status `expired` of a reference and its created_at must be final."""

from datetime import timedelta

import pytest

from support.governance import run_transfer
from support.known_issues import require_setup
from support.messages import MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the original becomes a replay of its resend")
@pytest.mark.parametrize("has_uetr", [True, False], ids=["changed_uetr", "gained_uetr"])
def test_repeated_original_stays_expired_after_its_resend_settles(start_cluster, tmp_path, has_uetr):
    cluster = start_cluster(replicas=1)
    sender, created_at = MessageSender(cluster, tmp_path), get_current_time() - timedelta(days=30)
    uetr = generate_uetr() if has_uetr else ""

    def read_status():
        options = ("--reference", uetr or "T", "--created-at", created_at.isoformat())
        return cluster.run_json("status", "--member", "bank01", *options)["status"]

    run_transfer(cluster, "bank01", "bank03", check=True)
    original = format_message("M", [sender.format_transaction(uetr, "T")], created_at=created_at)
    resend = format_message("M", [sender.format_transaction(generate_uetr(), "T")])
    results = [*list_codes(sender.send_text(original)), read_status(), *list_codes(sender.send_text(resend))]
    sender.send_text(original)
    require_setup(results == ["DT01", "expired", "ACSC"] and sender.get_paid_minor() == 100, results)
    assert read_status() == "expired"
