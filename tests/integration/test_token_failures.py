"""Refused PINs, outages and restrictions of PKCS#11 tokens."""

import configparser
import ctypes
import json
import multiprocessing
import tomllib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest

import lemark
from support.cluster import fetch_page
from support.programs import BIN_DIRECTORY, SOURCE_DIRECTORY, find_free_ports, run_lemark, wait_until
from support.soft_token import MODULE_PATH, PIN, SoftToken


@pytest.fixture
def token(tmp_path, monkeypatch):
    return SoftToken(tmp_path / "hsm", monkeypatch)


def format_mock_uri(token, label):
    return token.format_uri(label).replace(MODULE_PATH, str(BIN_DIRECTORY / "libslow_token.so"))


def call_in_new_process(function, *arguments):
    """Modules and refused PINs are state of a process, which other tests must not share."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def check_signature(key):
    key.public_key().verify(key.sign(b"message"), b"message")


def run_keygen(token, role, uri, *options):
    output_path = token.directory / f"{role}.toml"
    arguments = ("--name", "party", "--key", uri, "--output", output_path, *options)
    result = run_lemark("keygen", role, *arguments, check=False)
    assert output_path.exists() == (result.returncode == 0), result.stderr
    return result


@pytest.mark.parametrize("command, name", [("gateway", "bank01"), ("status-page", "operator")])
def test_systemd_unit_does_not_restart_after_a_refused_pin(shared_cluster, token, command, name):
    token.generate_key("member", name)
    config_path = token.write_config(shared_cluster, name)
    options = {
        "gateway": ("--token-file", token.directory / "bearer", "--port", 0),
        "status-page": ("--listen", f"127.0.0.1:{find_free_ports(1)[0]}"),
    }[command]
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read(SOURCE_DIRECTORY / f"packaging/systemd/lemark-{command}.service")
    final_statuses = unit["Service"]["RestartPreventExitStatus"].split()

    token.pin_path.write_text("outdated-pin")
    result = run_lemark(command, "--config", config_path, *options, check=False)
    assert "refused the PIN" in result.stderr and str(result.returncode) in final_statuses
    token.remove_token()
    result = run_lemark(command, "--config", config_path, *options, check=False)
    assert "no token is present" in result.stderr and str(result.returncode) not in ["0", *final_statuses]


def load_keys_with_wrong_pin(token, uri):
    token.pin_path.write_text("outdated-pin")
    with ThreadPoolExecutor(4) as executor:
        for future in [executor.submit(lemark.load_signing_key, uri) for _ in range(4)]:
            assert isinstance(future.exception(), lemark.PermissionDeniedError), future.exception()
    token.pin_path.write_text(PIN)
    check_signature(lemark.load_signing_key(uri))


def test_python_process_sends_a_refused_pin_once(token, tmp_path, monkeypatch):
    token.generate_key("member", "bank01")
    monkeypatch.setenv("SLOW_TOKEN_REFUSAL_LOG", str(tmp_path / "refusals"))
    call_in_new_process(load_keys_with_wrong_pin, token, format_mock_uri(token, "bank01"))
    assert (tmp_path / "refusals").read_text() == "refused\n"


def sign_after_outage(token):
    idle_key, active_key = (lemark.load_signing_key(token.format_uri("bank01")) for _ in range(2))
    token.remove_token()
    with pytest.raises(lemark.UnavailableError):
        active_key.sign(b"message")
    token.restore_token()
    for key in (active_key, lemark.load_signing_key(token.format_uri("bank01")), idle_key):
        check_signature(key)


def test_idle_python_signer_does_not_block_recovery(token):
    token.generate_key("member", "bank01")
    call_in_new_process(sign_after_outage, token)


def test_keygen_refuses_a_token_that_cannot_sign_proposals(token, monkeypatch):
    monkeypatch.setenv("SLOW_TOKEN_MAX_MESSAGE_BYTES", "2048")
    uri = format_mock_uri(token, "party")
    for role in ("member", "governor"):
        assert "messages of 65536 bytes" in run_keygen(token, role, uri).stderr
    # The refused keys are destroyed, so their label is free.
    assert run_keygen(token, "auditor", uri).returncode == 0
    assert "messages of 65536 bytes" in run_keygen(token, "member", uri, "--existing").stderr
    assert run_keygen(token, "operator", uri, "--existing").returncode == 0


def generate_always_authenticate_key(label):
    library = lemark.p11_kit.load_library()
    module = ctypes.CDLL(MODULE_PATH)
    slots, count, session = (ctypes.c_ulong * 2)(), ctypes.c_ulong(2), ctypes.c_ulong()
    buffers = []

    def call_function(name, *arguments):
        converted = (ctypes.c_ulong(value) if isinstance(value, int) else value for value in arguments)
        status = getattr(module, name)(*converted)
        assert status == 0, (name, library.p11_kit_strerror(status))

    def encode_template(values):
        template = (lemark.p11_kit.Attribute * len(values))()
        for attribute, (attribute_type, value) in zip(template, values.items()):
            buffers.append(ctypes.create_string_buffer(value))
            attribute.type, attribute.size = attribute_type, len(value)
            attribute.value = ctypes.addressof(buffers[-1])
        return template, len(values)

    cka_token, cka_label, cka_ec_params, cka_always_authenticate = 1, 3, 0x180, 0x202
    shared_values = {cka_token: b"\x01", cka_label: label.encode()}
    call_function("C_Initialize", None)
    call_function("C_GetSlotList", 1, slots, ctypes.byref(count))
    call_function("C_OpenSession", slots[0], 6, None, None, ctypes.byref(session))  # Serial, read-write.
    call_function("C_Login", session, 1, PIN.encode(), len(PIN))
    call_function(
        "C_GenerateKeyPair",
        session,
        ctypes.byref(lemark.p11_kit.Attribute(0x1055)),  # CKM_EC_EDWARDS_KEY_PAIR_GEN.
        *encode_template({**shared_values, cka_ec_params: b"\x06\x03\x2b\x65\x70"}),
        *encode_template({**shared_values, cka_always_authenticate: b"\x01"}),
        *(ctypes.byref(ctypes.c_ulong()) for _ in range(2)),
    )
    call_function("C_Finalize", None)


def sign_twice(uri):
    key = lemark.load_signing_key(uri)
    check_signature(key)
    check_signature(key)


def test_key_with_always_authenticate_signs(shared_cluster, token):
    call_in_new_process(generate_always_authenticate_key, "bank01")
    assert run_keygen(token, "member", token.format_uri("bank01"), "--existing").returncode == 0
    config_path = token.write_config(shared_cluster, "bank01")
    run_lemark("tls", "export", "--config", config_path, "--output", token.directory)
    call_in_new_process(sign_twice, token.format_uri("bank01"))


def test_status_page_keeps_the_verdict_while_the_token_is_removed(cluster, token):
    config_path = token.rotate_key(cluster, "operator", "operator")
    validator_address = tomllib.loads(cluster.get_config_path("validator").read_text())["listen_address"]
    address = f"127.0.0.1:{find_free_ports(1)[0]}"
    options = ("--listen", address, "--validator", validator_address, "--interval", 0.1)
    server = cluster.start_command("status-page", *options, config_path=config_path)
    assert address in server.stderr.readline()

    def fetch_document():
        return json.loads(fetch_page(address, "/status.json")[1])

    token.remove_token()
    # At most one poll from before the removal is still in progress.
    sample_times = set()
    wait_until(lambda: sample_times.add(fetch_document()["time"]) or len(sample_times) > 5, "it has polled")
    wait_until(lambda: fetch_document()["validator"]["verdict"] == "valid", "the page has the verdict")
