"""A member's clock steps forward together with those of a majority of the replicas."""

import time
from datetime import timedelta

import pytest

from support.clock_steps import get_statuses_around_reset, restart_with_fake_clock, send_future_transfer
from support.fake_clock import FakeClock
from support.governance import run_transfer
from support.programs import wait_until


@pytest.mark.parametrize("steps_again", [False, True])
def test_transfer_that_only_a_stepped_clock_has_passed_is_not_expired(start_cluster, steps_again):
    cluster = start_cluster(replicas=1)
    clock = restart_with_fake_clock(cluster, ["r0"])
    cluster.wait_for_leader()
    clock.set_offset("+10d")
    if steps_again:
        assert not list(send_future_transfer(cluster, timedelta(days=10)))[-1].HasField("error")
        clock.set_offset("+0")
        clock.set_offset("+10d")
    assert get_statuses_around_reset(cluster, clock) == ("UNAVAILABLE", "UNKNOWN")


def test_replica_that_starts_with_a_wrong_clock_expires_nothing(start_cluster):
    cluster = start_cluster(replicas=1)
    clock = restart_with_fake_clock(cluster, ["r0"], "+10d")
    assert get_statuses_around_reset(cluster, clock) == ("UNAVAILABLE", "UNKNOWN")


def test_clock_that_steps_after_ledger_time_has_followed_expires_nothing(cluster):
    late_clock = FakeClock(cluster.directory / "late_offset")
    cluster.stop_replica("r0")
    late_clock.start_replica(cluster, "r0")
    early_clock = restart_with_fake_clock(cluster, ["r1", "r2"])
    cluster.run_command("replica", "transfer-leadership", "--to", "r1")
    early_clock.set_offset("+10d")
    # The clock of r0 outvotes one member.
    list(send_future_transfer(cluster, timedelta(days=10), "r1", member="bank02"))
    assert not list(send_future_transfer(cluster, timedelta(days=10), "r1"))[-1].HasField("error")
    commit_index = cluster.get_metric("r1", "lemark_commit_index")
    wait_until(lambda: cluster.get_metric("r0", "lemark_commit_index") >= commit_index, "r0 has followed")
    late_clock.set_offset("+10d")
    cluster.run_command("replica", "transfer-leadership", "--to", "r0")
    assert get_statuses_around_reset(cluster, early_clock, late_clock) == ("UNAVAILABLE", "UNKNOWN")


def test_payments_continue_after_a_confirmed_clock_step_and_a_failure(start_cluster):
    # The leader counts the clock of a silent replica for two election timeouts.
    cluster = start_cluster(settings={"election_timeout_ms": 2000})
    clock = restart_with_fake_clock(cluster, ["r0", "r1"])
    cluster.run_command("replica", "transfer-leadership", "--to", "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    clock.set_offset("+1h")
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.kill_replicas("r1")
    next(send_future_transfer(cluster, timedelta(hours=1)))
    assert run_transfer(cluster, "bank01", "bank02", "--timeout", 10).returncode == 0


def test_payments_continue_after_a_majority_of_slow_clocks_is_corrected(cluster):
    clock = restart_with_fake_clock(cluster, ["r0", "r1"])
    cluster.run_command("replica", "transfer-leadership", "--to", "r0")
    for member in ("bank01", "bank02", "bank03"):
        run_transfer(cluster, member, "bank04", check=True)
    clock.set_offset("+10m")
    member_clock = FakeClock(cluster.directory / "member_offset", "+10m")
    cluster.run_command(
        *("transfer", "--from", "bank04", "--to", "bank01", "--amount", "1.00", "--currency", "EUR"),
        *("--timeout", 90),
        env=member_clock.environment,
    )


def test_one_stepped_member_of_an_idle_ledger_expires_no_other_transfer(cluster):
    """The leader has seen its own clock step, and r2 keeps the right time."""
    clock = restart_with_fake_clock(cluster, ["r0", "r1"])
    cluster.run_command("replica", "transfer-leadership", "--to", "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    clock.set_offset("+10d")
    time.sleep(11)
    list(send_future_transfer(cluster, timedelta(days=10)))
    assert run_transfer(cluster, "bank01", "bank02", "--timeout", 10).returncode == 0


def test_future_transfer_is_refused_after_a_followed_step_is_corrected(start_cluster):
    cluster = start_cluster(replicas=1)
    clock = restart_with_fake_clock(cluster, ["r0"], "+15")
    list(send_future_transfer(cluster, timedelta(seconds=15)))
    clock.set_offset("+0")
    time.sleep(15)
    run_transfer(cluster, "bank01", "bank02", check=True)
    assert not list(send_future_transfer(cluster, timedelta(seconds=15), reference="second"))[-1].receipts
