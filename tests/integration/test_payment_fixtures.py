"""The current programs open an archived ledger and a bank's files of release 1.2.0, and pay nothing again."""

import json
import shutil

import pytest

from support.cluster import Cluster
from support.governance import run_transfer
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.programs import SOURCE_DIRECTORY, TIMEOUT_SECONDS, run_lemark, run_lemark_json, wait_until
from support.stored_replica import recover_replica, run_replica


@pytest.fixture
def stored(tmp_path):
    return Cluster(shutil.copytree(SOURCE_DIRECTORY / "tests/fixtures/v3-payments", tmp_path / "stored"))


def test_files_verify_and_the_ledger_passes_the_audit(stored):
    directory, genesis = stored.directory, ("--genesis", stored.genesis_path)
    run_lemark("evidence", "verify", directory / "files/paid.evidence", *genesis)
    run_lemark("statement", "verify", directory / "files/bank02.statement", *genesis)
    run_lemark("receipt", "verify", directory / "files/paid.xml.results", *genesis)
    report = run_lemark_json("audit", *genesis, directory / "data/r0", "--archive", directory / "archive")
    assert report["valid"] and report["directories"][0]["transfer_count"] > 280, report


def test_ledger_pays_only_new_payments(stored, tmp_path):
    directory, sender = stored.directory, MessageSender(stored, tmp_path)
    expected = json.loads((directory / "expected.json").read_text())
    archives = [directory / "archive", shutil.copytree(directory / "archive", tmp_path / "archive")]
    with run_replica(stored, "r1", recover_replica(stored, "--source", archives[0]), "valid", archives):
        run_transfer(stored, "bank01", "bank02", "--timeout", TIMEOUT_SECONDS, check=True)
        wait_until(lambda: stored.get_metric("r1", "lemark_format_version") == 5, "version 5 is active")
        stored.run_command("import-payments", "--member", "bank01")
        run_transfer(stored, "bank01", "bank02", "--reference", expected["uuid"].upper(), check=True)
        for name, payment in expected["messages"].items():
            result, statuses = sender.submit_path(directory / f"files/{name}.xml")
            assert statuses == [("ACSC", payment["transaction_id"], True)], result.stderr
            resend = payment["transaction"].replace(payment["uetr"], generate_uetr())
            statuses = sender.send_text(format_message(f"M-{name}", [resend], POSSIBLE_DUPLICATE))
            assert list_codes(statuses) == ["AM05"]
        new_message = format_message("M3", [sender.format_transaction(generate_uetr(), "T3")])
        assert list_codes(sender.send_text(new_message)) == ["ACSC"]
        assert sender.get_paid_minor() == expected["balance_minor"] + 200
