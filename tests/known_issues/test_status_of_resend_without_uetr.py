"""The status of a resend whose reference is its TxId must be final, and equal on all hosts."""

from datetime import timedelta

import pytest

from support.governance import run_transfer
from support.messages import MessageSender, create_other_host, format_message, generate_uetr, list_codes
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


def read_status(cluster, reference, created_at):
    options = ("--reference", reference, "--created-at", created_at.isoformat())
    return cluster.run_json("status", "--member", "bank01", *options)["status"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the alias entry lacks the CreDtTm")
def test_paid_resend_without_uetr_is_committed_on_every_host(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender, hosts = MessageSender(cluster, tmp_path), (cluster, create_other_host(cluster))
    old_time = get_current_time() - timedelta(days=30)
    original, resend = ([sender.format_transaction(value, "T")] for value in (generate_uetr(), ""))
    sender.send_text(format_message("M", original))
    assert list_codes(sender.send_text(format_message("M", resend, created_at=old_time))) == ["ACSC replay"]
    statuses = [read_status(host, "T", old_time) for host in hosts]
    assert statuses == ["committed"] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the alias entry lacks the CreDtTm")
def test_expired_transfer_whose_reference_is_the_transaction_id_of_a_resend(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender, expired_time = MessageSender(cluster, tmp_path), get_current_time() - timedelta(days=30)
    run_transfer(cluster, "bank01", "bank03", "--reference", "T", "--created-at", expired_time.isoformat())
    statuses = []
    for uetr in (generate_uetr(), ""):
        sender.send_text(format_message("M", [sender.format_transaction(uetr, "T")]))
        statuses.append(read_status(cluster, "T", expired_time))
    assert statuses == ["expired"] * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record has the CreDtTm that got DT01")
def test_paid_resend_is_committed_on_its_host_after_an_expired_attempt(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender, time = MessageSender(cluster, tmp_path), get_current_time()
    original, resend = ([sender.format_transaction(value, "T")] for value in (generate_uetr(), ""))
    for transactions, age_days in ((original, 30), (resend, 30), (original, 0), (resend, 20)):
        created_at = time - timedelta(days=age_days)
        codes = list_codes(sender.send_text(format_message("M", transactions, created_at=created_at)))
    assert (codes, read_status(cluster, "T", created_at)) == (["ACSC replay"], "committed")
