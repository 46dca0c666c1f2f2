"""A command reports the wrong result."""

import os
import subprocess
from uuid import uuid4

import pytest

from support.governance import propose_change
from support.known_issues import require_setup
from support.payments import CSV_HEADER, get_current_time
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS

pytestmark = pytest.mark.own_assertion


def run_without_privileges(*arguments):
    """File modes apply to the command, also if root runs it."""
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("setpriv cannot drop capabilities")
    command = [*prefix, BIN_DIRECTORY / "lemark", *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no command checks its standard output")
def test_command_fails_if_its_report_cannot_be_written(shared_cluster):
    command = [BIN_DIRECTORY / "lemark", "balance", "--account=bank01", "--currency=EUR"]
    with open("/dev/full", "w") as output:
        result = subprocess.run([*command, "--directory", shared_cluster.directory], stdout=output)
    assert result.returncode != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reference is not normalised")
def test_receipt_extract_finds_a_uuid_in_the_spelling_of_the_file(shared_cluster, tmp_path):
    reference, path = str(uuid4()).upper(), tmp_path / "payments.csv"
    path.write_text(f"{CSV_HEADER}{reference},{get_current_time().isoformat()},bank01,bank02,1.00,EUR\n")
    journal_path = shared_cluster.run_json("submit", path, "--member", "bank01")["receipt_journal"]
    options = ("--reference", reference, "--receipt", tmp_path / "receipt")
    result = shared_cluster.run_command("receipt", "extract", journal_path, *options, check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="history.txt is not checked before the change")
def test_governance_submit_that_cannot_write_the_history_changes_nothing(cluster):
    path = propose_change(cluster, "--suspend-member", "bank04")
    cluster.directory.chmod(0o555)
    result = run_without_privileges("governance", "submit", path, "--directory", cluster.directory)
    cluster.directory.chmod(0o755)
    require_setup(result.returncode == 0 or "Permission denied" in result.stderr, result)
    report = cluster.run_json("history", "export", "--output", path.with_suffix(".txt"))
    assert result.returncode == 0 or report["configuration_number"] == 0
