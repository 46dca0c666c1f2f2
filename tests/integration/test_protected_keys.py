"""Keys on a PKCS#11 token, in encrypted files and behind a signer, through the commands and from Python."""

import base64
import os
import pty
import subprocess
import sys
import termios
import threading
import tomllib
from datetime import datetime, timedelta, timezone

import grpc
import pytest

import lemark
from lemark import external_signer, keys
from lemark.v1 import ledger_pb2
from support.fake_clock import FakeClock
from support.gateway import Gateway
from support.governance import apply_change
from support.programs import BIN_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_lemark, wait_until
from support.raw_client import CHANNEL_OPTIONS
from support.soft_token import MODULE_PATH, PIN, SoftToken


@pytest.fixture
def token(tmp_path, monkeypatch):
    return SoftToken(tmp_path / "hsm", monkeypatch)


def write_config(cluster, name, key_source, extra_lines=""):
    path = cluster.directory / f"{name}.protected.toml"
    path.write_text(
        f'genesis = "genesis.toml"\nname = "{name}"\nkey = "{key_source}"\nstate_directory = "client-state"\n'
        + extra_lines
    )
    return path


def move_keys_to_token(cluster, token, **roles):
    """Returns the config file of each party."""
    paths = [token.generate_key(role, name) for name, role in roles.items()]
    apply_change(cluster, *(argument for path in paths for argument in ("--rotate-key", path)))
    return [write_config(cluster, name, token.format_uri(name)) for name in roles]


def write_secret(path, content):
    path.touch(0o600)
    path.write_bytes(content)
    return path


def create_transfer(reference, debtor="bank01"):
    return lemark.Transfer(reference, debtor, "bank02", 100, "EUR", datetime.now(timezone.utc))


def run_on_terminal(command, answers):
    """Types each answer after a prompt. Returns the exit code and what the terminal has shown."""
    controller, terminal = pty.openpty()
    process = subprocess.Popen(
        ["setsid", "--ctty", "--wait", *map(str, command)],
        stdin=terminal,
        stdout=terminal,
        stderr=terminal,
        env={**os.environ, "PYTHONPATH": str(SOURCE_DIRECTORY / "sdk/python")},
    )
    os.close(terminal)
    output = b""
    with open(controller, "r+b", buffering=0) as stream:
        for answer_count, answer in enumerate(answers):
            while output.count(b"Enter the") <= answer_count or not output.endswith(b": "):
                output += stream.read(4096)
            # OpenSSL prints its prompt before it turns the echo off.
            wait_until(lambda: not termios.tcgetattr(controller)[3] & termios.ECHO, "the echo is off")
            stream.write(answer.encode() + b"\n")
        exit_code = process.wait(TIMEOUT_SECONDS)
        return exit_code, (output + stream.read(4096)).decode()


class WrappedKey:
    """A lemark.Signer that calls `on_sign` before each signature."""

    def __init__(self, cluster, name):
        self._key = lemark.load_signing_key(cluster.directory / "keys" / f"{name}.pem")
        self.on_sign = lambda: None

    def public_key(self):
        return self._key.public_key()

    def sign(self, data):
        return self.on_sign() or self._key.sign(data)


def test_every_role_works_with_its_key_on_a_token(cluster, token, tmp_path):
    member, governor, operator, auditor = move_keys_to_token(
        cluster, token, bank01="member", governor1="governor", operator="operator", auditor="auditor"
    )
    arguments = ("--from", "bank01", "--to", "bank02", "--amount", "1.00", "--currency", "EUR")
    assert "SETTLED" in run_lemark("transfer", "--config", member, *arguments).stdout

    change = tmp_path / "change.toml"
    run_lemark("governance", "propose", "--config", operator, "--add-currency", "XTS:2", "--output", change)
    run_lemark("governance", "sign", change, "--config", governor)
    cluster.run_command("governance", "sign", change, "--as", "governor2")
    assert "configuration 2" in run_lemark("governance", "submit", change, "--config", operator).stdout
    assert "r2" in run_lemark("replica", "list", "--config", operator).stdout
    validator_address = tomllib.loads(cluster.get_config_path("validator").read_text())["listen_address"]
    run_lemark("validator", "status", "--config", operator, "--validator", validator_address)
    run_lemark("checkpoint", "get", "--config", auditor, "--output", tmp_path / "checkpoint")
    assert "configuration 3" in run_lemark("governance", "freeze", "--config", member).stdout

    cluster.stop_all()
    audit = ("audit", "--genesis", cluster.genesis_path, cluster.directory / "data")
    key_options = ("--key", token.format_uri("auditor", False), "--passphrase-file", token.pin_path)
    run_lemark(*audit, *key_options, "--save-result", tmp_path / "audited")
    run_lemark(*audit, "--signer", "auditor", "--resume", tmp_path / "audited")


def test_calls_fail_while_the_token_is_removed_and_resume_when_it_returns(cluster, token, tmp_path):
    (config_path,) = move_keys_to_token(cluster, token, bank01="member")
    gateway = Gateway(cluster, "bank01", tmp_path / "token", config_path=config_path)
    body = {"reference": "a", "creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
    with lemark.Client.from_config(config_path, TIMEOUT_SECONDS) as client:
        assert client.submit_transfer(create_transfer("first")).is_settled
        token.remove_token()
        status, response = gateway.send_request("POST", "/v1/transfers", body)
        assert status == 503 and "the key cannot sign: no token is present" in response["error"]["message"]
        with pytest.raises(lemark.UnavailableError, match="the key cannot sign: no token is present"):
            client.submit_transfer(create_transfer("b"))
        wait_until(lambda: "no token" in str(gateway.send_request("GET", "/healthz")), "/healthz reports it")
        assert gateway.send_request("GET", "/v1/balances/EUR")[1]["balance"] == "-1.00"

        token.restore_token()
        assert gateway.send_request("POST", "/v1/transfers", body)[1]["outcome"] == "settled"
        assert client.submit_transfer(create_transfer("b")).is_settled
        wait_until(lambda: gateway.send_request("GET", "/healthz")[0] == 200, "the gateway is healthy")
        assert client.get_balance("bank01", "EUR").balance_minor == -300

        # A PIN that a token has refused is not sent again, even to a token that would accept it.
        token.remove_token()
        with pytest.raises(lemark.UnavailableError):
            client.submit_transfer(create_transfer("c"))
        wait_until(lambda: "no token" in str(gateway.send_request("GET", "/healthz")), "/healthz reports it")
        token.initialize_token("another-pin")
        with pytest.raises(lemark.UnavailableError, match="refused the PIN"):
            client.submit_transfer(create_transfer("c"))
        wait_until(lambda: "refused the PIN" in str(gateway.send_request("GET", "/healthz")), "it is refused")
        (token.directory / "replacement").rmdir()
        token.restore_token()
        with pytest.raises(lemark.UnavailableError, match="restart with the current PIN"):
            client.submit_transfer(create_transfer("c"))
        response = gateway.send_request("POST", "/v1/transfers", {**body, "reference": "d"})[1]
        assert "restart with the current PIN" in response["error"]["message"]


def test_unusable_uris_get_the_same_clear_error_from_commands_and_python(token, tmp_path):
    token.generate_key("member", "bank01")
    token.generate_key("member", "bank02")
    module = f"module-path={MODULE_PATH}"
    query = f"{module}&pin-source={token.pin_path}"
    wrong_pin_path = write_secret(tmp_path / "wrong", b"wrong-pin")
    empty_path = write_secret(tmp_path / "empty", b"\n")

    def expect_error(uri, message):
        arguments = ("--existing", "--name", "bank01", "--key", uri, "--output", tmp_path / "public.toml")
        result = run_lemark("keygen", "member", *arguments, check=False)
        assert result.returncode != 0 and message in result.stderr and PIN not in result.stderr, result.stderr
        with pytest.raises(lemark.LemarkError, match=message) as error:
            lemark.load_signing_key(uri)
        assert PIN not in str(error.value)

    expect_error(f"pkcs11:token=bank;object=bank01?{module}&pin-value={PIN}", "has pin-value")
    expect_error(f"PKCS11:token=bank;pin-value={PIN};object=%?{module}", "has pin-value")
    expect_error(f"pkcs11:token=bank;object=%zz?{query}", "is malformed")
    expect_error(f"pkcs11:token=bank;objekt=bank01?{query}", "unknown attribute")
    expect_error(f"pkcs11:token=bank?module-path={tmp_path}/missing.so", "cannot load the PKCS#11 module")
    expect_error(f"pkcs11:token=other?{query}", "no token is present")
    expect_error(f"pkcs11:token=bank;object=bank03?{query}", "has no Ed25519 private key")
    expect_error(f"pkcs11:token=bank?{query}", "has more than one Ed25519 private key")
    expect_error(f"pkcs11:token=bank;object=bank01?{module}&pin-source={wrong_pin_path}", "refused the PIN")
    expect_error(f"pkcs11:token=bank;object=bank01?{module}&pin-source={empty_path}", "is empty")
    token.initialize_token()
    expect_error(token.format_uri("bank01"), "2 tokens match")


def test_keygen_neither_replaces_nor_strands_a_key_on_a_token(token, tmp_path):
    def run_keygen(output_path, *options, uri=token.format_uri("bank01"), role="member"):
        arguments = ("--name", "bank01", "--key", uri, "--output", output_path, *options)
        return run_lemark("keygen", role, *arguments, check=False)

    assert run_keygen(tmp_path / "missing/public.toml").returncode != 0
    assert "must be a file" in run_keygen(tmp_path / "public.toml", role="validator").stderr
    public_path = token.generate_key("member", "bank01")
    assert "already has a key" in run_keygen(tmp_path / "public.toml").stderr
    registered_uri = f"pkcs11:token=bank;object=bank01?module-name=softhsm2&pin-source={token.pin_path}"
    assert run_keygen(tmp_path / "public.toml", "--existing", uri=registered_uri).returncode == 0
    assert (tmp_path / "public.toml").read_text() == public_path.read_text()
    public_key = keys.get_public_key(lemark.load_signing_key(registered_uri))
    assert base64.b64encode(public_key).decode() in public_path.read_text()


def test_encrypted_file_takes_its_passphrase_from_a_file_or_the_terminal(cluster, tmp_path):
    key_path, public_path = tmp_path / "bank01.pem", tmp_path / "public.toml"
    keygen = ("keygen", "member", "--name", "bank01", "--key", key_path, "--output", public_path, "--encrypt")
    exit_code, output = run_on_terminal([BIN_DIRECTORY / "lemark", *keygen], ["pass phrase", "typing error"])
    assert exit_code != 0 and not key_path.exists() and not public_path.exists(), output
    utf16_path = write_secret(tmp_path / "utf16", "pass phrase".encode("utf-16"))
    assert "zero byte" in run_lemark(*keygen, "--passphrase-file", utf16_path, check=False).stderr
    assert not key_path.exists()
    exit_code, output = run_on_terminal([BIN_DIRECTORY / "lemark", *keygen], ["pass phrase"] * 2)
    assert exit_code == 0 and "pass phrase" not in output, output
    assert key_path.read_text().startswith("-----BEGIN ENCRYPTED PRIVATE KEY-----")
    apply_change(cluster, "--rotate-key", public_path)

    config_path = write_config(cluster, "bank01", key_path)
    balance = ("balance", "--config", config_path, "--account", "bank01", "--currency", "EUR")
    assert "no terminal" in run_lemark(*balance, check=False, start_new_session=True).stderr
    wrong_path = write_secret(tmp_path / "wrong", b"wrong")
    assert "is wrong" in run_lemark(*balance, "--passphrase-file", wrong_path, check=False).stderr
    with pytest.raises(lemark.InvalidArgumentError, match="is wrong"):
        lemark.load_signing_key(key_path, wrong_path)
    with pytest.raises(lemark.InvalidArgumentError, match="zero byte"):
        lemark.load_signing_key(key_path, utf16_path)
    script = f"import lemark; print(type(lemark.load_signing_key({str(key_path)!r})))"
    assert "Ed25519PrivateKey" in run_on_terminal([sys.executable, "-c", script], ["pass phrase"])[1]

    write_secret(cluster.directory / "passphrase", b"\xef\xbb\xbfpass phrase\r\n")
    write_config(cluster, "bank01", key_path, 'passphrase_file = "passphrase"\n')
    with lemark.Client.from_config(config_path, TIMEOUT_SECONDS) as client:
        assert client.submit_transfer(create_transfer("a")).is_settled
    assert "-1.00" in run_lemark(*balance).stdout

    # This command uses the key for TLS and for the proposal, and asks once.
    write_config(cluster, "bank01", key_path)
    freeze = [BIN_DIRECTORY / "lemark", "governance", "freeze", "--config", config_path]
    exit_code, output = run_on_terminal(freeze, ["pass phrase"])
    assert exit_code == 0 and output.count("Enter the") == 1, output


def test_exported_session_certificate_reads_until_the_key_is_rotated(cluster, token, tmp_path):
    spare_path = token.generate_key("member", "spare")
    (config_path,) = move_keys_to_token(cluster, token, bank01="member")
    output = run_lemark("tls", "export", "--config", config_path, "--output", tmp_path).stdout
    assert "a session key that expires in 12 hours" in output
    files = [(tmp_path / name).read_bytes() for name in ("ca.pem", "tls-key.pem", "certificate.pem")]
    address = lemark.Verifier.load_files(cluster.genesis_path).configuration.replicas[0].client_address
    with grpc.secure_channel(address, grpc.ssl_channel_credentials(*files), CHANNEL_OPTIONS) as channel:
        method = channel.unary_unary("/lemark.v1.Ledger/GetBalance")

        def read_balance(account):
            request = ledger_pb2.GetBalanceRequest(account=account, currency="EUR").SerializeToString()
            call = method.future(request, timeout=TIMEOUT_SECONDS)
            return call.code()

        wait_until(lambda: read_balance("bank01") == grpc.StatusCode.OK, "the session key reads")
        assert read_balance("bank02") == grpc.StatusCode.PERMISSION_DENIED
        spare_path.write_text(spare_path.read_text().replace("spare", "bank01"))
        apply_change(cluster, "--rotate-key", spare_path)
        wait_until(lambda: read_balance("bank01") == grpc.StatusCode.PERMISSION_DENIED, "it is refused")


def test_gateway_renews_a_certificate_that_has_expired(cluster, token, tmp_path, monkeypatch):
    (config_path,) = move_keys_to_token(cluster, token, bank01="member")
    clock = FakeClock(tmp_path / "offset", "-2h")
    with monkeypatch.context() as patch:
        for name, value in clock.environment.items():
            patch.setenv(name, value)
        gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 1, config_path=config_path)

    def read_balance():
        return gateway.send_request("GET", "/v1/balances/EUR")

    wait_until(lambda: "certificate expired" in str(read_balance()), "replicas refuse the certificate")
    clock.set_offset("+0")
    wait_until(lambda: read_balance()[0] == 200, "the gateway has a new certificate")


def test_python_signer_that_hangs_or_errs_fails_only_its_calls(cluster):
    verifier, signer = lemark.Verifier.load_files(cluster.genesis_path), WrappedKey(cluster, "bank01")
    is_released = threading.Event()
    with lemark.Client(verifier, "bank01", signer, TIMEOUT_SECONDS) as client:
        signer.on_sign = lambda: bytes(64)
        with pytest.raises(lemark.UnavailableError, match="does not match its public key"):
            client.submit_transfer(create_transfer("a"))
        signer.on_sign = lambda: is_released.wait() and None
        with pytest.raises(lemark.UnavailableError, match="has not returned a signature"):
            lemark.Client(verifier, "bank01", signer, timeout=0.1)
        is_released.set()
        answer = client.submit_transfer(create_transfer("a"))
        assert answer.is_settled and not answer.is_replay


def test_python_client_reconnects_after_its_first_certificate_has_expired(cluster, monkeypatch):
    monkeypatch.setattr(keys, "SESSION_LIFETIME", timedelta(seconds=3))
    monkeypatch.setattr(external_signer, "_RENEWAL_AGE_SECONDS", 0.5)
    verifier, signer = lemark.Verifier.load_files(cluster.genesis_path), WrappedKey(cluster, "bank01")
    expiry_time, transfer_count = datetime.now() + timedelta(seconds=4), 0
    with lemark.Client(verifier, "bank01", signer, TIMEOUT_SECONDS) as client:
        feed = client.watch_transfers(cursor=0)
        while datetime.now() < expiry_time:
            transfer_count += 1
            assert not client.submit_transfer(create_transfer(f"r{transfer_count}")).is_replay
            assert next(feed).transfer.reference == f"r{transfer_count}"
        cluster.stop_all()
        cluster.start_all()
        assert client.get_balance("bank01", "EUR").balance_minor == -100 * transfer_count
