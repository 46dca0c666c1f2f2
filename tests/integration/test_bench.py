"""`lemark bench` and the demo against running clusters."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections import Counter
from xml.etree import ElementTree

import pytest

from support.programs import BIN_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_lemark_json, run_lemark


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def write_lines(path, requests):
    path.write_text("".join(json.dumps(request) + "\n" for request in requests))
    return path


@pytest.mark.sanitizer
def test_bench_needs_only_genesis_and_keys_and_records_every_request(shared_cluster, tmp_path):
    shutil.copy(shared_cluster.genesis_path, tmp_path)
    shutil.copytree(shared_cluster.directory / "keys", tmp_path / "keys")
    report = run_lemark_json("bench", "--directory", tmp_path, "--rate", 500, "--duration", 1,
                             "--accounts", 40, "--connections", 6, "--timeout", TIMEOUT_SECONDS,
                             "--record", tmp_path / "record", "--plot", tmp_path / "plot.svg")
    assert (report["offered_count"], report["receipted_count"], report["rejected_count"]) == (500, 500, 0)
    assert report["read_count"] == 26 and report["balances_correct"] and report["validator_verdict"] == "none"
    assert 0 < report["p50_ms"] <= report["p99_ms"] <= report["max_ms"]
    assert len(ElementTree.parse(tmp_path / "plot.svg").findall("{*}polyline")) == 3

    transfers = [line for line in read_lines(tmp_path / "record") if line.get("payload_base64")]
    assert len({transfer["answer"]["transaction_id"] for transfer in transfers}) == 500
    counts_by_member = Counter(transfer["member"] for transfer in transfers)
    assert counts_by_member["bank01"] > counts_by_member["bank04"]


def test_one_signature_per_transfer_with_the_live_validator(shared_cluster):
    report = shared_cluster.run_json("bench", "--rate", 400, "--duration", 0.5, "--accounts", 8,
                                     "--payload", "random", "--payload-bytes", 100,
                                     "--transfers-per-signature", 1)
    assert (report["receipted_count"], report["transfers_per_signature"]) == (200, 1)
    assert report["validator_verdict"] in ("valid", "partial", "incomplete")
    assert report["validator_lag_p99_ms"] > 0


def wait_for_load(process):
    assert any(" offered, " in line for line in process.stderr)


def test_bank_traffic_has_real_connections_and_reports_each_member_and_second(shared_cluster):
    report = shared_cluster.run_json("bench", "--traffic", "bank", "--rate", 300, "--duration", 2,
                                     "--accounts", 200, "--connections", 100, "--timeout", TIMEOUT_SECONDS)
    assert report["open_connection_count"] >= report["connection_count"] == 100
    assert (report["payload"], report["transfers_per_signature"]) == ("mixed", 1)
    totals = [sum(member["count"] for member in report["members"].values()),
              *(sum(second[key] for second in report["seconds"]) for key in ("count", "receipt_count"))]
    assert totals == [report["offered_count"]] * 3
    assert report["members"]["bank01"]["count"] > report["members"]["bank04"]["count"] > 0
    assert any(0 < stage["p50_ms"] <= stage["p99_ms"]
               for stages in report["stages"].values() for stage in stages.values())


def test_bulk_files_are_measured_apart_from_single_payments(shared_cluster):
    report = shared_cluster.run_json("bench", "--rate", 100, "--duration", 1, "--accounts", 40,
                                     "--bulk-transfers", 500, "--bulk-interval", 0.5)
    assert (report["receipted_count"], report["rejected_count"], report["bulk"]["count"]) == (1100, 0, 1000)
    assert sum(member["count"] for member in report["members"].values()) == 100


@pytest.mark.parametrize("shares_requests", ["true", "false"])
def test_resubmitted_transfers_are_paid_once(cluster, shares_requests):
    process = cluster.start_command("bench", "--traffic", "bank", "--rate", 100, "--duration", 4, "--json",
                                    "--accounts", 40, "--connections", 8, "--timeout", TIMEOUT_SECONDS,
                                    "--share-requests", shares_requests)
    wait_for_load(process)
    for name in cluster.get_replica_names():
        cluster.pause_replica(name)
    time.sleep(1.5)
    for name in cluster.get_replica_names():
        cluster.resume_replica(name)
    report = json.loads(process.communicate()[0])
    assert report["resubmission_count"] > 0 and report["receipted_count"] == report["offered_count"]
    assert report["balances_correct"] and report["failures"] == []


def test_generator_reports_that_it_fell_behind(shared_cluster):
    process = shared_cluster.start_command("bench", "--rate", 200, "--duration", 3, "--accounts", 8)
    wait_for_load(process)
    process.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    process.send_signal(signal.SIGCONT)
    assert "the load generator limits this result: 1% of the requests" in process.communicate()[0]


def test_workload_and_its_record_replay_without_paying_twice(shared_cluster, tmp_path):
    payment = {"type": "transfer", "reference": "workload-1", "debtor_account": "bank03",
               "creditor_account": "bank04", "amount": "1.25", "currency": "GBP"}
    workload = write_lines(tmp_path / "workload", [
        {"type": "open_account", "account": "bank03/workload", "currency": "GBP", "at_ms": 0},
        payment, payment,
        {"type": "balance", "account": "bank04", "currency": "GBP", "replica": "r1"},
        {"type": "status", "member": "bank03", "reference": "workload-1"},
    ])
    for arguments in ([workload, "--record", tmp_path / "record"], [workload], [tmp_path / "record"]):
        report = shared_cluster.run_json("bench", "--workload", *arguments)
        assert (report["receipted_count"], report["rejected_count"]) == (3, 0) and report["balances_correct"]
    assert shared_cluster.run_json("balance", "--account", "bank04", "--currency", "GBP")["balance"] == "1.25"


@pytest.mark.parametrize("edit, message", [
    ({"amount": 1.25}, "field 'amount' must be a string"),
    ({"referense": "x"}, "referense"),
    ({"type": "payment"}, "is not open_account"),
])
def test_malformed_workload_names_the_line_and_sends_nothing(shared_cluster, tmp_path, edit, message):
    payment = {"type": "transfer", "debtor_account": "bank03", "creditor_account": "bank04", "amount": "1",
               "currency": "USD"}
    workload = write_lines(tmp_path / "workload", [payment, payment | edit])
    result = shared_cluster.run_command("bench", "--workload", workload, check=False)
    assert result.returncode == 1 and "workload:2: " in result.stderr and message in result.stderr
    assert shared_cluster.run_json("balance", "--account", "bank04", "--currency", "USD")["sequence"] == 0


def test_concurrent_runs_of_one_workload_settle_each_reference_once(shared_cluster, tmp_path):
    # The delay lets both runs look the references up before either sends.
    workload = write_lines(tmp_path / "workload", [
        {"at_ms": 1000, "type": "transfer", "reference": f"race{index}", "debtor_account": "bank03",
         "creditor_account": "bank04/race", "amount": "1", "currency": "GBP"} for index in range(20)])
    shared_cluster.run_command("account", "open", "--account", "bank04/race", "--currency", "GBP")
    processes = [shared_cluster.start_command("bench", "--workload", workload, "--json") for _ in range(2)]
    reports = [json.loads(process.communicate()[0]) for process in processes]
    assert [(report["receipted_count"], report["rejected_count"]) for report in reports] == [(20, 0)] * 2
    balance = shared_cluster.run_json("balance", "--account", "bank04/race", "--currency", "GBP")
    assert balance["sequence"] == 20


def test_bench_acts_as_the_member_of_a_config_file(shared_cluster):
    config_path = shared_cluster.directory / "bank01.toml"
    config_path.write_text('genesis = "genesis.toml"\nkey = "keys/bank01.pem"\nname = "bank01"\n')
    run_lemark("bench", "--config", config_path, "--duration", 0.1, "--accounts", 2)


def test_miss_fails_the_run(shared_cluster, tmp_path):
    workload = write_lines(tmp_path / "workload", [
        {"type": "transfer", "debtor_account": "bank03", "creditor_account": "bank04", "amount": "1",
         "currency": "JPY", "created_at": "2001-01-01T00:00:00Z"}])
    result = shared_cluster.run_command("bench", "--workload", workload, "--json", check=False)
    report = json.loads(result.stdout)
    assert (result.returncode, report["missed_count"], report["p50_ms"]) == (1, 1, 30_000)


def test_demo(tmp_path):
    environment = os.environ | {"LEMARK_BIN_DIRECTORY": str(BIN_DIRECTORY), "TMPDIR": str(tmp_path)}
    result = subprocess.run([SOURCE_DIRECTORY / "scripts/demo.sh"], env=environment, capture_output=True,
                            text=True, timeout=2 * TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stdout + result.stderr
    _, after_kill = result.stdout.split("$ kill -9")
    assert "4000 of 4000 receipted" in after_kill
    assert "SETTLED: 30.00 EUR" in after_kill.split("$ lemark receipt verify")[1]
    assert "$ lemark trace validate" in after_kill
    assert not list(tmp_path.iterdir())
