"""No request of one party, or of a client without credentials, takes the others' time, memory or log."""

import json
import select
import socket
import threading
import time
import tomllib
from contextlib import suppress
from dataclasses import replace
from urllib.parse import urlsplit

import grpc
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lemark.configuration import Currency, encode_configuration
from lemark.v1.ledger_pb2 import SubmitRequest
from support.gateway import Gateway
from support.programs import TIMEOUT_SECONDS, wait_until
from support.raw_client import RawClient
from support.raw_input import MEBIBYTE, get_peak_memory_bytes

HEADER_READ_BYTES = 512


def encode_field(number, content):
    """A length-delimited protobuf field."""
    varints = bytearray()
    for value in (number << 3 | 2, len(content)):
        while value >= 128:
            varints.append(value & 127 | 128)
            value >>= 7
        varints.append(value)
    return bytes(varints) + content


def start_raw_call(client, path, messages):
    return client.channel.stream_stream(path)(iter(messages), TIMEOUT_SECONDS)


def test_unsigned_proposal_is_refused_before_it_is_validated(shared_cluster):
    """Each replica refuses it, so it reaches no leader. Validation would find the repeated currency first."""
    for name in shared_cluster.get_replica_names():
        client = RawClient(shared_cluster, name, "bank01")
        base = client.configuration
        invalid = replace(base, number=1, currencies=(Currency("EUR", 2),) * 2)
        unsigned = base.compute_digest() + encode_configuration(invalid) + b"\x00" + bytes(4)
        error = client.start_call("SubmitProposal", signed_proposal=unsigned).exception()
        assert error.code() == grpc.StatusCode.PERMISSION_DENIED
        assert "0 of the 2 required governor signatures" in error.details()


def test_proposal_of_empty_records_is_refused_before_it_is_decoded(start_cluster):
    cluster = start_cluster(replicas=1)
    client = RawClient(cluster, "r0", "bank01")
    initial_bytes = get_peak_memory_bytes(cluster)
    currency_count = 3 * MEBIBYTE
    # The base digest, an empty origin, three numbers, and the currencies.
    proposal = bytes(32 + 1 + 20) + currency_count.to_bytes(4, "little") + bytes(2 * currency_count)
    error = client.start_call("SubmitProposal", signed_proposal=proposal).exception()
    assert "too many for its size" in error.details()
    assert get_peak_memory_bytes(cluster) - initial_bytes < 96 * MEBIBYTE


@pytest.mark.parametrize("field", ["unknown", "replaced_batch"])
def test_waiting_request_keeps_no_uncharged_field(start_cluster, field):
    cluster = start_cluster(settings={"election_timeout_ms": 2000, "heartbeat_interval_ms": 200})
    leader = cluster.wait_for_leader()
    client = RawClient(cluster, leader, "bank01")
    number = {"unknown": 30, "replaced_batch": 2}[field]
    padding = encode_field(number, bytes(4 * MEBIBYTE))
    requests = [SubmitRequest(batch=client.sign_transfer(f"padded-{index}")) for index in range(64)]
    initial_bytes = get_peak_memory_bytes(cluster, leader)
    followers = set(cluster.get_replica_names()) - {leader}
    for name in followers:
        cluster.pause_replica(name)
    is_sent = threading.Event()

    def generate_messages():
        yield from (padding + request.SerializeToString() for request in requests)
        is_sent.set()

    call = start_raw_call(client, "/lemark.v1.Ledger/Submit", generate_messages())
    wait_until(lambda: is_sent.is_set() or call.done(), "the replica has read or refused the requests")
    growth_bytes = get_peak_memory_bytes(cluster, leader) - initial_bytes
    for name in followers:
        cluster.resume_replica(name)
    call.cancel()
    assert growth_bytes < 96 * MEBIBYTE


def test_long_reference_checks_are_refused_before_they_wait(shared_cluster):
    client = RawClient(shared_cluster, shared_cluster.wait_for_leader(), "bank01")
    request = SubmitRequest(batch=client.sign_transfer("long"), reference_checks=[0] * 1025)
    with pytest.raises(grpc.RpcError, match="more than 1024 elements"):
        next(client.send_requests([request]))


def test_unpacked_reference_checks_are_accepted(shared_cluster):
    client = RawClient(shared_cluster, shared_cluster.wait_for_leader(), "bank01")
    unpacked_checks = b"\xa0\x01\x00" * 40
    request = SubmitRequest(batch=client.sign_transfer("unpacked")).SerializeToString() + unpacked_checks
    # The request is parsed, and only its one transfer does not match the list.
    assert b"reference_checks" in next(start_raw_call(client, "/lemark.v1.Ledger/Submit", [request]))


def test_unknown_key_writes_nothing_to_the_log(shared_cluster):
    client = RawClient(shared_cluster, "r0", "bank01", Ed25519PrivateKey.generate())
    call = start_raw_call(client, "/grpc.health.v1.Health/Check", [encode_field(1, b"\xff")])
    assert call.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert "libprotobuf" not in shared_cluster.read_log("r0")


def send_endless_header(address):
    """Returns the start of the response, or None. Each read of the server ends just after a line break."""

    def format_piece(prefix, size):
        return prefix.ljust(size - 3, b"v") + b"\r\nX"

    host, port = address.split(":")
    with socket.create_connection((host, port), TIMEOUT_SECONDS) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(format_piece(b"GET /healthz HTTP/1.1\r\nX-Padding: ", HEADER_READ_BYTES))
        with suppress(ConnectionError):
            for _ in range(128):
                time.sleep(0.002)
                connection.sendall(format_piece(b"-Padding: ", HEADER_READ_BYTES))
        is_answered = select.select([connection], [], [], 5)[0]
        return connection.recv(12) if is_answered else None


def test_gateway_limits_a_header_that_arrives_line_by_line(shared_cluster, tmp_path):
    gateway = Gateway(shared_cluster, "bank01", tmp_path / "token")
    assert send_endless_header(urlsplit(gateway.url).netloc) == b"HTTP/1.1 400"
    headers = {"X-Padding": "v" * 7000}
    body = json.dumps({"padding": "v" * 200_000})
    status_code, response = gateway.send_request("POST", "/v1/transfers", body, headers=headers)
    assert status_code == 400 and "header" not in str(response)


def test_monitoring_port_limits_a_header_that_arrives_line_by_line(shared_cluster):
    config = tomllib.loads(shared_cluster.get_config_path("r0").read_text())
    assert send_endless_header(config["monitoring_listen_address"]) == b"HTTP/1.1 400"
