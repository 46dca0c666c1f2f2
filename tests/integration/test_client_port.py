"""The client port bounds each party's work, drops abandoned work, and reports whether it can serve."""

import resource
import ssl
import threading
import time
import tomllib
from contextlib import ExitStack

import grpc
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lemark.keys import create_party_certificate, format_signing_key
from lemark.v1.ledger_pb2 import GetStatusResponse, SubmitError, SubmitRequest
from support.programs import TIMEOUT_SECONDS, wait_until
from support.raw_client import RawClient
from support.raw_input import MEBIBYTE, encode_zstd_header, get_peak_memory_bytes, open_connections

ZSTD_BLOCK_BYTES = 128 << 10
RUN_LENGTH_BLOCK = 1


def compress_zeros(byte_count):
    headers = [ZSTD_BLOCK_BYTES << 3 | RUN_LENGTH_BLOCK << 1] * (byte_count // ZSTD_BLOCK_BYTES)
    headers[-1] |= 1
    return encode_zstd_header(byte_count) + b"".join(header.to_bytes(4, "little") for header in headers)


def get_validator_address(cluster):
    return tomllib.loads(cluster.get_config_path("validator").read_text())["listen_address"]


def assert_new_clients_are_served(cluster):
    client = RawClient(cluster, "r0", "bank02")
    assert client.submit_batches(client.sign_transfer("served", "bank03"))[0].receipts
    cluster.run_command("validator", "status")


@pytest.mark.parametrize("method", ["Submit", "Read", "GetBalance", "SubmitProposal"])
def test_unknown_key_is_refused_before_its_first_message(shared_cluster, method):
    client = RawClient(shared_cluster, "r0", "bank01", Ed25519PrivateKey.generate())
    call_ended = threading.Event()
    start_call = client.channel.stream_stream(f"/lemark.v1.Ledger/{method}")
    code = start_call(iter(call_ended.wait, True), TIMEOUT_SECONDS).code()
    call_ended.set()
    assert code == grpc.StatusCode.PERMISSION_DENIED


@pytest.mark.parametrize("method", ["Submit", "Read", "GetBalance", "SubmitProposal", "decompression"])
def test_small_input_does_not_expand_in_memory(start_cluster, method):
    cluster = start_cluster(replicas=1, settings={"max_party_calls_per_second": 10**9})
    client = RawClient(cluster, "r0", "bank01")
    initial_bytes = get_peak_memory_bytes(cluster)
    if method == "decompression":
        request = SubmitRequest(batch=compress_zeros(2 * MEBIBYTE), uncompressed_size=2 * MEBIBYTE)
        responses = client.send_requests([SubmitRequest(further_requests=[request] * 255)])
        assert sum("version" in response.error.message for response in responses) == 255
    else:
        empty_field = b"\x0a\x00" if method == "Read" else b"\x22\x00"
        start_call = client.channel.stream_stream(f"/lemark.v1.Ledger/{method}")
        call = start_call(iter([empty_field * (4 * MEBIBYTE - 100)]), TIMEOUT_SECONDS)
        if method == "Submit":
            assert b"more than 255 requests" in next(call)
        else:
            assert call.code() in (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.RESOURCE_EXHAUSTED)
    assert get_peak_memory_bytes(cluster) - initial_bytes < 96 * MEBIBYTE
    assert_new_clients_are_served(cluster)


def test_overload_is_refused_unverified_and_abandoned_batches_never_execute(start_cluster):
    settings = {"max_party_calls_per_second": 10**9}
    cluster = start_cluster(replicas=1, settings=settings)
    client = RawClient(cluster, "r0", "bank01")
    # The member's work rate admits each of these groups in no less than 0.5 s.
    slow_request = SubmitRequest(batch=compress_zeros(2 * MEBIBYTE), uncompressed_size=2 * MEBIBYTE)
    slow_group = SubmitRequest(further_requests=[slow_request] * 255)
    slow_group.MergeFrom(slow_request)
    sent_count = 0

    def send_request(request):
        nonlocal sent_count
        sent_count += 1 + len(request.further_requests)
        return client.send_requests([request])

    def wait_for_arrival():
        wait_until(
            lambda: cluster.get_metric("r0", "lemark_submitted_batches_total") == sent_count,
            "all batches have arrived",
        )

    calls = [send_request(slow_group) for _ in range(14)]
    wait_for_arrival()
    expiring_call = send_request(SubmitRequest(batch=client.sign_transfer("expired"), timeout_ms=1))
    calls.insert(0, send_request(SubmitRequest(batch=client.sign_transfer("cancelled"))))
    wait_for_arrival()
    forged_request = SubmitRequest(batch=client.sign_transfer("forged", origin="other.example"))
    forged_group = SubmitRequest(batch=forged_request.batch, further_requests=[forged_request] * 255)
    forged_calls = [send_request(forged_group) for _ in range(17)]
    wait_for_arrival()
    calls[0].cancel()
    assert_new_clients_are_served(cluster)
    for call in calls:
        call.cancel()

    responses = [response for call in forged_calls for response in call]
    errors = {(response.error.code, response.error.retry_delay_ms) for response in responses}
    assert errors == {(SubmitError.BAD_SIGNATURE, 0), (SubmitError.OVERLOADED, 100)}
    assert "timeout_ms" in next(expiring_call).error.message
    assert client.submit_batches(client.sign_transfer("later"))[0].receipts
    for reference in ("expired", "cancelled"):
        call = client.start_call("GetStatus", reference={"member": "bank01", "reference": reference})
        assert call.result().status == GetStatusResponse.UNKNOWN


def test_retry_is_not_verified_again_but_an_altered_one_is(shared_cluster):
    leader = shared_cluster.wait_for_leader()
    client = RawClient(shared_cluster, leader, "bank01")
    batch = client.sign_transfer("retried", payload=b"payload")
    altered_batch = batch.replace(b"payload", b"altered")
    responses = [client.submit_batches(content)[0] for content in [batch] * 2 + [altered_batch] * 2]
    assert [response.error.code for response in responses] == [0, 0] + [SubmitError.BAD_SIGNATURE] * 2
    assert shared_cluster.get_metric(leader, "lemark_signature_cache_hits_total") == 1
    for result in ("receipted", "invalid"):
        assert shared_cluster.get_metric(leader, "lemark_batch_results_total", result=result) == 2
    for stage in ("intake", "response"):
        assert shared_cluster.get_metric(leader, "lemark_stage_seconds_count", stage=stage) > 0


def test_draining_replica_redirects_new_batches(cluster):
    name = next(name for name in ("r0", "r1") if name != cluster.wait_for_leader())
    cluster.run_command("replica", "drain", "--replica", name)
    client = RawClient(cluster, name, "bank01")
    for batch in (client.sign_transfer("redirected"), b""):
        (response,) = client.send_requests([SubmitRequest(batch=batch, forward=True)])
        assert response.error.code == SubmitError.NOT_LEADER and "draining" in response.error.message


def test_health_fails_while_the_port_cannot_accept_and_both_ports_recover(start_cluster):
    cluster = start_cluster(replicas=1)
    wait_until(lambda: cluster.fetch_page("r0", "/healthz")[0] == 200, "r0 is healthy")
    process_ids = [cluster.get_pid(name) for name in ("r0", "validator")]
    replica = cluster.get_replicas()["r0"]
    with ExitStack() as stack:
        # The monitoring port cannot accept either, so its connections precede the limit.
        connections = open_connections(stack, replica["monitoring_address"], 100)
        cluster.fetch_page("r0", "/healthz")
        for process_id in process_ids:
            limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
            resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
            stack.callback(resource.prlimit, process_id, resource.RLIMIT_NOFILE, limits)
        open_connections(stack, get_validator_address(cluster), 1)
        open_connections(stack, replica["client_address"], 1)

        def is_port_failure_reported():
            time.sleep(0.1)
            connection = connections.pop()
            connection.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
            return b"the client port does not serve" in connection.makefile("rb").read()

        wait_until(is_port_failure_reported, "/healthz fails")
    wait_until(lambda: cluster.fetch_page("r0", "/healthz")[0] == 200, "r0 is healthy again")
    assert_new_clients_are_served(cluster)


def test_client_port_requires_tls_1_3(shared_cluster, tmp_path):
    client = RawClient(shared_cluster, "r0", "bank01")
    identity_path = tmp_path / "identity.pem"
    identity_path.write_bytes(format_signing_key(client.key) + create_party_certificate(client.key))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(identity_path)
    context.set_alpn_protocols(["h2"])
    with ExitStack() as stack:
        connections = open_connections(stack, client.configuration.replicas[0].client_address, 2)
        assert stack.enter_context(context.wrap_socket(connections[0])).version() == "TLSv1.3"
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises((ssl.SSLError, ConnectionError)):
            stack.enter_context(context.wrap_socket(connections[1]))
