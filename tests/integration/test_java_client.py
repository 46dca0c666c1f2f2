"""The Java client against real gateways, and against one whose answers a proxy alters."""

import base64
import json
import threading
import uuid
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lemark import Transfer
from support.gateway import Gateway
from support.governance import apply_change
from support.java import JavaError
from support.payments import create_transfers, format_pacs008, get_current_time, load_bics
from support.programs import TIMEOUT_SECONDS, find_free_ports, wait_until
from support.queued_payments import QUEUED_AMOUNT, fund_member, get_balance_minor
from support.recovery import back_up_replica, recover_ledger


def create_payment(reference, **changes):
    fields = {"debtor": "bank01", "creditor": "bank02", "amount": "1.00", "currency": "EUR"}
    return {"reference": reference, "created_at": get_current_time().isoformat(), **fields, **changes}


def submit_payment(java, payment):
    return java.call_method("submit", payments=[payment])[0]


def read_feed(java, method, cursor):
    """Returns the entries up to the end, and the cursor after them."""
    entries, page = [], {"next_cursor": cursor, "is_at_end": False}
    while not page["is_at_end"]:
        page = java.call_method(method, cursor=page["next_cursor"])
        entries += page["entries"]
    return entries, page["next_cursor"]


@pytest.fixture(scope="module")
def gateway(shared_cluster, tmp_path_factory):
    return Gateway(shared_cluster, "bank01", tmp_path_factory.mktemp("gateway") / "token")


class ProxyHandler(BaseHTTPRequestHandler):
    """Passes each request to the server's gateway, and its JSON answer through the server's alter_answer."""

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.bodies.append(body)
        status, answer = self.server.gateway.send_request(self.command, self.path, body or None)
        if not isinstance(answer, str):
            status, answer = self.server.alter_answer(status, answer)
        if status is None:
            return
        data = (answer if isinstance(answer, str) else json.dumps(answer or "truncated")).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(data) + (answer is None)))
        self.end_headers()
        self.wfile.write(data)
        if answer is None:
            self.rfile.read()  # The body stalls until the client closes the connection.

    do_GET = do_POST = forward_request


@pytest.fixture
def proxy(java, shared_cluster, gateway):
    with ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        server.gateway, server.bodies, server.alter_answer = gateway, [], lambda *response: response
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        java.connect_client(shared_cluster, "bank01", gateway.token, server.url)
        yield server
        server.shutdown()


def test_payments_have_typed_results(java, shared_cluster, gateway):
    java.connect_client(shared_cluster, "bank01", gateway.token, gateway.url + "/")
    uetr_payment = create_payment(str(uuid.uuid4()).upper(), amount="1E+1")
    payments = [
        create_payment(' a+b/../ "c"&d=% ', payload="東京 😀", amount="12.500"),
        uetr_payment,
        create_payment("unfunded", amount=QUEUED_AMOUNT),
        create_payment("old", created_at=(get_current_time() - timedelta(days=30)).isoformat()),
    ]
    assert java.call_method("find", payment=payments[0])["status"] == "UNKNOWN"
    results = java.call_method("submit", payments=payments)
    assert [(result["status"], result["reason"]) for result in results] == [
        ("SETTLED", ""),
        ("SETTLED", ""),
        ("REJECTED", "AM04"),
        ("EXPIRED", ""),
    ]
    uetr_payment["created_at"] = get_current_time().isoformat()
    for payment, result in zip(payments[:3], results):
        replay = submit_payment(java, payment)
        assert replay["is_replay"] and replay["index"] == result["index"]
        assert java.call_method("find", payment=payment)["index"] == result["index"]
    for payment in payments[:2]:
        assert submit_payment(java, {**payment, "amount": "2.00"})["status"] in ("REJECTED", "REFUSED")
    assert java.call_method("get_balance", account="bank01") == "-22.50"
    payloads = {entry["index"]: entry["payload"] for entry in read_feed(java, "read_outgoing", 0)[0]}
    assert payloads[results[0]["index"]] == "東京 😀"
    for changes, cause in [
        ({"amount": "1.001"}, "invalid_argument"),
        ({"amount": "-1"}, "negative"),
        ({"amount": "1E+999999999"}, "18 digits"),
        ({"reference": "a\nb"}, "printable ASCII"),
        ({"payload": "\ud800"}, "surrogate"),
    ]:
        with pytest.raises(JavaError, match=cause):
            submit_payment(java, create_payment("invalid") | changes)


def test_wrong_settings_have_clear_errors(java, shared_cluster, gateway):
    closed_url = f"http://127.0.0.1:{find_free_ports(1)[0]}"
    for token, url, changes, cause in [
        ("wrong", gateway.url, {}, "unauthenticated"),
        (f"{gateway.token} read", gateway.url, {}, "without its scopes$"),
        (gateway.token, closed_url, {"timeout_ms": 300}, "unavailable: the outcome is unknown"),
        (gateway.token, "http://gateway.invalid", {}, "must use https"),
    ]:
        with pytest.raises(JavaError, match=cause):
            java.connect_client(shared_cluster, "bank01", token, url, **changes)
            java.call_method("get_balance", account="bank01")


def test_lost_answers_are_retried_with_the_same_request(java, shared_cluster, gateway, proxy):
    java.connect_client(shared_cluster, "bank01", gateway.token, proxy.url, attempt_timeout_ms=2000)
    failures = [(None, None), (200, None), (502, "<html>Bad Gateway</html>"), (429, {"error": {}})]
    proxy.alter_answer = lambda *response: failures.pop() if failures else response
    result = submit_payment(java, create_payment("retried", creditor="bank04", currency="USD"))
    assert (result["status"], result["is_replay"]) == ("SETTLED", True)
    assert len(proxy.bodies) >= 5 and len(set(proxy.bodies)) == 1
    assert shared_cluster.connect_client("bank04").get_balance("bank04", "USD").balance_minor == 100


def test_answer_counts_only_with_the_receipt_of_the_payment(java, shared_cluster, proxy):
    payment = create_payment("checked", currency="USD", payload="text")
    settled = submit_payment(java, payment)["text"]
    other_member = shared_cluster.connect_client("bank03")
    foreign = other_member.submit_transfer(Transfer("checked", "bank03", "bank02", 100, "USD")).receipt

    def expect_error(asked_payment, answer, cause):
        proxy.alter_answer = lambda *_: (200, answer)
        with pytest.raises(JavaError, match=f"unverified_answer: .*{cause}"):
            java.call_method("find", payment=asked_payment)

    for changes, cause in [
        ({"reference": "other"}, "reference"),
        ({"debtor": "bank01/a"}, "debtor account"),
        ({"creditor": "bank03"}, "creditor account"),
        ({"amount": "1.01"}, "amount"),
        ({"currency": "EUR"}, "currency"),
        ({"payload": ""}, "payload"),
        ({"created_at": get_current_time().isoformat()}, "created_at"),
    ]:
        expect_error(payment | changes, {"status": "committed", "receipt": settled}, cause)
    expect_error(payment, {"status": "committed", "receipt": foreign.format_text()}, "payer")
    expect_error(payment, {"status": "committed", "outcome": "settled"}, "no receipt")
    expect_error(payment, {"status": "committed", "receipt": settled.replace("term ", "term 1")}, "signature")
    expect_error(payment, "<html>", "not a gateway's")

    forged_fields = {"status": "committed", "outcome": "settled"}
    proxy.alter_answer = lambda _, answers: (200, [answers[0] | forged_fields])
    queued = create_payment("forged", currency="USD", amount=QUEUED_AMOUNT, is_queued=True)
    assert submit_payment(java, queued)["status"] == "OPEN"
    rejected = create_payment("forged-rejection", currency="USD", amount=QUEUED_AMOUNT)
    assert submit_payment(java, rejected)["status"] == "REJECTED"


def test_feed_refuses_repeated_foreign_and_altered_entries(java, shared_cluster, gateway, proxy):
    payer, bics = shared_cluster.connect_client("bank04"), load_bics(shared_cluster)
    message = format_pacs008(bics["bank04"], bics["bank01"], {"T": "1000000.00"}).encode()
    payer.submit_transfer(Transfer("in-0", "bank04", "bank01", 1, "USD", payload=b"text"))
    payer.submit_transfer(Transfer("in-1", "bank04", "bank01", 1, "USD", payload=message))
    foreign = payer.submit_transfer(Transfer("foreign", "bank04", "bank03", 1, "USD")).receipt
    rejected = payer.submit_transfer(Transfer("rejected", "bank04", "bank01", 10**17, "USD")).receipt
    first, second = read_feed(java, "read_incoming", 0)[0]
    assert (first["payload"], second["payload"]) == ("text", None) and "1000000.00" in second["payload_error"]
    assert java.call_method("find_incoming", payer="bank04", reference="in-0")["index"] == first["index"]
    lookup = {"payer": "bank04", "reference": "rejected"}
    created_at = rejected.transfer.created_at.isoformat()
    assert java.call_method("find_incoming", **lookup, created_at=created_at) is None
    with pytest.raises(JavaError, match="created_at_required"):
        java.call_method("find_incoming", **lookup)

    page = gateway.send_request("GET", "/v1/incoming-payments?receipt=true&payloads=true")[1]
    entry = page["payments"][0]
    revocation = {"code": "revoked_cursor", "resume_cursor": 0, "first_revoked_index": 1}
    for cursor, changes, cause in [
        (0, {"payments": [entry, entry]}, "after index"),
        (first["cursor"], {}, "after index"),
        (0, {"payments": [entry | {"cursor": entry["cursor"] + 1}]}, "cursor of entry"),
        (0, {"next_cursor": entry["cursor"]}, "precedes"),
        (0, {"payments": [entry | {"payload_base64": base64.b64encode(b"other").decode()}]}, "digest"),
        (0, {"payments": [entry | {"receipt": foreign.format_text()}]}, "not a settled payment to bank01"),
        (0, {"payments": [entry | {"receipt": rejected.format_text()}]}, "not a settled payment to bank01"),
        (first["cursor"], {"error": revocation}, "no disaster recovery"),
    ]:
        proxy.alter_answer = lambda *_: (409 if "error" in changes else 200, page | changes)
        with pytest.raises(JavaError, match=f"unverified_answer: .*{cause}"):
            java.call_method("read_incoming", cursor=cursor)
    proxy.alter_answer = lambda *_: (200, entry)
    with pytest.raises(JavaError, match="its reference is"):
        java.call_method("find_incoming", payer="bank04", reference="in-1")


def test_open_payment_is_settled_only_by_its_final_receipt(java, cluster, tmp_path):
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    java.connect_client(cluster, "bank01", gateway.token, gateway.url)
    kept, cancelled = (create_payment(name, amount=QUEUED_AMOUNT, is_queued=True) for name in "ab")
    results = java.call_method("submit", payments=[kept, cancelled])
    assert [result["status"] for result in results] == ["OPEN", "OPEN"]
    assert java.call_method("find", payment=kept)["status"] == "OPEN"
    assert read_feed(java, "read_outgoing", 0)[0] == []
    with pytest.raises(JavaError, match="its amount is"):
        java.call_method("cancel", payment=kept | {"amount": "1.00"})
    wait_until(lambda: java.call_method("cancel", payment=cancelled)["reason"] == "DS02", "b is cancelled")
    # The final receipt has a configuration that the client has not seen.
    apply_change(cluster, "--debit-cap", "bank04:EUR=1.00")
    fund_member(cluster, "bank01", "bank03")
    wait_until(lambda: java.call_method("find", payment=kept)["status"] == "SETTLED", "a settles")
    assert java.call_method("cancel", payment=kept)["status"] == "SETTLED"
    assert [entry["verdict"] for entry in read_feed(java, "read_outgoing", 0)[0]] == ["rejected", "settled"]


def test_payments_and_the_feed_continue_across_restarts_of_the_gateway(java, cluster, tmp_path):
    port, closed_port = find_free_ports(2)
    gateway = Gateway(cluster, "bank01", tmp_path / "token", port=port)
    java.connect_client(cluster, "bank01", gateway.token, f"http://127.0.0.1:{closed_port}", gateway.url)
    payer, references, cursor = cluster.connect_client("bank02"), [], 0
    for number in range(3):
        payments = [create_payment(f"{number}-{index}", creditor="bank03") for index in range(1000)]
        java.start_call("submit", payments=payments)
        # The gateway is killed after the first payment has settled, so mostly before its response.
        wait_until(lambda: get_balance_minor(cluster, "bank03") > number * 100_000, "a payment settles")
        gateway.process.kill()
        gateway.process.wait(TIMEOUT_SECONDS)
        payer.submit_transfers(create_transfers(f"in{number}-", 600, "bank02", "bank01"))
        gateway = Gateway(cluster, "bank01", tmp_path / "token", port=port)
        assert [result["status"] for result in java.finish_call()] == ["SETTLED"] * 1000
        # The consumer stores only a part of what it has read.
        entries = read_feed(java, "read_incoming", cursor)[0][:300]
        references += [entry["reference"] for entry in entries]
        cursor = entries[-1]["cursor"]
    references += [entry["reference"] for entry in read_feed(java, "read_incoming", cursor)[0]]
    assert references == [f"in{number}-{index}" for number in range(3) for index in range(600)]
    assert get_balance_minor(cluster, "bank03") == 300_000


def test_disaster_recovery_revokes_the_cursor_and_the_receipt(java, cluster, tmp_path):
    gateway = Gateway(cluster, "bank02", tmp_path / "token")
    java.connect_client(cluster, "bank02", gateway.token, gateway.url)
    kept, lost, later = create_transfers("in", 3)
    payer = cluster.connect_client("bank01")
    kept_receipt = payer.submit_transfer(kept).receipt
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept_receipt.index)
    payer.submit_transfers(create_transfers("other", 20, creditor="bank03") + [lost])
    entries, cursor = read_feed(java, "read_incoming", 0)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    cluster.connect_client("bank01").submit_transfer(later)

    with pytest.raises(JavaError, match="RevokedCursorException") as error:
        read_feed(java, "read_incoming", cursor)
    assert entries[0]["index"] < error.value.response["first_revoked_index"] <= entries[1]["index"]
    resumed, cursor = read_feed(java, "read_incoming", error.value.response["resume_cursor"])
    assert [entry["reference"] for entry in resumed] == [later.reference] and cursor > 2**47
    assert read_feed(java, "read_incoming", resumed[0]["cursor"])[0] == []
    (tmp_path / kept.reference).write_text(kept_receipt.format_text())
    (tmp_path / lost.reference).write_text(entries[1]["text"])
    assert java.get_verdict(cluster.genesis_path, tmp_path / kept.reference, None) == "settled"
    with pytest.raises(JavaError, match="RevokedReceiptException"):
        java.verify_receipt(cluster.genesis_path, tmp_path / lost.reference)
