"""The status of a resend whose reference is its TxId must be final, and equal on all hosts."""

from datetime import timedelta

import pytest

from support.messages import MessageSender, create_other_host, format_message, generate_uetr, list_codes
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


def read_status(cluster, reference, created_at):
    options = ("--reference", reference, "--created-at", created_at.isoformat())
    return cluster.run_json("status", "--member", "bank01", *options)["status"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the query misses the alias entry")
def test_expired_resend_without_uetr_stays_expired(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender, hosts = MessageSender(cluster, tmp_path), (cluster, create_other_host(cluster))
    expired_time = get_current_time() - timedelta(days=30)
    original, resend = ([sender.format_transaction(value, "T")] for value in (generate_uetr(), ""))
    sender.send_text(format_message("M", original, created_at=expired_time))
    assert list_codes(sender.send_text(format_message("M", resend, created_at=expired_time))) == ["DT01"]
    statuses = [read_status(host, "T", expired_time) for host in hosts]
    MessageSender(hosts[1], tmp_path).send_text(format_message("M", resend))
    statuses += [read_status(host, "T", expired_time) for host in hosts]
    assert statuses == ["expired"] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the query misses the alias entry")
def test_paid_resend_without_uetr_is_committed_on_every_host(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender, hosts = MessageSender(cluster, tmp_path), (cluster, create_other_host(cluster))
    old_time = get_current_time() - timedelta(days=30)
    original, resend = ([sender.format_transaction(value, "T")] for value in (generate_uetr(), ""))
    sender.send_text(format_message("M", original))
    assert list_codes(sender.send_text(format_message("M", resend, created_at=old_time))) == ["ACSC replay"]
    statuses = [read_status(host, "T", old_time) for host in hosts]
    assert statuses == ["committed"] * 2
