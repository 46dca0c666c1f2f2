"""A payment that a disaster recovery has revoked settles once more, through any of its resends."""

import signal
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from support.gateway import Gateway
from support.governance import run_transfer
from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    create_other_host,
    format_message,
    generate_uetr,
    list_codes,
    post_message,
    read_entries,
)
from support.payments import get_current_time
from support.programs import wait_until
from support.recovery import back_up_replica, recover_ledger


@pytest.fixture
def sender(cluster, tmp_path):
    return MessageSender(cluster, tmp_path)


@pytest.fixture
def other_sender(cluster, tmp_path):
    return MessageSender(create_other_host(cluster), tmp_path)


def send_payment(sender, message_id, uetr=None, header="", transaction_id="T"):
    transaction = sender.format_transaction(uetr or generate_uetr(), transaction_id)
    return list_codes(sender.send_text(format_message(message_id, [transaction], header)))[0]


def create_backup(sender):
    run_transfer(sender.cluster, "bank01", "bank03", check=True)
    index = read_entries(sender.cluster.connect_client("bank01"))[-1].index
    return back_up_replica(sender.cluster, "r0", sender.directory / "backup", index)


def recover_from_backup(cluster, backup):
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])


def test_flagged_resend_of_a_revoked_payment_stops_its_original(sender, other_sender, cluster):
    backup, uetr = create_backup(sender), generate_uetr()
    send_payment(sender, "M", uetr)
    recover_from_backup(cluster, backup)
    assert send_payment(sender, "N", header=POSSIBLE_DUPLICATE) == "ACSC"
    assert [send_payment(other_sender, "M"), send_payment(sender, "M", uetr)] == ["ACSC replay"] * 2
    assert sender.get_paid_minor() == 100


def test_redated_revoked_payment_does_not_pay_after_a_resend_with_another_instruction_id(sender, cluster):
    backup = create_backup(sender)
    original, resend = ([sender.format_transaction(generate_uetr(), "", name)] for name in "IJ")
    sender.send_text(format_message("M", original))
    recover_from_backup(cluster, backup)
    statuses = sender.send_text(format_message("N", resend, POSSIBLE_DUPLICATE))
    created_at = get_current_time() + timedelta(seconds=2)
    statuses += sender.send_text(format_message("M", original, created_at=created_at))
    assert (list_codes(statuses), sender.get_paid_minor()) == (["ACSC", "AM05"], 100)


def test_revoked_payment_pays_once_beside_another_of_its_message(sender, other_sender, cluster):
    backup, uetr = create_backup(sender), generate_uetr()
    send_payment(sender, "M", uetr)
    recover_from_backup(cluster, backup)
    unrelated = sender.format_transaction(generate_uetr(), "X", amount="2")
    other_sender.send_text(format_message("M", [unrelated]))
    assert send_payment(sender, "N", header=POSSIBLE_DUPLICATE) == "ACSC"
    assert send_payment(sender, "M", uetr) == "ACSC replay"


@pytest.mark.parametrize("keeps_uetr", [True, False])
def test_resend_finds_the_payment_that_has_replaced_a_revoked_one(sender, other_sender, cluster, keeps_uetr):
    backup, uetr = create_backup(sender), generate_uetr()
    send_payment(sender, "M", uetr)
    send_payment(other_sender, "X", transaction_id="X")
    recover_from_backup(cluster, backup)
    assert send_payment(sender, "M") == "ACSC"
    assert send_payment(other_sender, "M", uetr if keeps_uetr else None) == "ACSC replay"


def test_gateway_request_across_a_recovery_is_recognised_in_its_resend(sender, cluster, tmp_path):
    def format_payments():
        transactions = [
            sender.format_transaction(generate_uetr(), f"T{index}", amount="0.01") for index in range(1000)
        ]
        return format_message("M", transactions)

    gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 100)
    backup, client = create_backup(sender), cluster.connect_client("bank01")
    cursor = read_entries(client)[-1].cursor
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(post_message, gateway, format_payments())
        while not client.read_transfers(cursor).receipts and not future.done():
            pass
        gateway.process.send_signal(signal.SIGSTOP)
        try:
            recover_from_backup(cluster, backup)
        finally:
            gateway.process.send_signal(signal.SIGCONT)
        future.result()
    assert {status.code for status in sender.send_text(format_payments(), gateway)} == {"ACSC"}
    assert sender.get_paid_minor() == 1000


def test_rerun_of_a_resend_does_not_rely_on_its_journal(sender):
    """Only the ledger shows whether a recovery has kept the entry of the resend."""
    original, resend = ([sender.format_transaction(generate_uetr(), "T")] for _ in range(2))
    sender.send_text(format_message("M", original))
    path = sender.write_file(format_message("M", resend))
    reports = [sender.cluster.run_json("submit", path, "--member", "bank01") for _ in range(2)]
    assert [(report["replayed_count"], report["resumed_count"]) for report in reports] == [(1, 0)] * 2


def test_payment_in_flight_at_a_recovery_does_not_pay_after_its_resend(sender, other_sender, cluster):
    backup, client = create_backup(sender), cluster.connect_client("bank01")
    cursor = read_entries(client)[-1].cursor
    # The ledger executes the first payment at once, and the postdated one only when it is due.
    created_at = get_current_time() + timedelta(seconds=55)
    text = format_message("M", [sender.format_transaction(generate_uetr(), "T")], created_at=created_at)
    first = format_message("L", [sender.format_transaction(generate_uetr(), creditor_member="bank03")])
    path = sender.write_file(first + text)
    process = cluster.start_command("submit", path, "--member", "bank01", "--timeout", 300)
    wait_until(lambda: client.read_transfers(cursor).receipts, "the first payment has committed")
    # These round trips let the payment leave.
    for _ in range(100):
        client.get_balance("bank01", "EUR")
    process.send_signal(signal.SIGSTOP)
    try:
        recover_from_backup(cluster, backup)
        assert send_payment(other_sender, "M") == "ACSC"
    finally:
        process.send_signal(signal.SIGCONT)
    output, error_text = process.communicate()
    assert process.returncode == 0 and "1 are replays" in output, error_text
    assert sender.get_paid_minor() == 100


def test_rerun_pays_each_revoked_payment_that_two_hosts_had_recorded(sender, other_sender, cluster, tmp_path):
    senders, backup = [sender, other_sender], create_backup(sender)
    gateways = [Gateway(host.cluster, "bank01", tmp_path / "token") for host in senders]
    messages = []
    with ThreadPoolExecutor(len(senders)) as executor:
        for index in range(6):
            transactions = [sender.format_transaction(generate_uetr(), f"T{index}") for _ in senders]
            texts = [format_message(generate_uetr()[:8], [item], POSSIBLE_DUPLICATE) for item in transactions]
            list(executor.map(sender.send_text, texts, gateways))
            messages += zip(senders, texts)
    recover_from_backup(cluster, backup)
    for host, text in messages:
        host.send_text(text)
    assert sender.get_paid_minor() == 600


def test_flagged_resend_whose_entry_is_revoked_finds_its_kept_original(sender, cluster):
    send_payment(sender, "M")
    backup, uetr = create_backup(sender), generate_uetr()
    send_payment(sender, "N", uetr, POSSIBLE_DUPLICATE)
    recover_from_backup(cluster, backup)
    assert {send_payment(sender, "N", uetr, header) for header in (POSSIBLE_DUPLICATE, "")} == {"ACSC replay"}
