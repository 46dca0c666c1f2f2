"""The gateway's account list, statements, camt.054 and lookup of incoming payments."""

import base64
import time
from urllib.parse import quote
from xml.etree import ElementTree

import pytest

from lemark import Operation, Transfer, Verifier
from support.checked_gateway import CheckedGateway
from support.governance import apply_change
from support.messages import MessageSender, format_message, generate_uetr
from support.payments import create_transfers, get_current_time
from support.programs import run_lemark_json, wait_until
from support.queued_payments import queue_payment

MARKUP_REFERENCE = '</Ntry><a b="&amp;">]]>'
REMITTANCE_TEXT = "Tom &amp; Jerry &lt;/Ustrd&gt; 東京"


@pytest.fixture(scope="module")
def gateway(shared_cluster, tmp_path_factory):
    return CheckedGateway(shared_cluster, "bank02", tmp_path_factory.mktemp("gateway") / "token")


def open_accounts(client, names, currency="EUR"):
    transfers = [
        Transfer(f"open-{name}-{currency}", name, "", 0, currency, operation=Operation.OPEN_ACCOUNT)
        for name in names
    ]
    assert all(answer.is_settled for answer in client.submit_transfers(transfers))


def record_balance(gateway, account):
    status, answer = gateway.send_request("POST", f"/v1/balances/EUR?account={account}", "")
    assert (status, answer["outcome"]) == (200, "settled")
    return answer


def fetch_xml(gateway, path):
    """Returns the response's headers and its document."""
    connection = gateway.open_connection()
    connection.request("GET", path, headers={"Authorization": f"Bearer {gateway.token}"})
    with connection.getresponse() as response:
        assert (response.status, response.getheader("Content-Type")) == (200, "application/xml")
        result = response.headers, ElementTree.fromstring(response.read())
    connection.close()
    return result


def list_texts(element, name):
    return [item.text for item in element.iterfind(f".//{{*}}{name}")]


def test_account_list_skips_other_members_and_survives_a_snapshot(start_cluster, tmp_path):
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 4096})
    gateway, client = CheckedGateway(cluster, "bank02", tmp_path / "token"), cluster.connect_client("bank02")
    expected = [("bank02", currency.code) for currency in client.configuration.currencies]
    open_accounts(client, ["bank02/first"])
    # More than a replica scans in one call.
    open_accounts(cluster.connect_client("bank01"), [f"bank01/{index}" for index in range(17_000)])
    open_accounts(client, ["bank02/<last>", "bank02/first"], "USD")
    expected += [("bank02/first", "EUR"), ("bank02/<last>", "USD"), ("bank02/first", "USD")]
    client.submit_transfer(Transfer("funding", "bank02", "bank02/<last>", 250, "USD"))
    wait_until(
        lambda: cluster.get_metric("r0", "lemark_events_total", event="snapshot_certified"),
        "r0 has a snapshot",
    )
    cluster.kill_replicas("r0")
    cluster.start_replica("r0")
    cluster.stop_replica("r1")
    cluster.wait_until_healthy("r0", "r2")

    page = gateway.read_resource("/v1/accounts?balances=true")
    assert [(item["account"], item["currency"]) for item in page["accounts"]] == expected
    assert not page["has_more"] and page["accounts"][-2]["balance"] == "2.50"
    accounts, page = [], {"next_position": 0, "has_more": True}
    while page["has_more"]:
        page = gateway.read_resource(f"/v1/accounts?limit=2&position={page['next_position']}")
        assert len(page["accounts"]) <= 2
        accounts += page["accounts"]
    assert [(item["account"], item["currency"]) for item in accounts] == expected
    assert cluster.run_json("account", "list", "--member", "bank02")["accounts"] == accounts
    assert gateway.read_resource(f"/v1/accounts?position={2**64 - 1}")["accounts"] == []


def test_statement_equals_that_of_the_command_line(shared_cluster, gateway, tmp_path):
    account, client = "bank02/daily", shared_cluster.connect_client("bank02")
    path = f"/v1/statements/EUR?account={account}"
    open_accounts(client, [account])
    assert gateway.send_request("GET", path)[0] == 404
    payer = shared_cluster.connect_client("bank01")
    payer.submit_transfers(create_transfers("before", 2, creditor=account))
    opening = record_balance(gateway, account)
    assert opening["balance_minor"] == 3
    payer.submit_transfer(Transfer(MARKUP_REFERENCE, "bank01", account, 500, "EUR"))
    client.submit_transfer(Transfer("refund", account, "bank01", 100, "EUR"))
    closing_id = record_balance(gateway, account)["transaction_id"]
    last = payer.submit_transfer(Transfer("after", "bank01", account, 7, "EUR")).receipt

    period_path = f"{path}&opening={opening['transaction_id']}&closing={closing_id}"
    statement = gateway.read_resource(period_path)
    assert [(item["reference"], item["is_credit"], item["balance"]) for item in statement["entries"]] == [
        (MARKUP_REFERENCE, True, "5.03"),
        ("refund", False, "4.03"),
    ]
    (tmp_path / "statement").write_text(gateway.read_resource(f"{period_path}&format=proof"))
    options = ("--genesis", shared_cluster.genesis_path, "--camt053", tmp_path / "camt.xml")
    report = run_lemark_json("statement", "verify", tmp_path / "statement", *options)
    assert report["valid"] and all(report[name] == statement[name] for name in ("opening", "closing"))
    camt = gateway.read_resource(f"{period_path}&format=camt053")
    assert camt == (tmp_path / "camt.xml").read_text()
    assert list_texts(ElementTree.fromstring(camt), "Ustrd") == [MARKUP_REFERENCE, "refund"]

    first_time, last_time = (quote(statement["entries"][index]["ledger_time"]) for index in (0, -1))
    assert gateway.read_resource(f"{path}&from={first_time}&to={last_time}") == statement
    # No request with GET has recorded a balance.
    whole = gateway.read_resource(f"{path}&to=2999-12-31")
    assert (whole["entry_count"], whole["ends_before_period"]) == (5, True)
    assert whole["closing"]["transaction_id"] == str(last.leaf.transaction_id)
    for query, expected_status in [
        (f"&opening={closing_id}&closing={opening['transaction_id']}", 400),
        (f"&opening={last.leaf.transaction_id}", 400),
        (f"&closing={record_balance(gateway, 'bank02')['transaction_id']}", 400),
        (f"&opening={closing_id}&from=2027-01-01", 400),
        (f"&closing={closing_id}&to=2027-01-01", 400),
        ("&from=2027-01-02&to=2027-01-01", 400),
        ("&from=yesterday", 400),
        ("&closing=", 400),
        ("&closing=1.999999999", 404),
        ("&format=pdf", 400),
    ]:
        assert gateway.send_request("GET", path + query)[0] == expected_status, query
    assert gateway.send_request("GET", "/v1/statements/XXX")[0] == 400
    assert gateway.send_request("GET", "/v1/statements/EUR?account=bank01")[0] == 403


def test_incoming_payments_as_camt054_and_by_uetr(shared_cluster, gateway, tmp_path):
    sender, uetr = MessageSender(shared_cluster, tmp_path), generate_uetr()
    open_accounts(shared_cluster.connect_client("bank02"), ["bank02/<notified>"])
    cursor = gateway.read_resource("/v1/incoming-payments?cursor=now")["next_cursor"]
    transaction = sender.format_transaction(uetr, end_to_end_id="E&amp;1", text=REMITTANCE_TEXT)
    message = format_message("M1", [transaction])
    assert sender.send_text(message)[0].code == "ACSC"
    payer = shared_cluster.connect_client("bank01")
    payer.submit_transfer(Transfer(MARKUP_REFERENCE + "2", "bank01", "bank02/<notified>", 5, "EUR"))

    headers, camt = fetch_xml(gateway, f"/v1/incoming-payments?format=camt054&cursor={cursor}")
    assert camt.tag == "{urn:iso:std:iso:20022:tech:xsd:camt.054.001.08}Document"
    first, second = camt.findall(".//{*}Ntfctn")
    assert [list_texts(first, name) for name in ("UETR", "EndToEndId", "Ustrd", "Amt", "CdtDbtInd")] == [
        [uetr],
        ["E&1"],
        ["Tom & Jerry </Ustrd> 東京"],
        ["1.00"],
        ["CRDT"],
    ]
    assert second.findtext("{*}Acct/{*}Nm") == "bank02/<notified>"
    assert list_texts(second, "Ustrd") == [MARKUP_REFERENCE + "2"]
    path = f"/v1/incoming-payments?format=camt054&cursor={headers['Lemark-Next-Cursor']}"
    headers, camt = fetch_xml(gateway, path)
    assert headers["Lemark-Is-At-End"] == "true"
    assert (len(camt.findall(".//{*}Ntfctn")), camt.findall(".//{*}Ntry")) == (1, [])
    statement = fetch_xml(gateway, "/v1/statements/EUR?format=camt053")[1]
    entry = statement.findall(".//{*}Ntry")[-1]
    assert list(entry.itertext()) == list(first.find("{*}Ntry").itertext())

    path = f"/v1/incoming-payments/bank01?reference={uetr.upper()}&payloads=true&receipt=true"
    payment = gateway.read_resource(path)
    assert uetr in base64.b64decode(payment["payload_base64"]).decode()
    assert Verifier.load_files(shared_cluster.genesis_path).verify_receipt(payment["receipt"]).is_settled
    page = gateway.read_resource(f"/v1/incoming-payments?cursor={cursor}&payloads=true")
    assert page["payments"][0]["payload_base64"] == payment["payload_base64"]


def test_camt053_has_the_payloads_of_several_pages(shared_cluster, gateway, tmp_path):
    account, sender = "bank02/busy", MessageSender(shared_cluster, tmp_path)
    open_accounts(shared_cluster.connect_client("bank02"), [account])
    transfers = [Transfer(f"busy-{index}", "bank01", account, 100, "EUR") for index in range(5000)]
    expected = [transfer.reference for transfer in transfers]
    for index in range(1, len(transfers), 3):
        expected[index] = f"text {index}"
        transaction = sender.format_transaction(generate_uetr(), text=expected[index])
        transfers[index].payload = format_message("M", [transaction]).encode()
    shared_cluster.connect_client("bank01").submit_transfers(transfers)
    camt = fetch_xml(gateway, f"/v1/statements/EUR?account={account}&format=camt053")[1]
    assert list_texts(camt, "Ustrd") == expected


def test_lookup_finds_only_settled_payments_to_the_member(shared_cluster, gateway):
    payer = shared_cluster.connect_client("bank03")
    created_at, uetr = get_current_time(), generate_uetr()
    payer.submit_transfer(Transfer("a/ b", "bank03", "bank02", 1, "EUR", created_at))
    for reference in ("to-another", uetr):
        payer.submit_transfer(Transfer(reference, "bank03", "bank04", 1, "EUR", created_at))
    payer.submit_transfer(Transfer("rejected", "bank03", "bank02", 10**17, "EUR", created_at))
    queue_payment(shared_cluster, "open", debtor="bank03")
    assert gateway.read_resource("/v1/incoming-payments/bank03?reference=a%2F%20b")["outcome"] == "settled"

    def read_error(query):
        status, body = gateway.send_request("GET", f"/v1/incoming-payments/{query}")
        return status, body["error"]["code"]

    queries = [f"bank03?reference={name}" for name in ("to-another", "rejected", "open", "absent")]
    for query in [*queries, "bank04?reference=a%2F%20b", "nobody?reference=a"]:
        assert read_error(f"{query}&created_at={quote(created_at.isoformat())}") == (404, "payment_not_found")
        assert read_error(query) == (409, "created_at_required")
    for reference in (uetr, generate_uetr()):
        assert read_error(f"bank03?reference={reference}") == (404, "payment_not_found")
    for query in ("bank03", "bank03?reference=%00", "%2A?reference=a"):
        assert gateway.send_request("GET", f"/v1/incoming-payments/{query}")[0] == 400, query


def test_lookup_does_not_deny_a_payment_whose_reference_is_reused(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 3)
    gateway, payer = CheckedGateway(cluster, "bank02", tmp_path / "token"), cluster.connect_client("bank01")
    reuses = {"other": ("bank03", 1), "rejected": ("bank02", 10**17)}
    answers = payer.submit_transfers(Transfer(name, "bank01", "bank02", 5, "EUR") for name in reuses)
    time.sleep(10)  # The window, and the permitted lead of created_at.
    for (name, (creditor, amount_minor)), answer in zip(reuses.items(), answers):
        reuse = Transfer(name, "bank01", creditor, amount_minor, "EUR", get_current_time())
        assert answer.is_settled and payer.submit_transfer(reuse).receipt.index > answer.receipt.index
        path = f"/v1/incoming-payments/bank01?reference={name}"
        assert gateway.send_request("GET", path)[1]["error"]["code"] == "created_at_required"
        created_at = quote(answer.receipt.transfer.created_at.isoformat())
        assert gateway.read_resource(f"{path}&created_at={created_at}")["amount_minor"] == 5


def test_routes_require_their_scopes_and_the_history_is_current(cluster, tmp_path):
    token_path = tmp_path / "token"
    gateway = CheckedGateway(cluster, "bank02", token_path)
    record_balance(gateway, "bank02")
    tokens = {scope: scope.ljust(64, "0") for scope in ("read", "submit", "metrics")}
    with token_path.open("a") as token_file:
        token_file.write("".join(f"\n{token} {scope}\n" for scope, token in tokens.items()))

    def list_statuses(method, path):
        headers = ({"Authorization": f"Bearer {token}"} for token in tokens.values())
        return [gateway.send_request(method, path, headers=header)[0] for header in headers]

    wait_until(lambda: list_statuses("GET", "/v1/history") == [200, 200, 403], "the tokens are loaded")
    assert list_statuses("POST", "/v1/balances/EUR") == [403, 403, 403]
    for path in ("/v1/accounts", "/v1/statements/EUR", "/v1/incoming-payments?format=camt054"):
        assert list_statuses("GET", path) == [200, 403, 403]
    lookup_path = f"/v1/incoming-payments/bank01?reference={generate_uetr()}"
    assert list_statuses("GET", lookup_path) == [404, 403, 403]

    number = apply_change(cluster, "--debit-cap", "bank03:EUR=1.00")
    (tmp_path / "history.txt").write_text(gateway.read_resource("/v1/history"))
    assert Verifier.load_files(cluster.genesis_path, tmp_path / "history.txt").configuration.number == number
