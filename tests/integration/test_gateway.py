"""`lemark gateway` against a running cluster. Every JSON response is checked against docs/openapi.yaml."""

import json
import os
import resource
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from urllib.parse import quote
from xml.etree import ElementTree

import pytest

from lemark import Verifier
from support.checked_gateway import CheckedGateway
from support.client_proxy import start_client_proxies
from support.gateway import Gateway
from support.payments import CSV_HEADER, format_pacs008, get_current_time, load_bics
from support.programs import TIMEOUT_SECONDS, wait_until


@pytest.fixture(scope="module")
def gateway(shared_cluster, tmp_path_factory):
    return CheckedGateway(shared_cluster, "bank01", tmp_path_factory.mktemp("gateway") / "token")


def create_transfer(reference, **fields):
    return {
        "reference": reference,
        "creditor_account": "bank02",
        "amount": "12.50",
        "currency": "EUR",
        **fields,
    }


@pytest.mark.sanitizer
def test_repeated_request_pays_once_and_has_a_valid_receipt(gateway, shared_cluster):
    reference = "a/b c+%?"
    transfer = create_transfer(reference, currency="GBP", payload="<b>é</b>")
    with ThreadPoolExecutor(8) as executor:
        answer, *other_answers = executor.map(gateway.post_transfers, [transfer] * 16)
    assert sum(item.pop("is_replay") for item in [answer, *other_answers]) == 15
    assert answer["outcome"] == "settled" and other_answers == [answer] * 15
    assert gateway.read_resource("/v1/balances/GBP")["balance"] == "-12.50"
    assert gateway.read_resource(f"/v1/transfers/{quote(reference, '')}") == answer
    assert gateway.read_resource(f"/v1/transactions/{answer['transaction_id']}") == answer
    assert gateway.read_resource(f"/v1/transactions/{answer['transaction_id']}/payload") == "<b>é</b>"
    receipt = Verifier.load_files(shared_cluster.genesis_path).verify_receipt(
        gateway.read_resource(f"/v1/receipts/{quote(reference, '')}")
    )
    assert receipt.transfer.reference == reference
    assert gateway.post_transfers({**transfer, "amount": "13"})["reason_code"] == "AM05"


def test_array_has_an_answer_and_a_receipt_per_transfer(gateway, shared_cluster):
    transfers = [create_transfer(f"array{index}") for index in range(50)]
    transfers += [
        create_transfer("unknown", creditor_account="nobody"),
        create_transfer("old", created_at="2020-01-01T00:00:00Z"),
    ]
    answers = gateway.post_transfers(transfers, "?receipt=true")
    assert [answer["reference"] for answer in answers] == [transfer["reference"] for transfer in transfers]
    assert answers[-2]["reason_code"] == "AC01" and answers[-1]["status"] == "expired"
    verifier = Verifier.load_files(shared_cluster.genesis_path)
    assert all(
        verifier.verify_receipt(answer["receipt"]).transfer.reference == answer["reference"]
        for answer in answers[:-1]
    )


def test_json_number_is_read_without_floating_point(gateway):
    body = json.dumps(create_transfer("number", currency="USD")).replace('"12.50"', "9007199254740993.01")
    assert gateway.post_transfers(body)["amount_minor"] == 900719925474099301


def test_iso20022_and_csv_bodies(gateway, shared_cluster):
    bics = load_bics(shared_cluster)
    report = gateway.post_transfers(
        format_pacs008(bics["bank01"], bics["bank02"], {"xml": "1"}), content_type="application/xml"
    )
    assert ElementTree.fromstring(report).findtext(".//{*}TxSts") == "ACSC"
    report = gateway.post_transfers(
        f"{CSV_HEADER}@csv,{get_current_time():%F},bank01,bank02,1,EUR",
        content_type="Text/CSV; charset=utf-8",
    )
    assert report.splitlines()[1].startswith("'@csv,settled,")


def test_feed_from_now_returns_its_cursor_without_waiting(gateway):
    """A retry after a wait of a second would resolve `now` again, and skip the payments of that second."""

    def returns_without_waiting():
        start_time = time.monotonic()
        page = gateway.read_resource("/v1/incoming-payments?cursor=now&wait=true")
        return page["payments"] == [] and time.monotonic() - start_time < 0.9

    assert any(returns_without_waiting() for _ in range(20))


def test_incoming_payments_are_paged_by_cursor(gateway, shared_cluster, tmp_path):
    creditor = CheckedGateway(shared_cluster, "bank04", tmp_path / "token")
    cursor = creditor.read_resource("/v1/incoming-payments?cursor=now")["next_cursor"]
    creditor.post_transfers(create_transfer("outgoing"))
    for index, amount in enumerate(["1", "0", "2", "3"]):
        gateway.post_transfers(create_transfer(f"incoming{index}", creditor_account="bank04", amount=amount))
    amounts, page = [], {"next_cursor": cursor, "is_at_end": False}
    while not page["is_at_end"]:
        page = creditor.read_resource(
            f"/v1/incoming-payments?cursor={page['next_cursor']}&limit=2&receipt=true&wait=true"
        )
        amounts += [payment["amount"] for payment in page["payments"]]
    assert amounts == ["1.00", "2.00", "3.00"]


@pytest.mark.parametrize(
    "body, cause",
    [
        (create_transfer("bad", amount="1,250"), "amount"),
        (create_transfer("bad", amount="1.005"), "decimal places"),
        (create_transfer("bad", amount=-1), "amount"),
        (create_transfer("bad", ammount="1"), 'field "ammount"'),
        (create_transfer("bad", currency="CHF"), "CHF"),
        (create_transfer("bad", created_at="2999-01-01T00:00:00Z"), "in the future"),
        (create_transfer("bad", payload="x" * 70_000), "payload has 70000 bytes"),
        (create_transfer("b\u00e4d"), "printable ASCII"),
        ([create_transfer("bad"), {"reference": "other"}], "array index 1: creditor_account is missing"),
        ([create_transfer("bad")] * 2, "is repeated"),
        ([create_transfer(f"bad{index}") for index in range(10_001)], "at most 10000"),
        ('{"amount": "1", "amount": "1000"}', "amount is repeated"),
        pytest.param("[" * 100_000, "expected a transfer object", id="nested"),
        (b'{"reference": "\xff', "malformed JSON"),
        (json.dumps(create_transfer("bad")).encode() + b"\0{}", "is zero"),
        ([], "no transfers"),
    ],
)
def test_bad_json_is_refused_with_its_cause(gateway, body, cause):
    status, answer = gateway.send_request("POST", "/v1/transfers", body)
    assert status == 400 and cause in answer["error"]["message"]
    assert gateway.read_resource("/v1/transfers/bad") == {"status": "unknown"}


@pytest.mark.parametrize(
    "method, path, options, expected_status",
    [
        ("GET", "/v1/balances/EUR", {"headers": {"Authorization": ""}}, 401),
        ("GET", "/v1/balances/EUR", {"headers": {"Authorization": "Bearer wrong"}}, 401),
        ("GET", "/v1/balances/EUR?account=bank02", {}, 403),
        ("GET", "/v1/balances/EUR?account=bank01/absent", {}, 404),
        ("GET", "/v1/balances/EUR?acount=bank02", {}, 400),
        ("GET", "/v1/receipts/absent", {}, 404),
        ("GET", "/v1/transfers/%zz", {}, 400),
        ("GET", "/v1/incoming-payments?cursor=999999999", {}, 400),
        ("GET", "/", {}, 404),
        ("DELETE", "/v1/transfers/a", {}, 405),
        ("POST", "/v1/transfers", {"body": "a=1", "content_type": "text/plain"}, 415),
        (
            "POST",
            "/v1/transfers",
            {"body": "<!DOCTYPE a [<!ENTITY b 'c'>]><a>&b;</a>", "content_type": "text/xml"},
            400,
        ),
        ("POST", "/v1/transfers", {"headers": {"Content-Length": str(1 << 30)}}, 413),
        (
            "POST",
            "/v1/transfers",
            {"body": b" " * (1 << 20), "headers": {"Authorization": "Bearer wrong"}},
            401,
        ),
    ],
)
def test_error_statuses(gateway, method, path, options, expected_status):
    assert gateway.send_request(method, path, **options)[0] == expected_status


@pytest.mark.sanitizer
def test_other_addresses_require_tls(shared_cluster, tmp_path):
    token_path, key_path, certificate_path = (
        tmp_path / "token",
        tmp_path / "key.pem",
        tmp_path / "certificate.pem",
    )
    result = shared_cluster.run_command(
        "gateway", "--member", "bank01", "--token-file", token_path, "--address", "0.0.0.0", check=False
    )
    assert result.returncode == 1 and "--tls-certificate" in result.stderr
    assert token_path.stat().st_mode & 0o077 == 0
    token_path.chmod(0o644)
    refusal = shared_cluster.run_command(
        "gateway", "--member", "bank01", "--token-file", token_path, check=False
    )
    assert refusal.returncode == 1 and "every user can read" in refusal.stderr
    token_path.chmod(0o600)
    request = "req -x509 -newkey ed25519 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1".split()
    subprocess.run(
        ["openssl", *request, "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True
    )
    gateway = Gateway(
        shared_cluster, "bank01", token_path, "--tls-certificate", certificate_path, "--tls-key", key_path
    )
    arguments = [
        "--noproxy",
        "*",
        "--cacert",
        certificate_path,
        "--oauth2-bearer",
        gateway.token,
        f"{gateway.url}/v1/balances/JPY",
    ]
    assert (
        '"balance":"0"'
        in subprocess.run(["curl", "-sS", *arguments], check=True, capture_output=True, text=True).stdout
    )
    gateway.process.terminate()
    assert gateway.process.wait(TIMEOUT_SECONDS) == 0


def test_metrics_need_no_token_from_ipv4_loopback_on_an_ipv6_socket(shared_cluster, tmp_path):
    key_path, certificate_path = tmp_path / "key.pem", tmp_path / "certificate.pem"
    request = "req -x509 -newkey ed25519 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1".split()
    subprocess.run(["openssl", *request, "-keyout", key_path, "-out", certificate_path], check=True)
    options = ("--address", "::ffff:127.0.0.1", "--tls-certificate", certificate_path, "--tls-key", key_path)
    gateway = Gateway(shared_cluster, "bank01", tmp_path / "token", *options)
    url = f"https://127.0.0.1:{gateway.url.rsplit(':', 1)[1]}/metrics"
    command = ["curl", "-s", "--noproxy", "*", "--cacert", certificate_path, "-w", "%{http_code}", url]
    assert subprocess.check_output(command, text=True).endswith("\n200")
    assert subprocess.check_output([*command, "-H", "Forwarded: for=unknown"], text=True).endswith("401")
    gateway.process.terminate()
    assert gateway.process.wait(TIMEOUT_SECONDS) == 0


def test_tls_key_of_another_algorithm_is_refused_at_the_start(shared_cluster, tmp_path):
    token_path = tmp_path / "token"
    token_path.write_text("x" * 40)
    token_path.chmod(0o600)
    for algorithm in ("ed25519", "ed448"):
        request = f"req -x509 -newkey {algorithm} -nodes -subj /CN=gateway -keyout {algorithm}.key -out"
        command = ["openssl", *request.split(), f"{algorithm}.pem"]
        subprocess.run(command, cwd=tmp_path, check=True, capture_output=True)
    refusal = shared_cluster.run_command(
        *("gateway", "--member", "bank01", "--token-file", token_path, "--port", 0),
        *("--tls-certificate", tmp_path / "ed25519.pem", "--tls-key", tmp_path / "ed448.key"),
        check=False,
        timeout=30,
    )
    assert refusal.returncode == 1 and "does not belong to the certificate" in refusal.stderr


def test_requests_survive_the_loss_of_the_leader_but_not_of_the_majority(cluster, tmp_path):
    gateway = CheckedGateway(cluster, "bank01", tmp_path / "token", "--timeout", TIMEOUT_SECONDS)
    leader = cluster.wait_for_leader()
    with ThreadPoolExecutor(8) as executor:
        futures = [
            executor.submit(gateway.post_transfers, create_transfer(f"r{index}")) for index in range(200)
        ]
        futures[20].result()
        cluster.kill_replicas(leader)
    assert {future.result()["outcome"] for future in futures} == {"settled"}
    assert gateway.read_resource("/v1/balances/EUR")["balance_minor"] == -200 * 1250
    cluster.kill_replicas(cluster.wait_for_leader([leader]))
    short_timeout_gateway = CheckedGateway(cluster, "bank01", tmp_path / "token", "--timeout", 0.2)
    assert short_timeout_gateway.send_request("POST", "/v1/transfers", create_transfer("late"))[0] == 503


def test_idle_connections_without_a_token_do_not_lock_out_the_caller(shared_cluster, tmp_path):
    gateway = CheckedGateway(shared_cluster, "bank01", tmp_path / "token")
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with ExitStack() as stack:
        caller = stack.enter_context(closing(gateway.open_connection()))
        for _ in range(2):
            caller.request("GET", "/v1/balances/EUR", headers={"Authorization": f"Bearer {gateway.token}"})
            assert "balance" in json.load(caller.getresponse())
            for _ in range(min(2100, hard_limit // 3)):
                stack.enter_context(closing(gateway.open_connection())).connect()
        gateway.read_resource("/v1/balances/EUR")
        descriptor_directory = f"/proc/{gateway.process.pid}/fd"
        wait_until(lambda: len(os.listdir(descriptor_directory)) < 1200, "idle connections are evicted")


def test_accepting_resumes_after_file_descriptors_ran_out(shared_cluster, tmp_path):
    gateway = CheckedGateway(shared_cluster, "bank01", tmp_path / "token")
    gateway.read_resource("/v1/balances/EUR")
    limits = resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    with ThreadPoolExecutor() as pool:
        balance = pool.submit(gateway.read_resource, "/v1/balances/EUR")
        with pytest.raises(TimeoutError):
            balance.result(timeout=0.5)
        resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, limits)
        assert balance.result()["account"] == "bank01"


def test_health_needs_a_second_replica_as_reads_do(cluster, tmp_path):
    with ExitStack() as stack:
        proxies = start_client_proxies(stack, cluster)
        target_port = proxies["r1"].target_port
        proxies["r1"].target_port = proxies["r2"].target_port = 0
        gateway = CheckedGateway(cluster, "bank01", tmp_path / "token", "--timeout", 4)
        assert gateway.send_request("GET", "/v1/balances/EUR")[0] == 503
        assert gateway.send_request("GET", "/healthz")[0] == 503
        proxies["r1"].target_port = target_port
        wait_until(lambda: gateway.send_request("GET", "/healthz")[0] == 200, "the gateway is healthy again")


def test_health_and_metrics_follow_the_majority_and_need_no_token(cluster, tmp_path):
    gateway = CheckedGateway(cluster, "bank01", tmp_path / "token")
    gateway.token = "wrong"
    wait_until(lambda: gateway.send_request("GET", "/healthz")[0] == 200, "the gateway is healthy")
    assert gateway.send_request("GET", "/v1/balances/EUR")[0] == 401
    assert 'lemark_gateway_responses_total{code="401"} 1\n' in gateway.read_resource("/metrics")
    cluster.kill_replicas("r0", "r1")
    wait_until(lambda: gateway.send_request("GET", "/healthz")[0] == 503, "the gateway is unhealthy")
    assert "\nlemark_gateway_healthy 0\n" in gateway.read_resource("/metrics")
    cluster.start_all()
    wait_until(lambda: gateway.send_request("GET", "/healthz")[0] == 200, "the gateway is healthy again")
