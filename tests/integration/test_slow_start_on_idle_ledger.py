"""A voter that starts with a slow clock accepts only the last committed time plus its elapsed time."""

import time

import pytest

from support.clock_steps import restart_with_fake_clock
from support.governance import run_transfer, select_leader
from support.programs import wait_until


def test_counted_voter_cosigns_after_a_restart_with_a_slow_clock_on_an_idle_ledger(start_cluster):
    cluster = start_cluster(settings={"election_timeout_ms": 2000})
    select_leader(cluster, "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    initial_term = cluster.get_metric("r0", "lemark_term")
    time.sleep(22)  # Less than the interval of idle checkpoints.
    restart_time = int(time.time())
    restart_with_fake_clock(cluster, ["r1"], "-600")
    wait_until(lambda: cluster.get_metric("r1", "lemark_ledger_time_seconds") >= restart_time, "r1 commits")
    check_stop = ("replica", "check-stop", "--replica=r2")
    wait_until(lambda: cluster.run_command(*check_stop, check=False).returncode == 0, "r2 may stop")
    cluster.stop_replica("r2")
    if cluster.get_metric("r0", "lemark_term") != initial_term:
        pytest.skip("an election has committed a later ledger time")
    assert run_transfer(cluster, "bank01", "bank02", "--timeout=20").returncode == 0
