"""Markers are found by MsgId, and payments without one only among the ledger's recent entries."""

import pytest

from lemark import Transfer
from support.governance import run_transfer
from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    create_other_host,
    format_message,
    generate_uetr,
)
from support.payments import CSV_HEADER, get_current_time
from support.recovery import back_up_replica, recover_ledger

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger has no entry for a resend's UETR")
def test_uetr_of_a_resend_does_not_pay_as_a_transfer_from_another_host(cluster, tmp_path):
    sender, resend_uetr = MessageSender(cluster, tmp_path), generate_uetr()
    for uetr in (generate_uetr(), resend_uetr):
        sender.send_text(format_message("M", [sender.format_transaction(uetr, "T")]))
    run_transfer(create_other_host(cluster), "bank01", "bank02", "--reference", resend_uetr)
    assert sender.get_paid_minor() == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search ends after 500,000 entries")
def test_resend_of_an_old_original_without_a_marker_pays_once(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender, uetr = MessageSender(cluster, tmp_path), generate_uetr()
    payload = format_message("M", [sender.format_transaction(uetr, "T")]).encode()
    original = Transfer(uetr, "bank01", "bank02", 100, "EUR", get_current_time(), payload)
    cluster.connect_client("bank01").submit_transfer(original)
    suffix = f",{get_current_time().isoformat()},bank03,bank04,0.01,EUR\n"
    path = sender.write_file(CSV_HEADER + "".join(f"{index}{suffix}" for index in range(500_001)))
    cluster.run_command("submit", path, "--member", "bank03", timeout=600)
    sender.send_text(format_message("M", [sender.format_transaction(generate_uetr(), "T")]))
    assert sender.get_paid_minor() == 100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the other host never saw the revoked marker")
def test_revoked_payment_that_another_host_has_resent_pays_once(cluster, tmp_path):
    kept = cluster.connect_client("bank03").submit_transfer(Transfer("kept", "bank03", "bank04", 1, "EUR"))
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept.receipt.index)
    sender = MessageSender(cluster, tmp_path)
    original = format_message("M", [sender.format_transaction(generate_uetr(), "T")])
    sender.send_text(original)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    resend = format_message("N", [sender.format_transaction(generate_uetr(), "T")], POSSIBLE_DUPLICATE)
    MessageSender(create_other_host(cluster), tmp_path).send_text(resend)
    sender.send_text(original)
    assert sender.get_paid_minor() == 100
