"""The status of a resend does not leave `expired` or `committed`."""

from datetime import timedelta
from urllib.parse import quote

import pytest

from support.gateway import Gateway
from support.governance import apply_change, run_transfer
from support.messages import MessageSender, create_other_host, format_message, generate_uetr, list_codes
from support.payments import get_current_time, wait_for_window_to_pass


def read_status(cluster, uetr, created_at=None):
    options = ("--created-at", created_at.isoformat()) if created_at else ()
    return cluster.run_json("status", "--member", "bank01", "--reference", uetr, *options)["status"]


def send_payment(sender, uetr, created_at):
    text = format_message("M", [sender.format_transaction(uetr, "RENT")], created_at=created_at)
    return sender.send_text(text)[0]


def test_expired_attempt_of_a_resend_stays_expired(cluster, tmp_path):
    sender, uetr, time = MessageSender(cluster, tmp_path), generate_uetr(), get_current_time()
    expired_time, hosts = time - timedelta(days=30), (cluster, create_other_host(cluster))
    send_payment(sender, generate_uetr(), expired_time)
    for created_at, expected_code in ((expired_time, "DT01"), (time, "ACSC")):
        assert send_payment(sender, uetr, created_at).code == expected_code
        assert [read_status(host, uetr, expired_time) for host in hosts] == ["expired"] * 2
    assert {read_status(host, uetr, created_at) for host in hosts for created_at in (time, None)} == {
        "committed"
    }


def test_resend_keeps_its_answer_after_the_transaction_id_of_its_original_is_sent_again(cluster, tmp_path):
    sender, uetr, time = MessageSender(cluster, tmp_path), generate_uetr(), get_current_time()
    replay = send_payment(sender, "", time)._replace(is_replay=True)
    assert replay.code == "ACSC" and send_payment(sender, uetr, time) == replay
    apply_change(cluster, "--duplicate-window", 10)
    wait_for_window_to_pass(cluster)
    options = ("--reference", "RENT", "--created-at", get_current_time().isoformat())
    assert "already used" in run_transfer(cluster, "bank01", "bank02", *options).stderr
    assert [read_status(cluster, uetr, created_at) for created_at in (time, None)] == ["committed"] * 2
    assert send_payment(sender, uetr, time) == replay


def test_expired_resend_without_uetr_stays_expired(cluster, tmp_path):
    sender, hosts = MessageSender(cluster, tmp_path), (cluster, create_other_host(cluster))
    time = get_current_time()
    expired_time = time - timedelta(days=30)
    send_payment(sender, generate_uetr(), expired_time)
    assert send_payment(sender, "", expired_time).code == "DT01"
    assert [read_status(host, "RENT", expired_time) for host in hosts] == ["expired"] * 2
    assert send_payment(MessageSender(hosts[1], tmp_path), "", time).code == "ACSC"
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    for created_at, expected_status in ((expired_time, "expired"), (time, "committed"), (None, "committed")):
        assert [read_status(host, "RENT", created_at) for host in hosts] == [expected_status] * 2
        query = f"?created_at={quote(created_at.isoformat())}" if created_at else ""
        assert gateway.send_request("GET", f"/v1/transfers/RENT{query}")[1]["status"] == expected_status


@pytest.mark.parametrize("has_uetr", [True, False], ids=["changed_uetr", "lost_uetr"])
def test_status_that_precedes_an_expired_resend_stays_expired(start_cluster, tmp_path, has_uetr):
    cluster = start_cluster(replicas=1)
    sender, uetr = MessageSender(cluster, tmp_path), generate_uetr() * has_uetr
    reference, expired_time = uetr or "RENT", get_current_time() - timedelta(days=30)
    original = send_payment(sender, generate_uetr(), get_current_time())
    assert read_status(cluster, reference, expired_time) == "expired"
    text = format_message("M", [sender.format_transaction(uetr, "RENT")], created_at=expired_time)
    for _ in range(2):
        result, statuses = sender.submit_path(sender.write_file(text))
        assert list_codes(statuses) == ["AM05"] and original.transaction_id in result.stdout
    assert read_status(cluster, reference, expired_time) == "expired"
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("offset_seconds", [0, 3], ids=["current", "postdated"])
def test_replay_without_uetr_stays_committed_after_the_window(start_cluster, tmp_path, offset_seconds):
    cluster = start_cluster(replicas=1)
    sender, hosts = MessageSender(cluster, tmp_path), (cluster, create_other_host(cluster))
    replay = send_payment(sender, generate_uetr(), get_current_time())._replace(is_replay=True)
    time = get_current_time() + timedelta(seconds=offset_seconds)
    assert replay.code == "ACSC" and send_payment(sender, "", time) == replay
    apply_change(cluster, "--duplicate-window", 10)
    wait_for_window_to_pass(cluster)
    assert send_payment(sender, "", time) == replay
    assert [read_status(host, "RENT", time) for host in hosts] == ["committed"] * 2
    # This can be last month's transfer with that reference.
    assert read_status(hosts[1], "RENT", time - timedelta(days=30)) == "expired"


def test_expired_transfer_whose_reference_is_the_transaction_id_of_a_resend(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender, expired_time = MessageSender(cluster, tmp_path), get_current_time() - timedelta(days=30)
    run_transfer(cluster, "bank01", "bank03", "--reference", "T", "--created-at", expired_time.isoformat())
    statuses = []
    for uetr in (generate_uetr(), ""):
        sender.send_text(format_message("M", [sender.format_transaction(uetr, "T")]))
        statuses.append(read_status(cluster, "T", expired_time))
    assert statuses == ["expired"] * 2


@pytest.mark.parametrize("has_uetr", [True, False], ids=["changed_uetr", "lost_uetr"])
@pytest.mark.parametrize("has_expired_attempts", [False, True])
def test_expired_resend_of_a_paid_original_stays_expired_on_every_host(
    start_cluster, tmp_path, has_expired_attempts, has_uetr
):
    cluster = start_cluster(replicas=1)
    sender, hosts = MessageSender(cluster, tmp_path), (cluster, create_other_host(cluster))
    uetr, resend_uetr, time = generate_uetr(), generate_uetr() * has_uetr, get_current_time()
    attempt_time, resend_time = time - timedelta(days=30), time - timedelta(days=20)
    if has_expired_attempts:
        for attempt_uetr in (uetr, resend_uetr):
            assert send_payment(sender, attempt_uetr, attempt_time).code == "DT01"
    assert send_payment(sender, uetr, time).code == "ACSC"
    for host in hosts:
        assert send_payment(MessageSender(host, tmp_path), resend_uetr, resend_time).code == "AM05"
    reference = resend_uetr or "RENT"
    for host in hosts:
        assert {read_status(host, reference, value) for value in (attempt_time, resend_time)} == {"expired"}
        # The status `expired` requires --created-at.
        options = ("--member", "bank01", "--reference", reference, "--date", resend_time.date())
        assert host.run_json("status", *options)["status"] == "unknown"
    assert sender.get_paid_minor() == 100


def test_resend_with_an_old_time_stays_refused_after_its_transaction_id_is_sent_again(cluster, tmp_path):
    sender, old_time = MessageSender(cluster, tmp_path), get_current_time() - timedelta(days=30)
    sender.send_text(format_message("M", [sender.format_transaction("", "RENT")]))
    resend = format_message("M", [sender.format_transaction(generate_uetr(), "RENT")], created_at=old_time)
    assert list_codes(sender.send_text(resend)) == ["AM05"]
    apply_change(cluster, "--duplicate-window", 10)
    wait_for_window_to_pass(cluster)
    options = ("--reference", "RENT", "--created-at", get_current_time().isoformat())
    assert "already used" in run_transfer(cluster, "bank01", "bank02", *options).stderr
    assert list_codes(sender.send_text(resend)) == ["AM05"]
