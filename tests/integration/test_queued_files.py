"""Payment files with --mode queue, and their reruns and resends with and without it."""

import csv
import json
import uuid
from datetime import timedelta
from xml.etree import ElementTree

import pytest

from lemark import Priority, Transfer, Verifier
from support.governance import apply_change
from support.messages import admit_member, read_entries
from support.payments import CSV_HEADER, format_pacs008, get_current_time, load_bics, wait_for_window_to_pass
from support.queued_payments import (
    QUEUED_AMOUNT,
    QUEUED_AMOUNT_MINOR,
    fund_member,
    get_balance_minor,
    wait_until_ended,
)
from support.recovery import back_up_replica, recover_ledger

QUEUE = ("--mode", "queue")
STATUS_CODES = {"open": "PDNG", "settled": "ACSC", "rejected": "RJCT"}


def submit_file(cluster, path, text, *options):
    """Returns the exit status, and the status or reason code of each transfer."""
    path.write_text(text)
    result = cluster.run_command("submit", path, "--member", "bank01", "--json", *options, check=False)
    assert result.stdout, result.stderr
    summary = json.loads(result.stdout)
    with open(summary["report"]) as report:
        if text.startswith(CSV_HEADER):
            codes = [row["reason_code"] or STATUS_CODES[row["status"]] for row in csv.DictReader(report)]
        else:
            entries = ElementTree.parse(report).iterfind(".//{*}TxInfAndSts")
            codes = [entry.findtext(".//{*}Cd") or entry.findtext("{*}TxSts") for entry in entries]
    assert summary.get("open_count", 0) == codes.count("PDNG")
    assert summary["settled_count"] == codes.count("ACSC")
    return result.returncode, codes


def format_message(cluster, amounts_by_reference):
    bics = load_bics(cluster)
    return format_pacs008(bics["bank01"], bics["bank02"], amounts_by_reference)


def format_rows(_, amounts_by_reference):
    created_at = get_current_time().isoformat()
    return CSV_HEADER + "".join(
        f"{reference},{created_at},bank01,bank02,{amount},EUR\n"
        for reference, amount in amounts_by_reference.items()
    )


def add_uetr(message, uetr):
    return message.replace("</TxId>", f"</TxId><UETR>{uetr}</UETR>")


@pytest.mark.parametrize("format_file", [format_rows, format_message])
def test_rerun_reports_the_current_state_and_pays_once(cluster, tmp_path, format_file):
    client = cluster.connect_client("bank01")
    text = format_file(cluster, {"paid": QUEUED_AMOUNT, "zero": "0", "cancelled": "90000000000.00"})
    path, receipt_path = tmp_path / "file", tmp_path / "file.results/receipts/paid.tlog-proof"

    def verify_saved_receipt():
        return Verifier.load_files(cluster.genesis_path).verify_receipt(receipt_path.read_text())

    def check_runs(expected):
        for options in (QUEUE, ()):
            assert submit_file(cluster, path, text, *options) == expected
            assert submit_file(cluster, tmp_path / uuid.uuid4().hex, text, *options) == expected

    check_runs((4, ["PDNG", "AM01", "PDNG"]))
    assert verify_saved_receipt().is_opening_event
    assert client.cancel_payment("cancelled").is_cancelled
    wait_until_ended(client, "cancelled")
    check_runs((4, ["PDNG", "AM01", "DS02"]))
    apply_change(cluster, "--duplicate-window", 3)
    wait_for_window_to_pass(cluster)
    check_runs((4, ["PDNG", "AM01", "DS02"]))
    for payer in ("bank03", "bank04"):
        fund_member(cluster, "bank01", payer)
    wait_until_ended(client, "paid")
    check_runs((3, ["ACSC", "AM01", "DS02"]))
    assert verify_saved_receipt().is_settled
    redated = format_rows(cluster, {"paid": QUEUED_AMOUNT})
    assert submit_file(cluster, path, redated, *QUEUE) == (3, ["AM05"])
    assert get_balance_minor(cluster, "bank02") == QUEUED_AMOUNT_MINOR
    assert client.list_open_payments().payments == []


def test_resend_under_another_uetr_has_the_state_of_its_original(cluster, tmp_path):
    client, path, uetr = cluster.connect_client("bank01"), tmp_path / "file", str(uuid.uuid4())
    message = format_message(cluster, {"T1": QUEUED_AMOUNT})
    assert submit_file(cluster, path, add_uetr(message, uetr), *QUEUE) == (4, ["PDNG"])
    header = "<AppHdr><PssblDplct>true</PssblDplct></AppHdr>"
    flagged = f"<Envelope>{header}{message.replace('M1', 'M2')}</Envelope>"
    resend_uetrs = []

    def check_resends(expected, expected_status):
        for text in (message, flagged):
            for options in (QUEUE, ()):
                resend_uetrs.append(str(uuid.uuid4()))
                for resend_uetr in (resend_uetrs[-1], resend_uetrs[0]):
                    assert submit_file(cluster, path, add_uetr(text, resend_uetr), *options) == expected
        lookup = ("--member", "bank01", "--reference", resend_uetrs[0], "--json")
        result = cluster.run_command("status", *lookup, check=False)
        assert (result.returncode, json.loads(result.stdout)["outcome"]) == expected_status

    check_resends((4, ["PDNG"]), (4, "open"))
    uncertain_uetr = str(uuid.uuid4())
    uncertain = add_uetr(message.replace("<Cdtr/>", "<Cdtr><Nm>X</Nm></Cdtr>"), uncertain_uetr)
    assert submit_file(cluster, path, uncertain, *QUEUE) == (3, ["AM05"])
    assert [payment.reference for payment in client.list_open_payments().payments] == [uetr]
    for payer in ("bank03", "bank04"):
        fund_member(cluster, "bank01", payer)
    wait_until_ended(client, uetr)
    check_resends((0, ["ACSC"]), (0, "settled"))
    assert get_balance_minor(cluster, "bank02") == QUEUED_AMOUNT_MINOR
    assert client.list_open_payments().payments == []
    assert submit_file(cluster, path, uncertain, *QUEUE, "--confirm-new", uncertain_uetr) == (4, ["PDNG"])


def test_elements_set_the_priority_and_the_expiry(cluster, tmp_path):
    client, path = cluster.connect_client("bank01"), tmp_path / "file"
    now = get_current_time().replace(microsecond=0)
    rejection_time, late_time = now + timedelta(hours=1), now + timedelta(days=30)

    def submit_message(reference, elements, *options):
        text = format_message(cluster, {reference: QUEUED_AMOUNT}).replace("M1", reference)
        return submit_file(cluster, path, text.replace("<ChrgBr>", f"{elements}<ChrgBr>"), *options)[1]

    def format_rejection_time(time):
        # The date is that of CreDtTm, so a time after midnight needs a negative UTC offset.
        midnight = now.replace(hour=0, minute=0, second=0)
        offset_hours = max(0, (time - midnight) // timedelta(hours=1) - 23)
        local_time = time - timedelta(hours=offset_hours)
        return f"<SttlmTmReq><RjctTm>{local_time:%H:%M:%S}-{offset_hours:02}:00</RjctTm></SttlmTmReq>"

    urgent = "<SttlmPrty>URGT</SttlmPrty>"
    late_expiry = f"<AddtlDtTm><XpryDtTm>{late_time.isoformat()}</XpryDtTm></AddtlDtTm>"
    assert submit_message("plain", urgent) == ["AM04"]
    assert submit_file(cluster, path, path.read_text(), *QUEUE) == (3, ["AM04"])
    instant = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>"
    assert submit_message("instant", instant, *QUEUE, "--instant-timeout", 600) == ["AM04"]
    assert submit_message("past", "", *QUEUE, "--expires-at", "2020-01-01T00:00:00Z") == ["AB03"]
    options = (*QUEUE, "--priority", "high")
    assert submit_message("a", urgent + format_rejection_time(rejection_time), *options) == ["PDNG"]
    assert submit_message("b", late_expiry, *options) == ["PDNG"]
    assert submit_message("c", late_expiry, *QUEUE, "--expires-at", "2199-01-01T00:00:00Z") == ["PDNG"]
    first, second, third = client.list_open_payments().payments
    assert (first.priority, first.expires_at) == (Priority.URGENT, rejection_time)
    assert second.priority == Priority.HIGH and (second.expires_at - now).days == 1
    assert (third.priority, third.expires_at) == (Priority.NORMAL, late_time)
    assert b"RjctTm" in client.get_payload(client.get_status("a").receipt)
    path.write_text(path.read_text().replace("<ChrgBr>", "<SttlmPrty>ASAP</SttlmPrty><ChrgBr>"))
    result = cluster.run_command("submit", path, "--member", "bank01", *QUEUE, check=False)
    assert "expected URGT, HIGH or NORM" in result.stderr


def test_file_does_not_repeat_a_queued_payment_of_another_program(cluster, tmp_path):
    client, message = cluster.connect_client("bank01"), format_message(cluster, {"T1": QUEUED_AMOUNT})
    payload = add_uetr(message, uetr := str(uuid.uuid4())).encode()
    payment = Transfer(uetr, "bank01", "bank02", QUEUED_AMOUNT_MINOR, "EUR", payload=payload, mode="queue")
    assert client.submit_transfer(payment).is_open
    assert submit_file(cluster, tmp_path / "file", add_uetr(message, uuid.uuid4()), *QUEUE) == (3, ["AM05"])
    assert len(client.list_open_payments().payments) == 1


@pytest.mark.parametrize("format_file", [format_rows, format_message])
def test_suspended_member_gets_the_final_state(cluster, tmp_path, format_file):
    uetr = str(uuid.uuid4())
    text = format_file(cluster, {"T1": QUEUED_AMOUNT})
    text = add_uetr(text, uetr) if format_file is format_message else text.replace("\nT1,", f"\n{uetr},")
    assert submit_file(cluster, tmp_path / "file", text, *QUEUE) == (4, ["PDNG"])
    apply_change(cluster, "--suspend-member", "bank01")
    wait_until_ended(cluster.connect_client("bank01"), uetr)
    assert submit_file(cluster, tmp_path / "file", text, *QUEUE) == (3, ["AC06"])


def test_row_keeps_its_creditor_if_a_branch_is_admitted_while_it_waits(cluster, tmp_path):
    admit_member(cluster, tmp_path, "primary", "ABCDDEFF")
    text = format_rows(cluster, {"a": QUEUED_AMOUNT}).replace("bank02", "ABCDDEFF500")
    assert submit_file(cluster, tmp_path / "file", text, *QUEUE) == (4, ["PDNG"])
    admit_member(cluster, tmp_path, "branch", "ABCDDEFF500")
    fund_member(cluster, "bank01", "bank03")
    wait_until_ended(cluster.connect_client("bank01"), "a")
    assert submit_file(cluster, tmp_path / "file", text, *QUEUE) == (0, ["ACSC"])


def test_import_reserves_the_uetr_of_a_queued_payment_once(cluster, tmp_path):
    client = cluster.connect_client("bank01")
    messages = [add_uetr(format_message(cluster, {name: QUEUED_AMOUNT}), uuid.uuid4()) for name in "ab"]
    for reference, message in zip(("open", "ended"), messages):
        payment = Transfer(
            reference, "bank01", "bank02", QUEUED_AMOUNT_MINOR, "EUR", payload=message.encode(), mode="queue"
        )
        assert client.submit_transfer(payment).is_open
    assert client.cancel_payment("ended").is_cancelled
    wait_until_ended(client, "ended")
    for _ in range(2):
        cluster.run_command("import-payments", "--member", "bank01")
    references = [receipt.transfer.reference for receipt in read_entries(client)]
    assert sum(reference.startswith("lemark-message/import/") for reference in references) == 2
    for message in messages:
        assert submit_file(cluster, tmp_path / "file", message.replace("M1", "M2"), *QUEUE) == (3, ["AM05"])
    assert [payment.reference for payment in client.list_open_payments().payments] == ["open"]


def test_rerun_after_a_recovery_withholds_what_may_have_been_cancelled(cluster, tmp_path):
    client, path = cluster.connect_client("bank01"), tmp_path / "file"
    text = format_rows(cluster, dict.fromkeys(("kept", "known", "unknown"), QUEUED_AMOUNT) | {"paid": "1"})
    assert submit_file(cluster, path, "".join(text.splitlines(True)[:2]), *QUEUE) == (4, ["PDNG"])
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", client.get_status("kept").receipt.index)
    assert submit_file(cluster, path, text, *QUEUE) == (4, ["PDNG", "PDNG", "PDNG", "ACSC"])
    for reference in ("kept", "known"):
        assert client.cancel_payment(reference).is_cancelled
        wait_until_ended(client, reference)
    assert submit_file(cluster, path, text, *QUEUE) == (4, ["DS02", "DS02", "PDNG", "ACSC"])
    assert client.cancel_payment("unknown").is_cancelled
    message, uetr = format_message(cluster, {"T1": QUEUED_AMOUNT}), str(uuid.uuid4())
    messages = {tmp_path / "original": add_uetr(message, uetr)}
    messages[tmp_path / "resend"] = add_uetr(message, uuid.uuid4())
    for item in messages.items():
        assert submit_file(cluster, *item, *QUEUE) == (4, ["PDNG"])
    assert client.cancel_payment(uetr).is_cancelled
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    for payer in ("bank03", "bank04"):
        fund_member(cluster, "bank01", payer)

    client = cluster.connect_client("bank01")
    for options in (QUEUE, QUEUE, ()):
        assert submit_file(cluster, path, text, *options) == (4, ["PDNG", "DS02", "AM05", "PDNG"])
        for item in messages.items():
            assert submit_file(cluster, *item, *options) == (3, ["AM05"])
    assert get_balance_minor(cluster, "bank02") == 0
    assert client.cancel_payment("kept").is_cancelled
    cluster.run_command("payment", "list", "--member", "bank01")
    cluster.run_command("payment", "resume", "--member", "bank01")
    wait_until_ended(client, "paid")
    for options in (QUEUE, QUEUE, ()):
        assert submit_file(cluster, path, text, *options) == (3, ["DS02", "DS02", "AM05", "ACSC"])
        for item in messages.items():
            assert submit_file(cluster, *item, *options) == (3, ["AM05"])
    assert get_balance_minor(cluster, "bank02") == 100
    options = (*QUEUE, "--confirm-new", "unknown")
    assert submit_file(cluster, path, text, *options) == (4, ["DS02", "DS02", "PDNG", "ACSC"])
    cluster.run_command("payment", "list", "--member", "bank01")
    cluster.run_command("payment", "resume", "--member", "bank01")
    wait_until_ended(client, "unknown")
    assert submit_file(cluster, path, text, *QUEUE) == (3, ["DS02", "DS02", "ACSC", "ACSC"])
    assert get_balance_minor(cluster, "bank02") == 100 + QUEUED_AMOUNT_MINOR
