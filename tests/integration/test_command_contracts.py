"""A command's exit status and report agree with what it has done."""

import json
import os
import subprocess
from uuid import uuid4

import pytest

from support.governance import propose_change
from support.payments import CSV_HEADER, get_current_time
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS


def run_without_privileges(*arguments):
    """File modes apply to the command, also if root runs it."""
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("setpriv cannot drop capabilities")
    command = [*prefix, BIN_DIRECTORY / "lemark", *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def run_with_full_output(*arguments):
    with open("/dev/full", "w") as output:
        command = [BIN_DIRECTORY / arguments[0], *arguments[1:]]
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
    return result.returncode, "standard output" in result.stderr


def test_command_fails_if_its_report_cannot_be_written(shared_cluster):
    options = "--account=bank01", "--currency=EUR", "--directory", shared_cluster.directory
    assert run_with_full_output("lemark", "balance", *options) == (1, True)


@pytest.mark.parametrize("program", ["lemark", "lemarkd"])
def test_program_fails_if_its_version_cannot_be_written(program):
    assert run_with_full_output(program, "--version") == (1, True)


def test_receipt_extract_finds_a_uuid_in_the_spelling_of_the_file(shared_cluster, tmp_path):
    reference, path = str(uuid4()).upper(), tmp_path / "payments.csv"
    path.write_text(f"{CSV_HEADER}{reference},{get_current_time().isoformat()},bank01,bank02,1.00,EUR\n")
    journal_path = shared_cluster.run_json("submit", path, "--member", "bank01")["receipt_journal"]
    options = ("--reference", reference, "--receipt", tmp_path / "receipt")
    result = shared_cluster.run_command("receipt", "extract", journal_path, *options, check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("command", ["submit", "freeze"])
def test_executed_change_is_a_success_although_the_history_cannot_be_written(cluster, command):
    is_freeze = command == "freeze"
    arguments = ["--as", "bank04"] if is_freeze else [propose_change(cluster, "--suspend-member", "bank04")]
    cluster.directory.chmod(0o555)
    try:
        options = "--json", "--directory", cluster.directory
        result = run_without_privileges("governance", command, *arguments, *options)
    finally:
        cluster.directory.chmod(0o755)
    assert result.returncode == 0 and "Permission denied" in result.stderr, result.stderr
    assert {"configuration_number": 1, "history_path": None}.items() <= json.loads(result.stdout).items()
