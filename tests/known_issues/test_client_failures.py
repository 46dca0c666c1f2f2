"""Commands that crash or time out although the ledger is healthy."""

import subprocess
from contextlib import ExitStack

import pytest

from support.change_submitter import ChangeSubmitter
from support.client_proxy import limit_member_link
from support.governance import replace_replica
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, run_lemark

pytestmark = pytest.mark.own_assertion

BALANCE_COMMAND = ("balance", "--account", "bank01", "--currency", "EUR")


def write_config_without_history(cluster, directory):
    path, key_path = directory / "bank01.toml", cluster.directory / "keys/bank01.pem"
    (directory / "genesis.toml").write_text(cluster.genesis_path.read_text())
    path.write_text(
        f'name = "bank01"\ngenesis = "genesis.toml"\nkey = "{key_path}"\nstate_directory = "state"\n'
    )
    return path


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the endpoint keeps a null connection")
def test_command_without_a_free_descriptor_reports_an_error(start_cluster):
    cluster = start_cluster(replicas=1)
    command = [BIN_DIRECTORY / "lemark", *BALANCE_COMMAND, "--timeout=2", "--directory", cluster.directory]

    def run_with_limit(descriptor_count):
        prefix = ["prlimit", "--core=0", f"--nofile={descriptor_count}"]
        return subprocess.run([*prefix, *command], capture_output=True, timeout=TIMEOUT_SECONDS).returncode

    assert [count for count in range(4, 10) if run_with_limit(count) < 0] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a page of the history has a deadline of 1 s")
def test_history_is_downloaded_over_a_slow_link(start_cluster, tmp_path):
    cluster = start_cluster(members=40)
    ChangeSubmitter(cluster).change_caps(20)
    config_path = write_config_without_history(cluster, tmp_path)
    bytes_per_second = (cluster.directory / "history.txt").stat().st_size / 4
    with ExitStack() as stack:
        limit_member_link(stack, cluster, bytes_per_second)
        options = ("--config", config_path, "--output", tmp_path / "exported.txt", "--timeout", 10)
        result = run_lemark("history", "export", *options, check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a removed replica is the only known address")
def test_command_finds_replicas_that_its_history_lacks(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    config_path = write_config_without_history(cluster, tmp_path)
    run_lemark(*BALANCE_COMMAND, "--config", config_path)
    replace_replica(cluster, "r0")
    cluster.run_command(*BALANCE_COMMAND)
    result = run_lemark(*BALANCE_COMMAND, "--config", config_path, "--timeout", 3, check=False)
    assert result.returncode == 0, result.stderr
