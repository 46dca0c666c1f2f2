"""A search of the ledger's history finds the original of an ISO 20022 resend."""

import csv
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from support.gateway import Gateway
from support.governance import apply_change, run_transfer
from support.messages import (
    DUPLICATE,
    POSSIBLE_DUPLICATE,
    MessageSender,
    format_message,
    generate_uetr,
    list_codes,
)
from support.payments import CSV_HEADER, get_current_time


@pytest.fixture
def sender(cluster, tmp_path):
    return MessageSender(cluster, tmp_path)


@pytest.fixture(params=["submit", "gateway"])
def optional_gateway(request, cluster, tmp_path):
    return Gateway(cluster, "bank01", tmp_path / "token") if request.param == "gateway" else None


def list_transaction_ids(statuses):
    return [status.transaction_id for status in statuses]


def test_flagged_resend_in_another_version_or_with_a_repaired_value_never_pays(sender):
    def send_payment(
        message_id, uetr, transaction_id="T", header=POSSIBLE_DUPLICATE, version="08", text="Invoice"
    ):
        transaction = sender.format_transaction(uetr, transaction_id, "I", text=text)
        return list_codes(sender.send_text(format_message(message_id, [transaction], header, version)))

    assert send_payment("M", "", header="", version="02") == ["ACSC"]
    assert send_payment("N", generate_uetr()) == ["ACSC replay"]
    assert send_payment("O", generate_uetr(), text="Invoice.") == ["AM05"]
    assert send_payment("Q", generate_uetr(), transaction_id="other") == ["AM05"]
    assert send_payment("R", generate_uetr(), transaction_id="third", text="Other") == ["ACSC"]
    assert send_payment("P", generate_uetr(), transaction_id="", text="Invoice 1") == ["AM05"]
    assert sender.get_paid_minor() == 200


@pytest.mark.parametrize(
    "message_id, header, code", [("M", "", "ACSC replay"), ("N", POSSIBLE_DUPLICATE, "AM05")]
)
def test_transaction_id_that_repeats_the_uetr_may_change_with_it(sender, message_id, header, code):
    original, resend = (
        sender.format_transaction(uetr, uetr.replace("-", "").upper()) for uetr in (
            generate_uetr(), generate_uetr()
        )
    )
    assert list_codes(sender.send_text(format_message("M", [original]))) == ["ACSC"]
    assert list_codes(sender.send_text(format_message(message_id, [resend], header))) == [code]


@pytest.mark.parametrize("message_id", ["N", "O"])
def test_flagged_resend_gets_the_settled_attempt_rather_than_a_rejected_one(sender, cluster, message_id):
    def send_payment(message_id, uetr, header=""):
        transaction = sender.format_transaction(uetr, "T", amount="5")
        return list_codes(sender.send_text(format_message(message_id, [transaction], header)))

    apply_change(cluster, "--debit-cap", "bank01:EUR=1.00")
    assert send_payment("M", "") == ["AM04"]
    apply_change(cluster, "--debit-cap", "bank01:EUR=100.00")
    assert send_payment("N", generate_uetr()) == ["ACSC"]
    assert send_payment(message_id, generate_uetr(), POSSIBLE_DUPLICATE) == ["ACSC replay"]


def test_original_and_its_resends_in_one_file_pay_once(sender, optional_gateway):
    messages = [("M", ""), ("M", ""), ("M", POSSIBLE_DUPLICATE), ("N", POSSIBLE_DUPLICATE), ("O", DUPLICATE)]
    text = "".join(
        format_message(message_id, [sender.format_transaction(generate_uetr(), "T")], header)
        for message_id, header in messages
    )
    statuses = sender.send_text(text, optional_gateway)
    assert list_codes(statuses) == ["ACSC"] + ["ACSC replay"] * 4
    assert len(set(list_transaction_ids(statuses))) == 1 and sender.get_paid_minor() == 100


def format_salaries(sender, texts, end_to_end_id="SALARY"):
    transactions = [
        sender.format_transaction(generate_uetr(), "NOTPROVIDED", end_to_end_id=end_to_end_id, text=text)
        for text in texts
    ]
    return format_message("PAYROLL", transactions)


def test_equal_amounts_are_paired_by_their_content(sender, optional_gateway):
    texts = [f"Employee {number}" for number in range(1500)]
    originals = sender.send_text(format_salaries(sender, texts), optional_gateway)
    added, *resends = sender.send_text(format_salaries(sender, ["New", *reversed(texts)]), optional_gateway)
    # The added one has the identifiers of the others, so it can be a repaired resend.
    assert list_codes([added, *resends]) == ["AM05"] + ["ACSC replay"] * len(texts)
    assert list_transaction_ids(resends) == list_transaction_ids(originals)[::-1]
    assert sender.get_paid_minor() == 100 * len(texts)


def test_none_of_the_transactions_that_may_be_a_repaired_resend_pays(sender):
    assert list_codes(sender.send_text(format_salaries(sender, ["Employee 1"]))) == ["ACSC"]
    texts = ["Employee 0", "Employee No. 1"]
    repeated_text = format_salaries(sender, texts)
    for text in (repeated_text, repeated_text, format_salaries(sender, texts)):
        assert list_codes(sender.send_text(text)) == ["AM05"] * 2
    assert sender.get_paid_minor() == 100


def test_payment_with_equal_values_does_not_take_the_original_of_a_repaired_resend(sender):
    def send_payments(*texts_by_instruction):
        transactions = [
            sender.format_transaction(generate_uetr(), instruction_id=instruction_id, text=text)
            for instruction_id, text in texts_by_instruction
        ]
        return list_codes(sender.send_text(format_message("M", transactions)))

    assert send_payments(("I1", "Invoice")) == ["ACSC"]
    assert send_payments(("I0", "Invoice"), ("I1", "Invoice 1")) == ["AM05"] * 2


@pytest.mark.parametrize("has_equal_texts", [True, False])
def test_resend_of_equal_amounts_delays_no_other_message(sender, cluster, tmp_path, has_equal_texts):
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    texts = ["Salary" if has_equal_texts else f"Employee {number}" for number in range(10_000)]
    sender.send_text(format_salaries(sender, texts), gateway)
    with ThreadPoolExecutor(1) as executor:
        resend = executor.submit(sender.send_text, format_salaries(sender, texts), gateway)
        while not resend.done():
            start_time = time.monotonic()
            sender.send_text(format_message("", [sender.format_transaction(generate_uetr())]), gateway)
            # A quadratic match takes over 90 s.
            assert time.monotonic() - start_time < 30
    assert list_codes(resend.result()) == ["AM05" if has_equal_texts else "ACSC replay"] * len(texts)


def test_many_flagged_messages_with_equal_content_are_matched_in_linear_time(sender):
    def format_messages(prefix, header):
        transactions = (sender.format_transaction(generate_uetr()) for _ in range(10_000))
        return "".join(
            format_message(f"{prefix}{index}", [item], header) for index, item in enumerate(transactions)
        )

    sender.send_text(format_messages("M", ""))
    # A quadratic match exceeds the timeout of the command.
    assert set(list_codes(sender.send_text(format_messages("N", POSSIBLE_DUPLICATE)))) == {"AM05"}


def send_expired_payment(sender, transaction_id):
    uetr, created_at = generate_uetr(), get_current_time() - timedelta(days=30)
    text = format_message("M", [sender.format_transaction(uetr, transaction_id)], created_at=created_at)
    assert list_codes(sender.send_text(text)) == ["DT01"]
    return uetr


@pytest.mark.parametrize("message_id, header", [("M", ""), ("N", POSSIBLE_DUPLICATE)])
def test_resend_before_the_entry_of_its_original_settles_in_its_place(
    sender, optional_gateway, message_id, header
):
    uetr = send_expired_payment(sender, "T")
    copy = format_message("C", [sender.format_transaction(generate_uetr(), "T")], DUPLICATE)
    assert list_codes(sender.send_text(copy, optional_gateway)) == ["AG09"]
    resend = format_message(message_id, [sender.format_transaction(generate_uetr(), "T")], header)
    statuses = sender.send_text(resend, optional_gateway)
    statuses += sender.send_text(
        format_message("M", [sender.format_transaction(uetr, "T")]), optional_gateway
    )
    assert list_codes(statuses) == ["ACSC", "ACSC replay"]
    assert len(set(list_transaction_ids(statuses))) == 1 and sender.get_paid_minor() == 100


def test_copy_that_precedes_its_original_does_not_stop_it(sender):
    transactions = [sender.format_transaction(generate_uetr(), "T")]
    texts = [format_message("M", transactions, header) for header in (DUPLICATE, "", DUPLICATE)]
    assert [list_codes(sender.send_text(text)) for text in texts] == [["AG09"], ["ACSC"], ["ACSC replay"]]


def test_equal_salaries_pay_and_their_resend_under_new_uetrs_is_refused(sender, optional_gateway):
    for expected_code in ("ACSC", "AM05"):
        text = format_salaries(sender, ["Salary"] * 3, "NOTPROVIDED")
        assert list_codes(sender.send_text(text, optional_gateway)) == [expected_code] * 3
    assert sender.get_paid_minor() == 300


@pytest.mark.sanitizer
def test_concurrent_copies_of_a_flagged_message_get_the_same_originals(sender, cluster, tmp_path):
    gateways = [Gateway(cluster, "bank01", tmp_path / "token") for _ in range(2)] * 2
    round_count = 15
    with ThreadPoolExecutor(len(gateways)) as executor:
        for number in range(round_count):
            sender.send_text(
                format_message(f"M{number}", [sender.format_transaction("", f"T{number}")]), gateways[0]
            )
            transactions = [sender.format_transaction(generate_uetr(), f"{name}{number}") for name in "TU"]
            text = format_message(f"N{number}", transactions, POSSIBLE_DUPLICATE)
            reports = executor.map(sender.send_text, [text] * len(gateways), gateways)
            assert len({tuple(list_transaction_ids(statuses)) for statuses in reports}) == 1
    assert sender.get_paid_minor() == 200 * round_count


@pytest.mark.parametrize("original_uetr", ["", generate_uetr()], ids=["transaction_id", "uetr"])
def test_uetr_of_a_resend_names_its_payment_on_every_route(sender, cluster, tmp_path, original_uetr):
    gateway, uetr, refused_uetr = Gateway(
        cluster, "bank01", tmp_path / "token"
    ), generate_uetr(), generate_uetr()
    (original,) = sender.send_text(format_message("M", [sender.format_transaction(original_uetr, "T")]))
    assert list_codes(sender.send_text(format_message("M", [sender.format_transaction(uetr, "T")]))) == [
        "ACSC replay"
    ]
    text = format_message("M", [sender.format_transaction(refused_uetr, "T", text="Other")])
    assert list_codes(sender.send_text(text)) == ["AM05"]

    assert gateway.send_request("GET", f"/v1/transfers/{uetr.upper()}")[1][
        "transaction_id"
    ] == original.transaction_id
    assert gateway.send_request("GET", f"/v1/receipts/{uetr}")[0] == 200
    assert gateway.send_request("GET", f"/v1/transfers/{refused_uetr}")[1] == {"status": "unknown"}
    transfer = {"reference": uetr, "creditor_account": "bank02", "amount": "1", "currency": "EUR"}
    for fields in ({}, {"created_at": get_current_time().isoformat()}):
        assert gateway.send_request("POST", "/v1/transfers", transfer | fields)[1]["reason_code"] == "AM05"
    row = f"{CSV_HEADER}{uetr},{get_current_time().isoformat()},bank01,bank02,1,EUR\n"
    (answer,) = csv.DictReader(gateway.send_request("POST", "/v1/transfers", row, "text/csv")[1].splitlines())
    assert answer["reason_code"] == "AM05"
    assert sender.submit_path(sender.write_file(row))[0].returncode == 3
    assert "AM05" in run_transfer(cluster, "bank01", "bank02", "--reference", uetr).stdout
    status = cluster.run_json("status", "--member", "bank01", "--reference", uetr)
    assert status["transaction_id"] == original.transaction_id
    assert list_codes(sender.send_text(format_message("", [sender.format_transaction(uetr, "T")]))) == [
        "ACSC replay"
    ]
    assert sender.get_paid_minor() == 100


def test_resend_beside_its_original_keeps_its_answer(sender):
    original, resend = (sender.format_transaction(generate_uetr(), "T") for _ in range(2))
    assert list_codes(sender.send_text(format_message("M", [original]))) == ["ACSC"]
    assert list_codes(sender.send_text(format_message("M", [resend]))) == ["ACSC replay"]
    assert list_codes(sender.send_text(format_message("M", [resend, original]))) == ["ACSC replay"] * 2
    assert sender.get_paid_minor() == 100
