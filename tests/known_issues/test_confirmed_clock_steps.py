"""Two of the three sources of ledger time are wrong: the clocks, the elapsed time and the members' times."""

import time
from datetime import timedelta

import pytest

from support.clock_steps import restart_with_fake_clock, send_future_transfer
from support.governance import run_transfer
from support.payments import get_current_time
from support.recovery import recover_ledger


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a start forgets the time that has elapsed")
def test_payments_continue_after_a_majority_of_an_idle_ledger_restarts_with_slow_clocks(cluster):
    clock = restart_with_fake_clock(cluster, ["r0", "r1"])
    cluster.run_command("replica", "transfer-leadership", "--to", "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    clock.set_offset("-1h")
    time.sleep(15)
    for name in ("r1", "r0"):
        cluster.stop_replica(name)
    for name in ("r0", "r1"):
        clock.start_replica(cluster, name)
    cluster.wait_until_healthy()
    cluster.run_command("replica", "transfer-leadership", "--to", "r0")
    assert run_transfer(cluster, "bank01", "bank02", "--timeout", 3).returncode == 0


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="--ledger-time counts as the current time")
def test_future_transfer_is_refused_after_a_recovery_with_a_future_ledger_time(cluster):
    run_transfer(cluster, "bank01", "bank02", check=True)
    source = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    resume_time = get_current_time() + timedelta(hours=1)
    recover_ledger(cluster, [source], ["r3", "r4", "r5"], "--ledger-time", resume_time.isoformat())
    leader = cluster.wait_for_leader()
    time.sleep(3)
    offset = resume_time + timedelta(seconds=6) - get_current_time()
    assert not list(send_future_transfer(cluster, offset, leader))[-1].receipts
