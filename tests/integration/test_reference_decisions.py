"""Every interface gives the answers of tests/vectors/reference_decisions.json."""

import csv
import json
import uuid
from datetime import timedelta
from pathlib import Path

import pytest

from lemark import InvalidArgumentError, Transfer
from support.gateway import Gateway
from support.governance import apply_change, run_transfer
from support.payments import CSV_HEADER, get_current_time

ROWS = json.loads((Path(__file__).parents[1] / "vectors/reference_decisions.json").read_text())["rows"]


def classify_report(report):
    """Returns the decision, and the transaction ID if the report has one."""
    if report.get("status") == "expired":
        return "expired", None
    return "settled" if report["outcome"] == "settled" else "duplicate", report["transaction_id"]


def connect_command(cluster, _):
    def submit_transfer(reference, amount, mode, created_at):
        options = ["--reference", reference, "--mode", mode, "--json"]
        options += ["--created-at", created_at.isoformat()] if created_at else []
        result = run_transfer(cluster, "bank01", "bank02", *options, amount=amount)
        if result.returncode == 1:
            assert "other content" in result.stderr or "already used" in result.stderr, result.stderr
            return "refused", None
        return classify_report(json.loads(result.stdout))

    return submit_transfer


def connect_gateway(cluster, directory):
    gateway = Gateway(cluster, "bank01", directory / "token")

    def submit_transfer(reference, amount, mode, created_at):
        fields = {"reference": reference, "creditor_account": "bank02", "amount": amount, "currency": "EUR"}
        fields |= {"mode": mode, "created_at": created_at and created_at.isoformat()}
        status, report = gateway.send_request("POST", "/v1/transfers", fields)
        assert status in (200, 400), report
        return classify_report(report) if status == 200 else ("refused", None)

    return submit_transfer


def connect_python(cluster, _):
    client = cluster.connect_client("bank01")

    def submit_transfer(reference, amount, mode, created_at):
        amount_minor = client.configuration.parse_amount(amount, "EUR")
        transfer = Transfer(reference, "bank01", "bank02", amount_minor, "EUR", created_at, mode=mode)
        try:
            answer = client.submit_transfer(transfer)
        except InvalidArgumentError:
            return "refused", None
        if answer.receipt is None:
            return answer.status.name.lower(), None
        return answer.receipt.transfer.outcome.name.lower(), str(answer.receipt.leaf.transaction_id)

    return submit_transfer


def connect_file(cluster, directory):
    gateway = Gateway(cluster, "bank01", directory / "token")

    def submit_transfer(reference, amount, mode, created_at):
        text = f"{CSV_HEADER}{reference},{created_at.isoformat()},bank01,bank02,{amount},EUR\n"
        status, report = gateway.send_request("POST", f"/v1/transfers?mode={mode}", text, "text/csv")
        assert status == 200, report
        (row,) = csv.DictReader(report.splitlines())
        if row["status"] != "rejected":
            return row["status"], row["transaction_id"] or None
        assert row["reason_code"] == "AM05", row
        return ("duplicate", row["transaction_id"]) if row["transaction_id"] else ("refused", None)

    return submit_transfer


@pytest.mark.parametrize(
    "connect_interface", [connect_command, connect_gateway, connect_python, connect_file]
)
def test_interface_follows_the_table(start_cluster, tmp_path, connect_interface):
    cluster = start_cluster("--duplicate-window", 120 * 3600, replicas=1)
    rows = [row for row in ROWS if row["age"] is not None or connect_interface is not connect_file]
    references = [str(uuid.uuid4()) if row["reference"] == "uuid" else uuid.uuid4().hex for row in rows]
    client, start_time = cluster.connect_client("bank01"), get_current_time()

    def get_time(age):
        return None if age is None else start_time - timedelta(hours=age)

    originals = client.submit_transfers(
        [
            Transfer(
                reference,
                "bank01",
                "bank02",
                100,
                "EUR",
                get_time(row["original_age"]),
                mode="queue" if row["original_mode"] == "queue" else None,
            )
            for reference, row in zip(references, rows)
        ]
    )
    assert all(answer.is_settled for answer in originals)
    apply_change(cluster, "--duplicate-window", 24 * 3600)
    submit_transfer = connect_interface(cluster, tmp_path)
    wrong_answers = []
    for reference, row, original in zip(references, rows, originals):
        amount = "1.00" if row["has_same_content"] else "2.00"
        request = (reference, amount, row["mode"], get_time(row["age"]))
        answer, repeated_answer = submit_transfer(*request), submit_transfer(*request)
        decision, transaction_id = answer
        if decision == "settled":
            decision = "replay" if transaction_id.endswith(f".{original.receipt.index}") else "new"
        if decision != row["expected"] or repeated_answer != answer:
            wrong_answers.append((row, answer, repeated_answer))
    assert wrong_answers == []
    payment_count = len(rows) + sum(row["expected"] == "new" for row in rows)
    assert client.get_balance("bank01", "EUR").balance_minor == -100 * payment_count
