"""What generic gRPC clients, load balancers and certificate tools expect of the replicas and the gateway."""

import json
import signal
import socket
import ssl
import subprocess
import tempfile
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

import grpc
import pytest
from cryptography.hazmat.primitives.serialization import pkcs12

from lemark import load_signing_key
from lemark.keys import get_public_key
from support.gateway import Gateway
from support.programs import TIMEOUT_SECONDS, run_lemark, wait_until
from support.raw_client import RawClient

# Encoded HealthCheckResponse messages.
SERVING, NOT_SERVING, SERVICE_UNKNOWN = b"\x08\x01", b"\x08\x02", b"\x08\x03"


def call_health_service(client, method, service_name):
    request = bytes([0x0A, len(service_name)]) + service_name.encode()
    return client.channel.unary_stream(f"/grpc.health.v1.Health/{method}")(request, TIMEOUT_SECONDS)


def test_health_service_knows_service_names_and_reports_changes(start_cluster):
    cluster = start_cluster(replicas=3)
    client = RawClient(cluster, "r0", "bank01")
    wait_until(lambda: SERVING in call_health_service(client, "Check", "lemark.v1.Ledger"), "r0 serves")
    assert call_health_service(client, "Check", "other").code() == grpc.StatusCode.NOT_FOUND
    unknown_watch = call_health_service(client, "Watch", "other")
    assert next(unknown_watch) == SERVICE_UNKNOWN
    watch = call_health_service(client, "Watch", "")
    assert SERVING in watch
    cluster.kill_replicas("r1", "r2")
    assert next(watch) == NOT_SERVING
    assert unknown_watch.is_active()


@pytest.fixture(scope="module")
def tls_directory(shared_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("tls")
    shared_cluster.run_command("tls", "export", "--as", "bank01", "--output", directory)
    return directory


def get_client_address(cluster):
    return tomllib.loads(cluster.genesis_path.read_text())["replicas"][0]["client_address"]


def fetch_headers(cluster, tls_directory, path, *options, body=None):
    command = ["curl", "-sS", "--noproxy", "*", "--include", f"https://server.lemark.invalid{path}", *options]
    command += ["--connect-to", f"server.lemark.invalid:443:{get_client_address(cluster)}"]
    command += "--cacert ca.pem --cert certificate.pem --key tls-key.pem".split()
    return subprocess.run(command, cwd=tls_directory, input=body, stdout=subprocess.PIPE).stdout.decode()


def test_client_port_gives_no_success_to_other_protocols(shared_cluster, tls_directory):
    assert fetch_headers(shared_cluster, tls_directory, "/healthz").startswith("HTTP/2 415")


def test_refused_compression_lists_the_accepted_encoding(shared_cluster, tls_directory):
    options = "-H content-type:application/grpc+proto -H grpc-encoding:gzip --data-binary @-".split()
    path, compressed_message = "/grpc.health.v1.Health/Check", b"\x01" + bytes(4)
    headers = fetch_headers(shared_cluster, tls_directory, path, *options, body=compressed_message)
    assert "grpc-status: 12" in headers and "grpc-accept-encoding: identity" in headers


CANCELLING_CLIENT = """
const fs = require("fs"), http2 = require("http2");
const [ca, cert, key] = ["ca.pem", "certificate.pem", "tls-key.pem"].map((name) => fs.readFileSync(name));
const servername = "server.lemark.invalid", path = "/grpc.health.v1.Health/Watch";
const session = http2.connect(`https://${process.argv[1]}`, { ca, cert, key, servername });
const headers = { ":method": "POST", ":path": path, "content-type": "application/grpc" };
const cancelCall = () => new Promise((resolve) => {
  const call = session.request(headers).on("close", resolve);
  call.once("data", () => call.close(http2.constants.NGHTTP2_CANCEL)).end(Buffer.alloc(5));
});
(async () => {
  let count = 0;
  for (; count < 5000 && !session.closed; count += 100)
    await Promise.all(Array.from({ length: 100 }, cancelCall));
  console.log(JSON.stringify({ count, is_closed: session.closed }));
  session.destroy();
})();
"""


def test_cancelled_calls_do_not_close_their_connection(shared_cluster, tls_directory):
    command = ["node", "-e", CANCELLING_CLIENT, get_client_address(shared_cluster)]
    output = subprocess.check_output(command, cwd=tls_directory, timeout=TIMEOUT_SECONDS)
    assert json.loads(output) == {"count": 5000, "is_closed": False}


def test_exported_key_store_holds_the_key_and_its_certificate(tls_directory):
    path = tls_directory / "identity.p12"
    key, certificate, _ = pkcs12.load_key_and_certificates(path.read_bytes(), b"lemark")
    assert get_public_key(key) == get_public_key(load_signing_key(tls_directory / "tls-key.pem"))
    key.public_key().verify(certificate.signature, certificate.tbs_certificate_bytes)
    assert path.stat().st_mode & 0o077 == 0


def test_key_that_every_user_can_read_causes_a_warning(shared_cluster, recwarn):
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        directory = Path(name)
        key_path, config_path = directory / "key.pem", directory / "bank01.toml"
        key_path.write_bytes((shared_cluster.directory / "keys/bank01.pem").read_bytes())
        config_path.write_text(
            f'name = "bank01"\nkey = "key.pem"\ngenesis = "{shared_cluster.genesis_path}"\n'
        )
        cases = ((0o755, 0o644, 1), (0o700, 0o644, 0), (0o755, 0o640, 0))
        for directory_mode, file_mode, warning_count in cases:
            directory.chmod(directory_mode)
            key_path.chmod(file_mode)
            result = run_lemark("tls", "export", "--config", config_path, "--output", directory / "tls")
            assert result.stderr.count("every user can read") == warning_count
            recwarn.clear()
            load_signing_key(key_path)
            assert sum("every user can read" in str(warning.message) for warning in recwarn) == warning_count


def test_gateway_answers_head_and_the_health_check_of_haproxy(shared_cluster, tmp_path):
    gateway = Gateway(shared_cluster, "bank01", tmp_path / "token")
    wait_until(lambda: gateway.send_request("OPTIONS", "/healthz")[0] == 200, "the gateway is healthy")
    assert gateway.send_request("OPTIONS", "/v1/balances/EUR")[0] == 405
    url = urlsplit(gateway.url)
    with socket.create_connection((url.hostname, url.port), TIMEOUT_SECONDS) as connection:
        connection.sendall(b"HEAD /healthz HTTP/1.1\r\n\r\nHEAD /v1/balances/EUR HTTP/1.1\r\n\r\n")
        health, refusal, rest = connection.makefile("rb").read().split(b"\r\n\r\n")
    assert health.startswith((b"HTTP/1.1 200", b"HTTP/1.1 503")) and b"Content-Length: 0" not in health
    assert refusal.startswith(b"HTTP/1.1 401") and rest == b""


def test_gateway_loads_a_renewed_certificate_and_survives_sighup(shared_cluster, tmp_path):
    for name in ("old", "new"):
        request = f"req -x509 -newkey ed25519 -nodes -subj /CN=gateway -keyout {name}.key -out {name}.pem"
        subprocess.run(["openssl", *request.split()], cwd=tmp_path, check=True, capture_output=True)
    certificate_path, key_path = tmp_path / "old.pem", tmp_path / "old.key"
    old_certificate, new_certificate = certificate_path.read_text(), (tmp_path / "new.pem").read_text()
    options = ("--tls-certificate", certificate_path, "--tls-key", key_path)
    gateway = Gateway(shared_cluster, "bank01", tmp_path / "token", *options)
    address = ("127.0.0.1", urlsplit(gateway.url).port)

    (tmp_path / "new.pem").rename(certificate_path)
    assert any("the previous certificate stays in use" in line for line in gateway.process.stderr)
    assert ssl.get_server_certificate(address) == old_certificate
    (tmp_path / "new.key").rename(key_path)
    gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: ssl.get_server_certificate(address) == new_certificate, "the certificate is renewed")
    assert gateway.process.poll() is None
