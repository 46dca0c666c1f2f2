"""Wrong clocks of the replicas and one member that look like the end of an outage."""

import time
from datetime import timedelta

import pytest

from support.clock_steps import restart_with_fake_clock, send_future_transfer
from support.governance import run_transfer
from support.payments import get_current_time
from support.recovery import recover_ledger


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a stepped leader follows the only member")
def test_one_stepped_member_of_an_idle_ledger_expires_no_other_transfer(cluster):
    """r2 keeps the right time, which alone does not tell the step from an outage."""
    clock = restart_with_fake_clock(cluster, ["r0", "r1"])
    cluster.run_command("replica", "transfer-leadership", "--to", "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    clock.set_offset("+10d")
    time.sleep(11)
    list(send_future_transfer(cluster, timedelta(days=10)))
    assert run_transfer(cluster, "bank01", "bank02", "--timeout", 10).returncode == 0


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
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a correction counts as a backward step")
def test_future_transfer_is_refused_after_a_followed_step_is_corrected(start_cluster):
    cluster = start_cluster(replicas=1)
    clock = restart_with_fake_clock(cluster, ["r0"], "+15")
    list(send_future_transfer(cluster, timedelta(seconds=15)))
    clock.set_offset("+0")
    time.sleep(15)
    run_transfer(cluster, "bank01", "bank02", check=True)
    assert not list(send_future_transfer(cluster, timedelta(seconds=15), reference="second"))[-1].receipts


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
