"""A replica whose disk reports a failed sync stops, and issues no receipt that depends on the sync."""

import os

import pytest

from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, wait_until


@pytest.mark.parametrize("directory_name", ["data", "signers"])
def test_failed_sync_stops_the_replica(start_cluster, directory_name):
    cluster = start_cluster(replicas=1)
    failing_directory = (cluster.directory / directory_name / "r0").resolve()
    environment = {
        **os.environ,
        "LD_PRELOAD": str(BIN_DIRECTORY / "libsync_failure.so"),
        "LEMARK_FAILING_DIRECTORY": str(failing_directory),
    }
    cluster.stop_replica("r0")
    cluster.run_command("cluster", "up", "--timeout", TIMEOUT_SECONDS, env=environment)
    failing_directory.with_suffix(".fail").touch()
    transfer = cluster.start_command(
        *("transfer", "--from", "bank01", "--to", "bank02", "--amount", "1.00", "--currency", "EUR"),
        *("--timeout", TIMEOUT_SECONDS),
    )
    wait_until(lambda: cluster.get_pid("r0") is None, "r0 exits")
    last_line = cluster.read_log("r0").splitlines()[-1]
    assert str(failing_directory) in last_line and "sync" in last_line and "Input/output error" in last_line
    assert transfer.poll() is None

    cluster.start_replica("r0")
    assert transfer.wait(TIMEOUT_SECONDS) == 0
    assert cluster.run_json("balance", "--account", "bank02", "--currency", "EUR")["balance_minor"] == 100
