"""Leader transfer, draining, rolling restarts, certificates and incident bundles."""

import json
import subprocess

import grpc
import pytest

from lemark import Transfer
from support.programs import TIMEOUT_SECONDS, install_conda_program, run_lemark, run_lemark_json, wait_until
from support.raw_client import RawClient

EXPIRY_METRIC = "lemark_tls_certificate_expiry_time_seconds"


def is_safe_to_stop(cluster, *names):
    return cluster.run_command("replica", "check-stop", "--replica", *names, check=False).returncode == 0


def test_leadership_moves_to_the_named_replica(cluster):
    for target in ("r0", "r1", "r1"):
        assert cluster.run_json("replica", "transfer-leadership", "--to", target) == {"leader": target}
        assert cluster.wait_for_leader() == target
    assert cluster.run_json("replica", "transfer-leadership")["leader"] != "r1"
    assert (
        "no replica r5"
        in cluster.run_command("replica", "transfer-leadership", "--to", "r5", check=False).stderr
    )
    assert "role operator" in cluster.run_command("replica", "list", "--as", "bank01", check=False).stderr


def test_drained_replica_hands_over_and_refuses_clients(cluster):
    drained = cluster.wait_for_leader()
    cluster.run_command("replica", "drain", "--replica", drained)
    leader = cluster.wait_for_leader()
    assert leader != drained
    assert cluster.fetch_page(drained, "/readyz") == (503, "draining\n")
    client = RawClient(cluster, drained, "bank01")
    assert (
        client.start_call("GetBalance", account="bank01", currency="EUR").code()
        == grpc.StatusCode.UNAVAILABLE
    )
    assert (
        cluster.connect_client("bank01")
        .submit_transfer(Transfer("a", "bank01", "bank02", 1, "EUR"))
        .is_settled
    )
    assert (
        f"{drained} is draining"
        in cluster.run_command("replica", "drain", "--replica", leader, check=False).stderr
    )

    cluster.run_command("replica", "resume", "--replica", drained)
    assert client.start_call("GetBalance", account="bank01", currency="EUR").result().balance_minor == -1
    assert cluster.fetch_page(drained, "/readyz") == (200, "ok\n")


def test_check_stop_needs_a_remaining_majority(cluster):
    assert is_safe_to_stop(cluster, "r0")
    assert not is_safe_to_stop(cluster, "r0", "r1")
    cluster.kill_replicas("r2")
    report = cluster.run_json("replica", "check-stop", "--replica", "r0", check=False)
    assert not report["is_safe"] and "r2 does not answer" in report["exclusion_reasons"]


@pytest.mark.sanitizer
def test_rolling_restart_under_load_fails_no_request(cluster):
    bench = cluster.start_command("bench", "--rate", 500, "--duration", 6, "--accounts", 40, "--json")
    leader = cluster.wait_for_leader()
    wait_until(lambda: cluster.get_metric(leader, "lemark_receipted_transfers_total") > 200, "the load runs")
    for name in sorted(cluster.get_replica_names(), key=lambda name: name != leader):
        wait_until(lambda: is_safe_to_stop(cluster, name), f"{name} can stop")
        cluster.stop_replica(name)
        cluster.start_replica(name)
    output, errors = bench.communicate(timeout=TIMEOUT_SECONDS)
    assert bench.returncode == 0, output + errors
    report = json.loads(output)
    assert report["receipted_count"] == report["offered_count"] > 0


def test_certificate_reloads_without_restart(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)

    def issue_certificate(days):
        config_path = cluster.get_config_path("r0")
        run_lemark("tls", "issue", "--replica-config", config_path, "--output", tmp_path, "--days", days)

    def can_connect():
        return RawClient(cluster, "r0", "bank01").start_call("GetReplicaStatus").code() == grpc.StatusCode.OK

    issue_certificate(1)
    cluster.stop_replica("r0")
    paths = {"tls_certificate": str(tmp_path / "certificate.pem"), "tls_key": str(tmp_path / "tls-key.pem")}
    cluster.start_replica("r0", paths)
    first_expiry_time = wait_until(lambda: cluster.get_metric("r0", EXPIRY_METRIC), "the expiry is reported")
    (tmp_path / "certificate.pem").write_text("damaged")
    wait_until(
        lambda: "keeping the previous TLS certificate" in cluster.read_log("r0"), "the damage is logged"
    )
    assert can_connect()
    issue_certificate(30)
    wait_until(
        lambda: cluster.get_metric("r0", EXPIRY_METRIC) >= first_expiry_time + 29 * 86400, "it reloads"
    )
    assert can_connect()


def test_grpcurl_uses_exported_files_reflection_and_health(cluster, tmp_path):
    grpcurl_path = install_conda_program("grpcurl", "grpcurl")
    example = cluster.run_command(
        "tls", "export", "--as", "bank01", "--output", tmp_path
    ).stdout.splitlines()[-1]
    _, *options, address, _ = example.split()

    def call_method(method, request):
        command = [grpcurl_path, *options, "-d", json.dumps(request), address, method]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS).stdout)

    balance = call_method("lemark.v1.Ledger/GetBalance", {"account": "bank01", "currency": "EUR"})
    assert balance["debit_cap_minor"] == str(10**12)
    wait_until(lambda: call_method("grpc.health.v1.Health/Check", {})["status"] == "SERVING", "r0 is serving")


def test_incident_bundle_validates_and_holds_no_secret(cluster, tmp_path):
    transfer = Transfer("confidential-reference", "bank01", "bank02", 1, "EUR")
    assert cluster.connect_client("bank01").submit_transfer(transfer).is_settled
    cluster.stop_all()
    bundle = tmp_path / "bundle"
    report = cluster.run_json("incident", "collect", "--output", bundle)
    subprocess.run(["sha256sum", "--check", "--quiet", "SHA256SUMS"], cwd=bundle, check=True)
    assert run_lemark_json("trace", "validate", bundle / "traces")["verdict"] == "valid"
    assert {path.name for path in bundle.glob("signers/*/*")} == {"trace-anchor"}
    contents = [path.read_bytes() for path in bundle.rglob("*") if path.is_file()]
    assert len(contents) == report["file_count"] + 1
    assert not any(b"PRIVATE KEY" in content or b"confidential" in content for content in contents)
    assert (
        "already exists" in cluster.run_command("incident", "collect", "--output", bundle, check=False).stderr
    )

    run_lemark(
        "incident", "collect", "--replica-config", cluster.get_config_path("r1"), "--output", tmp_path / "r1"
    )
    assert [path.name for path in (tmp_path / "r1/traces").iterdir()] == ["r1"]
    assert list(tmp_path.glob("r1/signers/*/*")) == [tmp_path / "r1/signers/r1/trace-anchor"]


def test_incident_bundle_refuses_a_directory_with_a_key(tmp_path):
    run_lemark(
        "keygen", "validator", "--name", "v", "--key", tmp_path / "v.pem", "--output", tmp_path / "v.toml"
    )
    bundle = tmp_path / "bundle"
    result = run_lemark("incident", "collect", "--validator-state", tmp_path, "--output", bundle, check=False)
    assert "is a private key" in result.stderr and not list(bundle.rglob("*.pem"))
