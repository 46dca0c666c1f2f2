"""The liquidity queue over HTTP."""

from datetime import timedelta
from urllib.parse import quote

import pytest

from lemark import Verifier
from support.checked_gateway import CheckedGateway
from support.payments import CSV_HEADER, get_current_time
from support.queued_payments import (
    QUEUED_AMOUNT,
    QUEUED_AMOUNT_MINOR,
    fund_member,
    get_balance_minor,
    wait_until_ended,
)
from support.recovery import back_up_replica, recover_ledger


@pytest.fixture
def gateway(cluster, tmp_path):
    return CheckedGateway(cluster, "bank01", tmp_path / "token")


def create_payment(reference, **fields):
    payment = {"creditor_account": "bank02", "amount": QUEUED_AMOUNT, "currency": "EUR", "mode": "queue"}
    return {"reference": reference, **payment, **fields}


def post_command(gateway, command):
    return gateway.send_request("POST", f"/v1/open-payments/{command}", "")


def test_payment_has_status_202_until_it_ends(cluster, gateway):
    verifier, payment = Verifier.load_files(cluster.genesis_path), create_payment("a/b")
    status, opening = gateway.send_request("POST", "/v1/transfers", payment)
    assert (status, opening["status"], opening["outcome"]) == (202, "pending", "open")
    assert not opening.pop("is_replay") and opening["payment_state"] == "queued"
    assert gateway.read_resource("/v1/transfers?reference=a%2Fb") == opening
    status, text = gateway.send_request("GET", "/v1/receipts?reference=a%2Fb")
    assert status == 202 and verifier.verify_receipt(text).is_opening_event
    retries = [{**payment, "mode": "immediate"}, create_payment("funded", amount="0.01", currency="USD")]
    status, answers = gateway.send_request("POST", "/v1/transfers", retries)
    assert (status, answers[0], answers[1]["outcome"]) == (202, {**opening, "is_replay": True}, "settled")

    fund_member(cluster, "bank01", "bank03")
    wait_until_ended(cluster.connect_client("bank01"), "a/b")
    final = gateway.post_transfers(payment)
    assert (final["outcome"], final["is_replay"]) == ("settled", True) and "payment_state" not in final
    assert verifier.verify_receipt(gateway.read_resource("/v1/receipts?reference=a%2Fb")).is_settled
    status, body = post_command(gateway, "cancel?reference=a%2Fb")
    assert (status, body["error"]["entry"]["outcome"]) == (409, "settled")
    for query, expected in (("", ["settled"] * 2), ("?events=true", ["open", "settled", "settled"])):
        page = gateway.read_resource(f"/v1/outgoing-payments{query}")
        assert [entry["outcome"] for entry in page["payments"]] == expected
    assert get_balance_minor(cluster, "bank02") == QUEUED_AMOUNT_MINOR


def test_payments_are_listed_amended_and_cancelled(cluster, gateway):
    now = get_current_time()
    expires_at = (now + timedelta(days=3)).strftime("%Y-%m-%dT%H:%M:%S.000000Z")
    payment = create_payment("a", priority="urgent", expires_at=expires_at)
    assert gateway.send_request("POST", "/v1/transfers", payment)[0] == 202
    rows = f"{CSV_HEADER}b,{now.isoformat()},bank01,bank02,{QUEUED_AMOUNT},EUR\n"
    status, report = gateway.send_request("POST", "/v1/transfers?mode=queue&priority=high", rows, "text/csv")
    assert status == 202 and "\nb,open,," in report

    def list_payments(query=""):
        page = gateway.read_resource(f"/v1/open-payments{query}")
        return [(item["reference"], item["priority"]) for item in page["payments"]], page["has_more"]

    assert list_payments("?limit=1") == ([("a", "urgent")], True)
    first = gateway.read_resource("/v1/open-payments")["payments"][0]
    assert first["expires_at"] == expires_at
    assert list_payments(f"?after_index={first['index']}") == ([("b", "high")], False)
    status, body = post_command(gateway, f"amend?reference=b&priority=normal&expires_at={quote(expires_at)}")
    assert (status, body["outcome"]) == (200, "applied")
    assert post_command(gateway, "cancel?reference=a")[0] in (200, 202)
    wait_until_ended(cluster.connect_client("bank01"), "a")
    assert list_payments() == ([("b", "normal")], False)
    status, body = post_command(gateway, "cancel?reference=a")
    assert (status, body["reason_code"]) == (200, "DS02")
    for command, expected_status in [
        ("amend?reference=a&priority=high", 409),
        ("resume?pause_id=1", 409),
        ("cancel?reference=unknown", 404),
        ("cancel", 400),
        ("resume", 400),
        ("amend?reference=b", 400),
        ("amend?reference=b&priority=asap", 400),
    ]:
        assert post_command(gateway, command)[0] == expected_status, command
    requests = [("", {"mode": "hold"}), ("", {"mode": None, "priority": "high"}), ("?mode=queue", {})]
    for query, fields in requests:
        status, body = gateway.send_request("POST", f"/v1/transfers{query}", create_payment("c", **fields))
        assert status == 400 and "mode" in body["error"]["message"]


def test_paused_payment_is_resumed(cluster, gateway, tmp_path):
    index = gateway.send_request("POST", "/v1/transfers", create_payment("a"))[1]["index"]
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", index)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    gateway = CheckedGateway(cluster, "bank01", tmp_path / "token")
    assert gateway.read_resource("/v1/transfers/a")["payment_state"] == "paused"
    pause_id = gateway.read_resource("/v1/open-payments")["pause_id"]
    assert post_command(gateway, f"resume?pause_id={pause_id}")[0] == 200
    assert gateway.read_resource("/v1/transfers/a")["payment_state"] == "queued"
