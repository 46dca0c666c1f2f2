"""A member's clock steps forward together with those of a majority of the replicas."""

from datetime import timedelta

from support.clock_steps import get_statuses_around_reset, restart_with_fake_clock, send_future_transfer
from support.governance import run_transfer


def test_transfer_that_only_a_stepped_clock_has_passed_is_not_expired(start_cluster):
    cluster = start_cluster(replicas=1)
    clock = restart_with_fake_clock(cluster, ["r0"])
    clock.set_offset("+10d")
    assert get_statuses_around_reset(cluster, clock) == ("UNAVAILABLE", "UNKNOWN")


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
    assert run_transfer(cluster, "bank01", "bank02", "--timeout", 30).returncode == 0
