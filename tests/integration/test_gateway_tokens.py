"""The gateway's bearer tokens: their scopes, and changes of their file while it runs."""

import json
import time

import pytest

from support.gateway import Gateway
from support.programs import wait_until

READER, PAYER, MONITOR, SUCCESSOR = (letter * 32 for letter in "rpms")
TRANSFER = {"reference": "a", "creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
# Unlike "/metrics", this spelling needs a token even from a loopback address.
ROUTES = [("GET", "/v1/balances/EUR", None), ("POST", "/v1/transfers", TRANSFER), ("GET", "/metrics?", None)]


def write_tokens(path, text):
    path.touch(0o600)
    path.write_text(text)


def get_statuses(gateway, token):
    headers = {"Authorization": f"Bearer {token}"}
    return [gateway.send_request(*route, headers=headers)[0] for route in ROUTES]


def test_each_token_has_only_its_scopes(shared_cluster, tmp_path):
    text = f"\ufeff# Reports\r\n{READER} read\r\n\r\n{PAYER}\tSubmit, read\r\n{MONITOR} metrics"
    write_tokens(tmp_path / "token", text)
    gateway = Gateway(shared_cluster, "bank01", tmp_path / "token")
    assert get_statuses(gateway, READER) == [200, 403, 403]
    assert get_statuses(gateway, MONITOR) == [403, 403, 200]
    assert shared_cluster.connect_client("bank01").get_balance("bank01", "EUR").balance_minor == 0
    assert get_statuses(gateway, PAYER) == [200, 200, 403]
    for token in (f"{READER} read", "# Reports", ""):
        assert get_statuses(gateway, token) == [401] * 3


def test_rotation_needs_no_restart_and_no_defect_of_the_file_keeps_a_token(shared_cluster, tmp_path):
    path = tmp_path / "token"
    gateway = Gateway(shared_cluster, "bank03", path)
    connection = gateway.open_connection()

    def read_balance(token):
        connection.request("GET", "/v1/balances/EUR", headers={"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        response.read()
        return response.status

    def wait_for_status(token, status):
        wait_until(lambda: read_balance(token) == status, f"the status is {status}")

    assert get_statuses(gateway, gateway.token) == [200] * 3
    write_tokens(path, f"{path.read_text()}{SUCCESSOR} read,submit\n")
    wait_for_status(SUCCESSOR, 200)
    assert read_balance(gateway.token) == 200
    write_tokens(path, f"#{gateway.token} read,submit\n{SUCCESSOR} read\n{READER} raed\n")
    wait_for_status(gateway.token, 401)
    assert [read_balance(token) for token in (SUCCESSOR, READER, f"#{gateway.token}")] == [200, 401, 401]
    path.chmod(0o644)
    wait_for_status(SUCCESSOR, 401)
    path.chmod(0o600)
    wait_for_status(SUCCESSOR, 200)
    path.unlink()
    wait_for_status(SUCCESSOR, 401)


@pytest.mark.parametrize("text, status", [(f"{READER} read", 401), (f"{READER} read\n{PAYER} read", 403)])
def test_token_that_is_revoked_before_the_body_arrives_cannot_pay(shared_cluster, tmp_path, text, status):
    write_tokens(tmp_path / "token", PAYER)
    gateway = Gateway(shared_cluster, "bank01", tmp_path / "token")
    body = json.dumps(TRANSFER).encode()
    headers = {"Authorization": f"Bearer {PAYER}", "Content-Type": "application/json"}
    connection = gateway.open_connection()
    connection.request(
        "POST", "/v1/transfers", headers=headers | {"Content-Length": len(body), "Expect": "100-continue"}
    )
    assert connection.sock.recv(4096).startswith(b"HTTP/1.1 100")
    write_tokens(tmp_path / "token", text)
    wait_until(lambda: get_statuses(gateway, READER)[0] == 200, "the gateway has reloaded the file")
    connection.send(body)
    assert connection.getresponse().status == status


@pytest.mark.parametrize(
    "text, message",
    [
        (f"{READER} read\n{PAYER}\n", "line 2: each token after the first needs its scopes"),
        (f"{READER} {PAYER}\n", "line 1: a scope is not one of read, submit, metrics"),
        (f"{READER} read\n{READER} submit\n", "line 2: an earlier line has the same token"),
        ("short read\n", "at least 16"),
        ("# No token\n", "there is no token"),
    ],
)
def test_invalid_file_prevents_the_start(shared_cluster, tmp_path, text, message):
    write_tokens(tmp_path / "token", text)
    arguments = ("--member", "bank01", "--token-file", tmp_path / "token", "--port", 0)
    error = shared_cluster.run_command("gateway", *arguments, check=False).stderr
    assert message in error and READER not in error and PAYER not in error


@pytest.mark.parametrize(
    "token, method, status", [(READER, "POST", 403), (MONITOR, "POST", 403), (READER, "GET", 200)]
)
def test_unfinished_uploads_of_other_scopes_stop_no_payment(shared_cluster, tmp_path, token, method, status):
    write_tokens(tmp_path / "token", f"{READER} read\n{MONITOR} metrics\n{PAYER} submit\n")
    gateway = Gateway(shared_cluster, "bank04", tmp_path / "token")
    connections = [gateway.open_connection() for _ in range(20)]
    for connection in connections:
        connection.putrequest(method, "/v1/transfers?reference=a")
        connection.putheader("Authorization", f"Bearer {token}")
        connection.putheader("Transfer-Encoding", "chunked")
        connection.endheaders(b"1\r\n[\r\n")
    headers = {"Authorization": f"Bearer {PAYER}"}
    assert gateway.send_request("POST", "/v1/transfers", TRANSFER, headers=headers)[0] == 200
    responses = [connection.getresponse() for connection in connections]
    assert {(response.status, response.will_close) for response in responses} == {(status, True)}


@pytest.mark.parametrize("has_changing_comment", [False, True])
def test_removed_token_is_revoked_while_its_file_keeps_being_replaced(
    shared_cluster, tmp_path, has_changing_comment
):
    path, new_path = tmp_path / "token", tmp_path / "token.new"
    write_tokens(path, f"{READER} read\n{SUCCESSOR} read\n")
    gateway = Gateway(shared_cluster, "bank01", path)
    for count in range(1000):
        write_tokens(new_path, f"# {count * has_changing_comment}\n{SUCCESSOR} read\n")
        new_path.replace(path)
        statuses = [get_statuses(gateway, token)[0] for token in (READER, SUCCESSOR)]
        if statuses != [200, 200]:
            break
        time.sleep(0.01)
    assert statuses == [401, 200]
