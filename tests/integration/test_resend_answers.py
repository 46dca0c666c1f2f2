"""The answer to a resend is on the ledger, so it holds on every host and through every interface."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from lemark import Transfer
from support.gateway import Gateway
from support.governance import apply_change, run_transfer
from support.history import SMALL_HISTORY, format_directories_option, submit_history, wait_until_evicted
from support.messages import (
    DUPLICATE,
    POSSIBLE_DUPLICATE,
    MessageSender,
    create_other_host,
    format_message,
    generate_uetr,
    list_codes,
    read_entries,
)
from support.payments import CSV_HEADER, get_current_time
from support.programs import wait_until
from support.recovery import back_up_replica, recover_ledger


def test_uetr_of_a_resend_does_not_pay_as_a_transfer_from_another_host(cluster, tmp_path):
    sender, resend_uetr = MessageSender(cluster, tmp_path), generate_uetr()
    for uetr in (generate_uetr(), resend_uetr):
        sender.send_text(format_message("M", [sender.format_transaction(uetr, "T")]))
    run_transfer(create_other_host(cluster), "bank01", "bank02", "--reference", resend_uetr)
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("transaction_id, expected_code", [("T", "ACSC replay"), ("", "AM05")])
def test_revoked_payment_that_another_host_has_resent_pays_once(
    cluster, tmp_path, transaction_id, expected_code
):
    kept = cluster.connect_client("bank03").submit_transfer(Transfer("kept", "bank03", "bank04", 1, "EUR"))
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept.receipt.index)
    sender = MessageSender(cluster, tmp_path)
    original = format_message("M", [sender.format_transaction(generate_uetr(), transaction_id)])
    sender.send_text(original)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    transaction = sender.format_transaction(generate_uetr(), transaction_id)
    resend = format_message("N", [transaction], POSSIBLE_DUPLICATE)
    MessageSender(create_other_host(cluster), tmp_path).send_text(resend)
    for _ in range(2):
        assert list_codes(sender.send_text(original)) == [expected_code]
    assert sender.get_paid_minor() == 100


@pytest.fixture
def sender(cluster, tmp_path):
    return MessageSender(cluster, tmp_path)


def create_other_sender(sender):
    return MessageSender(create_other_host(sender.cluster), sender.directory)


def send_payment(sender, message_id, uetr=None, header="", text="Invoice", **options):
    transaction = sender.format_transaction(uetr or generate_uetr(), "T", text=text)
    return sender.send_text(format_message(message_id, [transaction], header, **options))[0]


@pytest.mark.parametrize("text", ["Invoice", "Repaired invoice"], ids=["settled", "refused"])
def test_uetr_of_an_answered_resend_has_that_answer_on_every_host(sender, cluster, tmp_path, text):
    original, uetr = send_payment(sender, "M"), generate_uetr()
    resend = send_payment(sender, "M", uetr, text=text)
    is_settled = text == "Invoice"
    assert resend == (original._replace(is_replay=True) if is_settled else ("AM05", None, False))

    host, client = create_other_host(cluster), cluster.connect_client("bank01")
    gateway, record = Gateway(host, "bank01", tmp_path / "token"), read_entries(client)[-1]
    for report in (
        host.run_json("status", "--member", "bank01", "--reference", uetr),
        gateway.send_request("GET", f"/v1/transfers/{uetr}")[1],
    ):
        assert report["status"] == ("committed" if is_settled else "unknown")
        assert report.get("transaction_id") == resend.transaction_id
    assert record.transfer.reference.endswith(uetr) and not record.is_settled

    other_sender = MessageSender(host, tmp_path)
    assert send_payment(other_sender, "N", uetr, text=text) == resend
    assert send_payment(other_sender, "N", text=text) == resend
    transfer = {"reference": uetr, "creditor_account": "bank02", "amount": "1", "currency": "EUR"}
    assert gateway.send_request("POST", "/v1/transfers", transfer)[1]["reason_code"] == "AM05"
    row = f"{CSV_HEADER}{uetr.upper()},{get_current_time().isoformat()},bank01,bank02,1,EUR\n"
    assert create_other_sender(sender).submit_path(sender.write_file(row))[0].returncode == 3
    assert not client.submit_transfer(Transfer(uetr, "bank01", "bank02", 100, "EUR")).receipt.is_settled
    assert sender.get_paid_minor() == 100


def test_uetr_of_a_resend_does_not_pay_without_a_state_directory(sender, cluster):
    shutil.rmtree(cluster.directory / "client-state", ignore_errors=True)
    (cluster.directory / "client-state").touch()
    send_payment(sender, "M")
    uetr = generate_uetr()
    assert send_payment(sender, "M", uetr).is_replay
    assert "AM05" in run_transfer(cluster, "bank01", "bank02", "--reference", uetr).stdout


def test_other_party_gets_the_own_entry_of_a_resend(sender, cluster):
    original, uetr = send_payment(sender, "M"), generate_uetr()
    assert send_payment(sender, "M", uetr) == original._replace(is_replay=True)
    report = cluster.run_json("status", "--as", "auditor", "--member", "bank01", "--reference", uetr)
    assert (report["reference"], report["outcome"]) == (uetr, "rejected")


@pytest.mark.parametrize("is_other_host", [False, True])
def test_original_that_follows_its_flagged_resend_is_a_replay(sender, is_other_host):
    resend = send_payment(sender, "N", header=POSSIBLE_DUPLICATE)
    sender = create_other_sender(sender) if is_other_host else sender
    assert send_payment(sender, "M") == resend._replace(is_replay=True)
    assert send_payment(create_other_sender(sender), "M") == resend._replace(is_replay=True)
    assert sender.get_paid_minor() == 100


@pytest.mark.parametrize("identifier", ["transaction_id", "end_to_end_id"])
def test_recurring_payment_with_a_distinct_identifier_settles_after_a_flagged_one(sender, identifier):
    for message_id, header in zip("NMO", (POSSIBLE_DUPLICATE, "", "")):
        transaction = sender.format_transaction(generate_uetr(), **{identifier: message_id})
        assert list_codes(sender.send_text(format_message(message_id, [transaction], header))) == ["ACSC"]


@pytest.mark.parametrize("instruction_ids", ["IJK", "III", [""] * 3])
def test_confirmed_recurring_payment_does_not_let_the_original_of_a_flagged_one_pay(sender, instruction_ids):
    uetrs = [generate_uetr() for _ in range(3)]
    resend, recurring, original = (
        [sender.format_transaction(uetr, "", item)] for uetr, item in zip(uetrs, instruction_ids)
    )
    statuses = sender.send_text(format_message("N", resend, POSSIBLE_DUPLICATE))
    for _ in range(2):
        statuses += sender.send_text(format_message("O", recurring), confirmed_references=uetrs[1:2])
    statuses += sender.send_text(format_message("M", original))
    assert list_codes(statuses) == ["ACSC", "AM05", "ACSC", "AM05"]
    assert sender.get_paid_minor() == 200


def test_no_interface_of_the_command_reuses_the_reference_of_a_marker(sender, cluster, tmp_path):
    reference = f"lemark-message/{1:016x}/0"
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    time = get_current_time().isoformat()
    row = f"{CSV_HEADER}{reference},{time},bank01,bank03,1,EUR\n"
    transfer = {"reference": reference, "creditor_account": "bank03", "amount": "1", "currency": "EUR"}
    for message in (
        sender.submit_path(sender.write_file(row))[0].stderr,
        run_transfer(cluster, "bank01", "bank03", "--reference", reference, "--created-at", time).stderr,
        str(gateway.send_request("POST", "/v1/transfers", {**transfer, "created_at": time})),
    ):
        assert "is reserved" in message


def test_flagged_resend_finds_a_recorded_payment_among_many_with_its_amount(sender, cluster):
    uetr, time = generate_uetr(), get_current_time()
    assert send_payment(sender, "M", uetr, created_at=time - timedelta(days=30)).code == "DT01"
    original = send_payment(sender, "N")
    rows = "".join(f"{index},{time.isoformat()},bank01,bank02,1,EUR\n" for index in range(20_001))
    cluster.run_command("submit", sender.write_file(CSV_HEADER + rows), "--member", "bank01")
    assert send_payment(sender, "O", uetr, POSSIBLE_DUPLICATE) == original._replace(is_replay=True)


def test_archived_original_is_read_or_else_nothing_is_paid(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    sender, uetr = MessageSender(cluster, tmp_path), generate_uetr()
    send_payment(sender, "M", uetr)
    submit_history(cluster.connect_client("bank01"), "filler")
    wait_until_evicted(cluster)
    wait_until(lambda: not [*cluster.directory.glob(f"data/*/log/{1:020}.log")], "the first logs are removed")
    paid_minor, other_sender = sender.get_paid_minor(), create_other_sender(sender)
    path = sender.write_file(format_message("M", [sender.format_transaction(generate_uetr(), "T")]))
    for archive in archives:
        archive.rename(archive.with_suffix(".offline"))
    assert other_sender.submit_path(path, "--timeout", 2)[1] is None
    for archive in archives:
        archive.with_suffix(".offline").rename(archive)
    assert list_codes(other_sender.submit_path(path)[1]) == ["ACSC replay"]
    assert send_payment(sender, "M", uetr).is_replay
    assert sender.get_paid_minor() == paid_minor


def test_flagged_message_is_new_beside_any_number_of_recorded_payments_with_other_transaction_ids(sender):
    transactions = [sender.format_transaction(generate_uetr(), f"T{index}") for index in range(20_001)]
    sender.send_text(format_message("M", transactions))
    assert send_payment(sender, "N", header=POSSIBLE_DUPLICATE).code == "ACSC"


def test_original_that_follows_its_changed_resend_pays_only_once_it_is_confirmed(sender):
    assert send_payment(sender, "N", header=POSSIBLE_DUPLICATE, text="Repaired invoice").code == "ACSC"
    uetr = generate_uetr()
    statuses = [send_payment(sender, "M", uetr), send_payment(sender, "O"), send_payment(sender, "M", uetr)]
    assert list_codes(statuses) == ["AM05"] * 3
    text = format_message("M", [sender.format_transaction(uetr, "T")])
    assert list_codes(sender.send_text(text, confirmed_references=[uetr])) == ["ACSC"]
    assert sender.get_paid_minor() == 200


def test_uetr_of_a_resend_of_a_rejected_payment_does_not_pay(sender, cluster):
    uetr = generate_uetr()
    apply_change(cluster, "--debit-cap", "bank01:EUR=0")
    send_payment(sender, "M")
    resend = send_payment(sender, "M", uetr)
    apply_change(cluster, "--debit-cap", "bank01:EUR=100000")
    assert resend.code == "AM04" and send_payment(create_other_sender(sender), "N", uetr) == resend


@pytest.mark.parametrize("original_text, expected_code", [("Invoice", "ACSC replay"), ("Invoce", "AM05")])
def test_original_that_follows_its_flagged_resend_in_one_file_pays_once(sender, original_text, expected_code):
    messages = [
        format_message(message_id, [sender.format_transaction(generate_uetr(), "T", text=text)], header)
        for message_id, header, text in (("N", POSSIBLE_DUPLICATE, "Invoice"), ("M", "", original_text))
    ]
    assert sorted(list_codes(sender.send_text("".join(messages)))) == ["ACSC", expected_code]
    assert sender.get_paid_minor() == 100


def format_dated_payment(sender, message_id, header="", age=timedelta(), uetr=None, **options):
    transaction = sender.format_transaction(uetr or generate_uetr(), "T", **options)
    return format_message(message_id, [transaction], header, created_at=get_current_time() - age)


def test_file_on_two_hosts_pays_once_although_one_has_an_unused_resend(sender, cluster, tmp_path):
    other_sender = MessageSender(create_other_host(cluster), tmp_path)
    resend = format_dated_payment(sender, "N", POSSIBLE_DUPLICATE, timedelta(days=30))
    assert list_codes(sender.send_text(resend)) == ["DT01"]
    # The postdated CreDtTm keeps both payments in flight.
    original = format_dated_payment(sender, "M", age=timedelta(seconds=-9))
    with ThreadPoolExecutor() as executor:
        future = executor.submit(other_sender.send_text, original)
        statuses = sender.send_text(original) + future.result()
    assert sender.get_paid_minor() == 100, statuses


def test_flagged_payment_stops_every_earlier_and_later_message(sender):
    original = format_dated_payment(sender, "M")
    statuses = [send_payment(sender, "N", header=POSSIBLE_DUPLICATE), send_payment(sender, "O")]
    statuses += [*sender.send_text(original), send_payment(sender, "P")]
    assert list_codes(statuses) == ["ACSC", "ACSC replay", "ACSC replay", "ACSC replay"]


def test_uetr_of_a_resend_with_an_early_expiry_does_not_pay(sender, cluster):
    apply_change(cluster, "--duplicate-window", 10 * 86400)
    replay, uetr = send_payment(sender, "M")._replace(is_replay=True), generate_uetr()
    expiry = f"<XpryDtTm>{(get_current_time() + timedelta(days=7)).isoformat()}</XpryDtTm>"
    text = format_dated_payment(sender, "M", uetr=uetr).replace("<NbOfTxs>", expiry + "<NbOfTxs>")
    assert [*sender.send_text(text), send_payment(sender, "O", uetr)] == [replay] * 2
    assert sender.get_paid_minor() == 100


def test_copy_of_an_expired_resend_does_not_refuse_its_original(sender):
    uetr, options = generate_uetr(), {"text": "Repaired invoice"}
    resend = format_dated_payment(sender, "N", POSSIBLE_DUPLICATE, timedelta(days=30), uetr, **options)
    sender.send_text(resend)
    copy = format_dated_payment(sender, "N", DUPLICATE, uetr=uetr, **options)
    sender.send_text(copy + format_dated_payment(sender, "M"))
    assert sender.get_paid_minor() == 100
