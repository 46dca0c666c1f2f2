"""Open payments that outlast the duplicate window, their opening event or their member's admission."""

import json

import pytest

from lemark import PayloadLostError
from support.gateway import Gateway
from support.governance import apply_change
from support.lost_openings import recover_without_opening_events
from support.lost_segment import reconcile_member
from support.messages import MessageSender, format_message, generate_uetr
from support.payments import CSV_HEADER, create_transfers, get_current_time, wait_for_window_to_pass
from support.programs import wait_until
from support.queued_payments import QUEUED_AMOUNT, get_balance_minor, queue_payment
from support.recovery import back_up_replica, recover_ledger


def test_redated_row_does_not_pay_beside_its_open_original(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 3)
    queue_payment(cluster, "blocker", "--priority", "high", creditor="bank03")

    def submit_row(name, *options):
        path = tmp_path / name
        path.write_text(f"{CSV_HEADER}INV-1,{get_current_time().isoformat()},bank01,bank02,25.00,EUR\n")
        return cluster.run_command("submit", path, "--member", "bank01", *options, check=False)

    assert submit_row("first.csv", "--mode", "queue").returncode == 4
    wait_for_window_to_pass(cluster)
    result = submit_row("second.csv")
    assert (result.returncode, "AM05" in result.stdout) == (3, True), result
    cluster.run_command("payment", "cancel", "--member", "bank01", "--reference", "INV-1")
    assert get_balance_minor(cluster, "bank02") == 0


def test_reference_of_a_resend_names_the_open_original(cluster, tmp_path):
    sender, uetrs = MessageSender(cluster, tmp_path), [generate_uetr(), generate_uetr()]
    created_at = get_current_time()
    for uetr in uetrs:
        transaction = sender.format_transaction(uetr, "T1", amount=QUEUED_AMOUNT)
        path = sender.write_file(format_message("M", [transaction], created_at=created_at))
        sender.submit_path(path, "--mode", "queue")
    target = ("--member", "bank01", "--reference", uetrs[1])
    cluster.run_command("payment", "amend", *target, "--priority", "high")
    cluster.run_command("payment", "cancel", *target)
    assert cluster.connect_client("bank01").get_status(uetrs[0]).is_cancelled


def test_suspension_rejects_paused_payments(cluster, tmp_path):
    queue_payment(cluster, "a")
    index = cluster.connect_client("bank01").get_status("a").receipt.index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", index)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    apply_change(cluster, "--suspend-member", "bank01")
    target = ("--member", "bank01", "--reference", "a")
    wait_until(lambda: "AC06" in cluster.run_command("status", *target, check=False).stdout, "the rejection")


def list_payloads(entries):
    return [(entry["reference"], entry.get("payload_lost"), entry.get("payload_base64")) for entry in entries]


def check_feeds_mark_lost_payloads(cluster, cursor, token_path):
    """The feed of bank03 after `cursor` has the cancelled payments "command" and "library"."""
    payer, client = cluster.connect_client("bank04"), cluster.connect_client("bank03")
    payer.submit_transfers(create_transfers("later", 1, "bank04", "bank03", payload=b"x"))
    options = ("--member", "bank03", "--cursor", cursor, "--no-follow", "--json", "--payloads")
    entries = list(map(json.loads, cluster.run_command("watch", *options).stdout.splitlines()))
    expected = [("command", True, None), ("library", True, None), ("later0", None, "eA==")]
    assert list_payloads(entries) == expected
    gateway, payments, page = Gateway(cluster, "bank03", token_path), [], {"next_cursor": cursor}
    for _ in range(2):  # A page ends with its segment.
        path = f"/v1/outgoing-payments?payloads=true&cursor={page['next_cursor']}"
        page = gateway.send_request("GET", path)[1]
        payments += page["payments"]
    assert list_payloads(payments) == expected[:2]
    receipts = client.watch_transfers(cursor, include_payloads=True)
    for _ in range(2):
        with pytest.raises(PayloadLostError):
            client.get_payload(next(receipts))
    assert client.get_payload(next(receipts)) == b"x"


def test_payment_whose_opening_event_is_lost_can_be_changed(start_cluster, archives, tmp_path):
    (tmp_path / "payload").write_text("invoice")
    payload_options = ("--payload-file", tmp_path / "payload")
    cluster = recover_without_opening_events(start_cluster, archives, ["command", "library"], payload_options)
    target = ("--member", "bank03", "--reference", "command", "--timeout", 3)
    assert cluster.run_command("status", *target, check=False).returncode == 1

    cluster.run_command("payment", "amend", *target, "--priority", "high")
    reconcile_member(cluster, "bank03", ["command", "library"])
    client = cluster.connect_client("bank03", timeout=3)
    cursor = client.read_transfers(None).next_cursor
    assert "APPLIED: cancel_payment" in cluster.run_command("payment", "cancel", *target).stdout
    assert client.cancel_payment("library").is_cancelled
    assert client.list_open_payments().payments == []
    check_feeds_mark_lost_payloads(cluster, cursor, tmp_path / "token")


def test_gateway_changes_a_payment_whose_opening_event_is_lost(start_cluster, archives, tmp_path):
    cluster = recover_without_opening_events(start_cluster, archives, ["a", "b"])
    gateway = Gateway(cluster, "bank03", tmp_path / "token")
    assert gateway.send_request("POST", "/v1/open-payments/amend?reference=b&priority=high")[0] == 200
    status, entry = gateway.send_request("POST", "/v1/open-payments/cancel?reference=a")
    assert (status, entry["operation"]) == (200, "cancel_payment")

    def list_priorities():
        payments = gateway.send_request("GET", "/v1/open-payments")[1]["payments"]
        return [(payment["reference"], payment["priority"]) for payment in payments]

    wait_until(lambda: list_priorities() == [("b", "high")], "the cancelled payment has ended")
    # The final leaf is intact, so it answers a repeated request.
    for request in (("POST", "/v1/open-payments/cancel?reference=a"), ("GET", "/v1/transfers/a")):
        status, entry = gateway.send_request(*request)
        assert (status, entry.get("reason_code")) == (200, "DS02"), entry
    assert cluster.connect_client("bank03").get_status("a").is_cancelled
