"""Gateways and replicas behind Debian's HAProxy and nginx, and certificate renewals under load."""

import http.client
import itertools
import json
import re
import socket
import ssl
import subprocess
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from urllib.parse import urlsplit

import grpc
import pytest

from lemark import Verifier
from lemark.v1.ledger_pb2 import SubmitRequest
from support.gateway import Gateway
from support.java import JavaDriver, JavaError
from support.payments import get_current_time
from support.programs import SOURCE_DIRECTORY, TIMEOUT_SECONDS, find_free_ports, run_lemark, wait_until
from support.queued_payments import get_balance_minor
from support.raw_client import CHANNEL_OPTIONS, RawClient

# scripts/test.sh unpacks the packages here.
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build"
NGINX_HEADER = f"""
load_module {BUILD_DIRECTORY}/libnginx-mod-stream/usr/lib/nginx/modules/ngx_stream_module.so;
daemon off; master_process off; pid nginx.pid; events {{}}
"""
NGINX_PATHS = "access_log off;" + "".join(
    f"{name}_temp_path {name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
)
EXPIRY_METRIC = "lemark_tls_certificate_expiry_time_seconds"

pytestmark = pytest.mark.parametrize("program", ["haproxy", "nginx"])


def is_listening(port):
    with suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)):
        return True


@contextmanager
def run_balancer(program, config, directory, port):
    config_path = directory / f"{program}.conf"
    config_path.write_text(config if program == "haproxy" else NGINX_HEADER + config)
    options = ["-db", "-f"] if program == "haproxy" else ["-p", directory, "-e", "stderr", "-c"]
    program_path = BUILD_DIRECTORY / program / "usr/sbin" / program
    with subprocess.Popen([program_path, *options, config_path]) as process:
        try:
            wait_until(lambda: process.poll() is not None or is_listening(port), f"{program} listens")
            assert process.poll() is None
            yield
        finally:
            process.kill()


class Load:
    """Calls `send_payment` with new references, from several threads. Its first exception fails the test."""

    def __init__(self, send_payment):
        self.references, self.send_payment = [], send_payment
        self.is_stopped, self.executor = threading.Event(), ThreadPoolExecutor()
        self.futures = [self.executor.submit(self.send_payments, number) for number in range(4)]

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.is_stopped.set()
        self.executor.shutdown()
        self.raise_failure()

    def send_payments(self, thread_number):
        for index in itertools.takewhile(lambda _: not self.is_stopped.is_set(), itertools.count()):
            self.send_payment(reference := f"{id(self)}-{thread_number}-{index}")
            self.references.append(reference)

    def raise_failure(self):
        for future in self.futures:
            assert not future.done() or future.result() is None

    def wait_for_payments(self):
        count = len(self.references) + 40
        wait_until(lambda: self.raise_failure() or len(self.references) >= count, "payments continue")


def run_openssl(directory, arguments):
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes " + arguments
    subprocess.run(["openssl", *request.split()], cwd=directory, check=True, capture_output=True)


def issue_certificate(directory, name):
    """Replaces the key and then the certificate, as a renewal does. Returns the certificate."""
    extensions = "-addext subjectAltName=DNS:gateway.example,IP:127.0.0.1 -addext basicConstraints=CA:false"
    run_openssl(directory, f"-CA ca.pem -CAkey ca.key -subj /CN=gateway {extensions} -keyout k -out c")
    (directory / "k").rename(directory / f"{name}.key")
    return (directory / "c").rename(directory / f"{name}.pem").read_text()


def read_documented_config(program, directory, port, gateways):
    config = re.search(f"(?s)```{program}\n(.*?)```", (SOURCE_DIRECTORY / "docs/gateway.md").read_text())[1]
    config = config.replace("/etc/lemark", str(directory)).replace("10.0.0.9:8443", f"127.0.0.1:{port}")
    for number, gateway in enumerate(gateways, 1):
        config = config.replace(f"10.0.0.{number}:8480", urlsplit(gateway.url).netloc)
    assert "10.0.0." not in config
    return config if program == "haproxy" else f"http {{ {NGINX_PATHS}\n{config} }}"


class Deployment:
    """Two gateways with TLS, and the address of their balancer."""

    def __init__(self, cluster, directory):
        run_openssl(directory, "-subj /CN=authority -keyout ca.key -out ca.pem")
        issue_certificate(directory, "gateway")
        certificate = issue_certificate(directory, "balancer")
        (directory / "balancer.pem").write_text(certificate + (directory / "balancer.key").read_text())
        options = ("--tls-certificate", directory / "gateway.pem", "--tls-key", directory / "gateway.key")
        self.gateways = [Gateway(cluster, "bank01", directory / "token", *options) for _ in range(2)]
        self.gateway_ports = [urlsplit(gateway.url).port for gateway in self.gateways]
        self.token, self.port = self.gateways[0].token, find_free_ports(1)[0]
        self.context = ssl.create_default_context(cafile=directory / "ca.pem")
        self.created_at = get_current_time().isoformat()
        for port in self.gateway_ports:
            wait_until(lambda: self.send_request("GET", "/healthz", port=port)[0] == 200, "it is healthy")

    def send_request(self, method, target, body=None, token=None, port=None):
        """Uses a new connection, by default to the balancer."""
        headers = {"Authorization": f"Bearer {token or self.token}", "Content-Type": "application/json"}
        connection = http.client.HTTPSConnection(
            "127.0.0.1", port or self.port, timeout=TIMEOUT_SECONDS, context=self.context
        )
        with closing(connection):
            connection.request(method, target, body and json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def create_payment(self, reference, **fields):
        payment = {"creditor_account": "bank02", "amount": "0.01", "currency": "EUR", **fields}
        return {"reference": reference, "created_at": self.created_at, **payment}

    def send_payment(self, reference, port=None):
        status, text = self.send_request("POST", "/v1/transfers", self.create_payment(reference), port=port)
        assert (status, '"outcome":"settled"' in text) == (200, True), text

    def retry_payment(self, reference):
        def is_settled():
            with suppress(OSError, http.client.HTTPException):
                status, text = self.send_request("POST", "/v1/transfers", self.create_payment(reference))
                assert status in (200, 502, 503), text
                return '"outcome":"settled"' in text

        wait_until(is_settled, f"{reference} settles")


@pytest.fixture
def deployment(program, shared_cluster, tmp_path):
    deployment = Deployment(shared_cluster, tmp_path)
    config = read_documented_config(program, tmp_path, deployment.port, deployment.gateways)
    with run_balancer(program, config, tmp_path, deployment.port):
        yield deployment


def test_requests_pass_the_balancer_unchanged(deployment, shared_cluster, tmp_path):
    send_request = deployment.send_request
    deployment.send_payment(reference := f"B/../{deployment.port} +")
    encoded = reference.replace("/", "%2F").replace(" ", "%20").replace("+", "%2B")
    origin = f"https://127.0.0.1:{deployment.port}"
    for target in (f"/v1/transfers?reference={encoded}", f"{origin}/v1/transfers/{encoded}"):
        assert json.loads(send_request("GET", target)[1]).get("reference") == reference, target
    payments = [deployment.create_payment(f"{deployment.port}-{n}", payload="x" * 60_000) for n in range(50)]
    status, text = send_request("POST", "/v1/transfers", payments)
    assert (status, text.count('"outcome":"settled"')) == (200, 50)
    assert send_request("POST", "/v1/transfers", payments[0], "wrong")[0] == 401
    assert send_request("HEAD", "/healthz", token="wrong") == (200, "")
    assert send_request("GET", "/metrics", token="wrong")[0] == 401
    assert send_request("GET", "/metrics")[0] == 200
    command = ["curl", "-sS", "--noproxy", "*", "--http2", "--include", "--cacert", tmp_path / "ca.pem"]
    command += ["-H", f"Authorization: Bearer {deployment.token}"]
    command += [f"{origin}/v1/incoming-payments?format=camt054"]
    response = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert response.startswith("HTTP/2 200") and "lemark-next-cursor: " in response

    import_options = "-importcert -noprompt -file ca.pem -keystore trust.p12 -storepass password"
    subprocess.run(["keytool", *import_options.split()], cwd=tmp_path, check=True)
    prefix = "-Djavax.net.ssl.trustStore"
    trust_options = (f"{prefix}={tmp_path}/trust.p12", f"{prefix}Password=password")
    with JavaDriver(*trust_options) as java, JavaDriver() as untrusting_java:
        for driver in (java, untrusting_java):
            driver.connect_client(shared_cluster, "bank01", deployment.token, origin)
        payment = deployment.create_payment(reference, debtor="bank01", creditor="bank02")
        assert java.call_method("submit", payments=[payment])[0]["is_replay"]
        with pytest.raises(JavaError, match="SSLHandshakeException"):
            untrusting_java.call_method("submit", payments=[payment])


def test_renewal_fails_no_request_and_the_loss_of_a_gateway_pays_none_twice(
    deployment, shared_cluster, tmp_path
):
    first_balance_minor = get_balance_minor(shared_cluster, "bank02")
    ports = itertools.cycle([deployment.port, deployment.port, *deployment.gateway_ports])
    with Load(lambda reference: deployment.send_payment(reference, next(ports))) as renewal_load:
        renewal_load.wait_for_payments()
        certificate = issue_certificate(tmp_path, "gateway")
        for port in deployment.gateway_ports:
            address = ("127.0.0.1", port)
            wait_until(lambda: ssl.get_server_certificate(address) == certificate, "it is renewed")
        renewal_load.wait_for_payments()
    with Load(deployment.retry_payment) as failover_load:
        failover_load.wait_for_payments()
        deployment.gateways[0].process.kill()
        failover_load.wait_for_payments()
    payment_count = len(renewal_load.references) + len(failover_load.references)
    assert get_balance_minor(shared_cluster, "bank02") == first_balance_minor + payment_count


def format_tcp_config(program, cluster, port):
    replicas = Verifier.load_files(cluster.genesis_path).configuration.replicas
    if program == "nginx":
        servers = "".join(f"server {replica.client_address};" for replica in replicas)
        return f"stream {{ upstream r {{ {servers} }} server {{ listen 127.0.0.1:{port}; proxy_pass r; }} }}"
    lines = ["listen replicas", f"bind 127.0.0.1:{port}", "mode tcp", "option httpchk GET /healthz"]
    lines += ["option redispatch 1", "timeout connect 5s", "timeout client 1h", "timeout server 1h"]
    for replica in replicas:
        config = tomllib.loads(cluster.get_config_path(replica.name).read_text())
        monitoring_port = config["monitoring_listen_address"].split(":")[1]
        lines.append(f"server {replica.name} {replica.client_address} check port {monitoring_port}")
    return "\n".join(lines) + "\n"


def test_grpc_passes_a_tcp_balancer_during_a_renewal_and_the_loss_of_a_replica(program, cluster, tmp_path):
    def issue_replica_certificate(days):
        options = ("--replica-config", cluster.get_config_path("r0"), "--output", tmp_path / "r0")
        run_lemark("tls", "issue", *options, "--days", days)

    issue_replica_certificate(1)
    cluster.stop_replica("r0")
    cluster.start_replica(
        "r0", {"tls_certificate": f"{tmp_path}/r0/certificate.pem", "tls_key": f"{tmp_path}/r0/tls-key.pem"}
    )
    cluster.wait_until_healthy()
    cluster.run_command("tls", "export", "--as", "bank01", "--output", tmp_path / "tls")
    files = (tmp_path / "tls" / name for name in ("ca.pem", "tls-key.pem", "certificate.pem"))
    credentials = grpc.ssl_channel_credentials(*(path.read_bytes() for path in files))
    port, replica_ids, transport_errors = find_free_ports(1)[0], set(), []

    def send_payment(reference):
        client = RawClient(cluster, "r0", "bank01")
        request = SubmitRequest(batch=client.sign_transfer(reference), forward=True, omit_pending=True)

        def is_answered():
            with grpc.secure_channel(f"127.0.0.1:{port}", credentials, CHANNEL_OPTIONS) as client.channel:
                try:
                    replica_ids.add(client.start_call("GetReplicaStatus").result().replica_id)
                    return any(response.receipts for response in client.send_requests([request]))
                except grpc.RpcError as error:
                    transport_errors.append(error)

        wait_until(is_answered, f"{reference} has a receipt")

    with run_balancer(program, format_tcp_config(program, cluster, port), tmp_path, port):
        with Load(send_payment) as load:
            expiry_time = wait_until(lambda: cluster.get_metric("r0", EXPIRY_METRIC), "the expiry is known")
            issue_replica_certificate(30)
            wait_until(lambda: cluster.get_metric("r0", EXPIRY_METRIC) > expiry_time, "r0 has renewed")
            replica_ids.clear()
            wait_until(lambda: load.raise_failure() or replica_ids == {0, 1, 2}, "every replica has answered")
            assert transport_errors == []
            cluster.kill_replicas(cluster.wait_for_leader())
            load.wait_for_payments()
    assert get_balance_minor(cluster, "bank02") == len(load.references)
