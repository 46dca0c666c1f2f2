"""The current programs open the files of every stored format version in tests/fixtures."""

import json
import re
import shutil
import subprocess

import pytest

from lemark import Verifier
from support.audit import run_audit
from support.cluster import Cluster
from support.governance import generate_replica_key, run_transfer
from support.history import get_history_metric
from support.programs import (
    BIN_DIRECTORY,
    SOURCE_DIRECTORY,
    TIMEOUT_SECONDS,
    run_lemark,
    run_lemark_json,
    wait_until,
)
from support.stored_replica import find_free_addresses, recover_replica, run_replica


@pytest.fixture(params=["v1", "v2", "v3", "v4"])
def stored(request, tmp_path):
    """A copy of the fixture, as a stopped cluster."""
    return Cluster(shutil.copytree(SOURCE_DIRECTORY / "tests/fixtures" / request.param, tmp_path / "stored"))


@pytest.fixture
def expected(stored):
    return json.loads((stored.directory / "expected.json").read_text())


def test_receipts_verify(stored, expected):
    history_path = stored.directory / "history.txt"
    verifier = Verifier.load_files(stored.genesis_path, history_path)
    assert [receipt["outcome"] for receipt in expected["receipts"]] == ["settled", "rejected", "settled"]
    for receipt in expected["receipts"]:
        path = stored.directory / "receipts" / f"{receipt['reference']}.tlog-proof"
        report = run_lemark_json(
            "receipt", "verify", path, "--genesis", stored.genesis_path, "--history", history_path
        )
        assert receipt.items() <= report.items()
        assert verifier.verify_receipt(path.read_text()).transfer.reference == receipt["reference"]


def test_trace_validates(stored, expected):
    report = stored.validate_traces()
    assert report["valid"] and report["authenticated"], report
    assert (report["event_count"], report["lost_event_count"]) == (expected["event_count"], 0)


def test_validator_resumes_from_the_checkpoint(stored, expected):
    address = find_free_addresses()[0]
    command = [
        *(
            BIN_DIRECTORY / "lemark",
            "validator",
            "run",
            "--genesis",
            stored.genesis_path,
            "--listen",
            address,
        ),
        *("--key", stored.directory / "keys/validator.pem"),
        *("--state-directory", stored.directory / "traces/validator"),
    ]
    with subprocess.Popen(command) as process:
        try:
            status_command = ("validator", "status", "--validator", address, "--json")
            output = wait_until(
                lambda: process.poll() is not None or stored.run_command(*status_command, check=False).stdout,
                "the validator answers",
            )
            assert process.poll() is None
        finally:
            process.terminate()
    report = json.loads(output)
    assert report["valid"] and report["event_count"] == expected["event_count"], report


def test_validation_continues_from_the_checkpoint_without_the_old_traces(stored, expected):
    trace_directory = stored.directory / "traces/r0"
    (old_path,) = trace_directory.glob("*.trace")
    with run_replica(stored, "r0", find_free_addresses(), "partial"):
        wait_until(lambda: stored.get_metric("r0", "lemark_last_index") > 0, "r0 has read its log")
    old_path.unlink()
    report = stored.validate_traces()
    assert report["event_count"] > report["checkpoint_event_count"] == expected["event_count"], report
    assert [period["verdict"] for period in report["periods"]] == ["valid", "partial", "valid"], report


def test_ledger_passes_the_audit(stored, expected):
    report = run_lemark_json(
        *("audit", "--genesis", stored.genesis_path, stored.directory / "data/r0"),
        *("--receipts", stored.directory / "receipts"),
    )
    assert (report["problems"], report["receipt_count"]) == ([], len(expected["receipts"]))
    (directory,) = report["directories"]
    assert directory["transfer_count"] == expected["transfer_count"] and directory["snapshot_count"] > 0


def test_replica_restores_the_snapshot_the_log_and_the_sealed_segments(stored, expected, capfd):
    """A copied signer state counts as lost, so this replica opens its files but does not vote."""
    first_indexes = [int(path.stem) for path in stored.directory.glob("data/r0/history/*.manifest")]
    # r0 starts from a copy of its anchor, which confirms nothing.
    with run_replica(stored, "r0", find_free_addresses(), "partial"):
        wait_until(lambda: stored.get_metric("r0", "lemark_last_index") > 0, "r0 reports its state")
        assert stored.get_metric("r0", "lemark_last_index") == expected["commit_index"]
        assert stored.get_metric("r0", "lemark_events_total", event="snapshot_restored") == 1
        wait_until(lambda: get_history_metric(stored, "r0", "missing_entries") == 0, "history has no gap")
        assert get_history_metric(stored, "r0", "segments") >= len(first_indexes) > 0
    # The replica would rebuild a segment that it cannot read from the log.
    log = capfd.readouterr().err
    assert "serves clients" in log and not any(f"rebuilt entries {index} " in log for index in first_indexes)


def test_recovered_replica_continues_the_ledger(stored, expected):
    addresses = recover_replica(stored)
    shutil.rmtree(stored.directory / "traces")
    with run_replica(stored, "r1", addresses, "valid"):
        timeout = ("--timeout", TIMEOUT_SECONDS)
        run_transfer(stored, "bank01", "bank02", *timeout, check=True)
        wait_until(lambda: stored.get_metric("r1", "lemark_format_version") == 5, "version 5 is active")
        first = expected["receipts"][0]
        retry = run_transfer(
            stored, "bank01", "bank02", "--reference", "first", "--json", *timeout, amount=first["amount"]
        )
        assert first.items() <= json.loads(retry.stdout).items()
        balance = stored.run_json("balance", "--account", "bank02", "--currency", "EUR", *timeout)
        assert balance["balance_minor"] == expected["balance_minor"] + 100


@pytest.fixture
def recovered(tmp_path):
    """Release 1.0.0 skipped no terms, so both branches in its archive have the same transaction IDs."""
    archive_path = SOURCE_DIRECTORY / "tests/fixtures/recovered-by-1.0.0.tar.xz"
    shutil.unpack_archive(archive_path, tmp_path / "stored")
    return Cluster(tmp_path / "stored")


def prepare_from_archive(cluster, name):
    directory = cluster.directory
    public_path = directory / f"{name}.toml"
    generate_replica_key(directory / "signers" / name, public_path, "site1", "127.0.0.1:1", "127.0.0.1:2")
    return run_lemark(
        *("recovery", "prepare", "--genesis", cluster.genesis_path, "--source", directory / "archive"),
        *("--replica", public_path, "--data-directory", directory / "data" / name),
        *("--output", directory / f"recovery-{name}.toml", "--allow-site-majority"),
        check=False,
    )


@pytest.mark.parametrize("has_history", [True, False])
def test_audit_and_recovery_follow_a_recovery_by_the_first_release(recovered, has_history):
    directory = recovered.directory
    last_index = json.loads((directory / "expected.json").read_text())["last_index"]
    if not has_history:
        (directory / "history.txt").unlink()
    report = run_audit(recovered, directory / "archive")
    assert report["problems"] == [] and ("unknown_recoveries" in report) != has_history
    report = run_audit(recovered, directory / "data", "--archive", directory / "archive")
    assert report["problems"] == []
    assert sum(lost["reference"].startswith("discarded") for lost in report["lost_transfers"]) == 300
    result = prepare_from_archive(recovered, "r2")
    assert result.returncode == 0 and "Configuration 2:" in result.stdout, result.stderr
    assert last_index - 70 < int(re.search(r"after checkpoint \d+\.(\d+)", result.stdout)[1]) < last_index + 9


# The recovery resumed at about index 480.
@pytest.mark.parametrize("first_index, last_index", [(800, 800), (450, 600)])
def test_audit_and_recovery_notice_a_gap_after_such_a_recovery(recovered, first_index, last_index):
    for path in recovered.directory.glob("archive/0*/*"):
        object_first_index, object_last_index = map(int, path.name.split("-")[:2])
        if object_first_index <= last_index and first_index <= object_last_index:
            path.unlink()
    assert not run_audit(recovered, recovered.directory / "archive")["valid"]
    result = prepare_from_archive(recovered, "r2")
    assert result.returncode != 0 and "--allow-damage" in result.stderr, result.stderr


def test_replica_restores_its_snapshot_after_such_a_recovery(recovered):
    last_index = json.loads((recovered.directory / "expected.json").read_text())["last_index"]
    with run_replica(recovered, "r1", find_free_addresses(), "partial"):
        wait_until(lambda: recovered.get_metric("r1", "lemark_last_index") >= last_index, "r1 has its log")
        assert recovered.get_metric("r1", "lemark_events_total", event="snapshot_restored") == 1
