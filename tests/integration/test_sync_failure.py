"""A replica whose disk reports a failed sync stops, and issues no receipt that depends on the sync."""

import os

import pytest

from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, wait_until


def make_environment(failing_directory):
    return {
        **os.environ,
        "LD_PRELOAD": str(BIN_DIRECTORY / "libsync_failure.so"),
        "LEMARK_FAILING_DIRECTORY": str(failing_directory),
    }


@pytest.mark.parametrize("directory_name", ["data", "signers"])
def test_failed_sync_stops_the_replica(start_cluster, directory_name):
    cluster = start_cluster(replicas=1)
    failing_directory = (cluster.directory / directory_name / "r0").resolve()
    environment = make_environment(failing_directory)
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


def test_failed_trace_sync_is_not_taken_for_a_bad_peer_message(start_cluster):
    """Reads from r1 make every step of r0 an answer to a peer's message, so the failure surfaces in one."""
    cluster = start_cluster(replicas=3)
    trace_directory = (cluster.directory / "traces" / "r0").resolve()
    marker_path = cluster.directory / "r0.fail_msync"
    cluster.stop_replica("r0")
    cluster.run_command(
        "cluster", "up", "--timeout", TIMEOUT_SECONDS, env=make_environment(marker_path.with_suffix(""))
    )
    marker_path.touch()

    def read_until_exit():
        cluster.run_json("balance", "--account", "bank02", "--currency", "EUR", "--replica", "r1")
        return cluster.get_pid("r0") is None

    wait_until(read_until_exit, "r0 exits")
    log = cluster.read_log("r0")
    assert str(trace_directory) in log.splitlines()[-1] and "Input/output error" in log.splitlines()[-1]
    assert "rejected" not in log and "halted" not in log
    cluster.start_replica("r0")
    cluster.run_json("balance", "--account", "bank02", "--currency", "EUR", "--replica", "r0")
