"""A disaster recovery loses a period in which the clocks of the replicas and of a member were ahead."""

from contextlib import suppress
from datetime import timedelta

import pytest

from lemark import Status, Transfer, UnavailableError
from support.clock_steps import restart_with_fake_clock, step_ledger_time
from support.fake_clock import FakeClock
from support.known_issues import require_setup
from support.payments import get_current_time
from support.programs import wait_until
from support.queued_payments import QUEUED_AMOUNT, fund_member, get_balance_minor
from support.recovery import back_up_ledger, recover_ledger

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the payment is dated after the resumption")
def test_payment_that_was_cancelled_under_fast_clocks_stays_unpaid(cluster, tmp_path):
    backup_directory = back_up_ledger(cluster, tmp_path / "backup")
    clock = restart_with_fake_clock(cluster, cluster.get_replica_names())
    clock.set_offset("+45")
    created_at = get_current_time() + timedelta(seconds=45)
    command = ("transfer", "--from", "bank01", "--to", "bank02", "--amount", QUEUED_AMOUNT)
    command += ("--currency", "EUR", "--mode", "queue", "--reference", "a")
    command += ("--created-at", created_at.isoformat())
    result = cluster.run_command(*command, check=False, env=clock.environment)
    require_setup(result.returncode == 4, result.stderr)
    cluster.run_command("payment", "cancel", "--member", "bank01", "--reference", "a", env=clock.environment)
    cluster.stop_all()
    recover_ledger(cluster, [backup_directory], ["r3", "r4", "r5"])
    cluster.run_command("payment", "resume", "--member", "bank01")
    require_setup(get_current_time() < created_at, "the resumption follows created_at")
    for payer in ("bank03", "bank04"):
        fund_member(cluster, "bank01", payer)
    wait_until(lambda: get_current_time() > created_at, "created_at has passed")
    cluster.run_command(*command, check=False)
    assert get_balance_minor(cluster, "bank02") == 0


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="a step of up to 60 s during a restart looks like an outage; a slow restart makes it a jump",
)
def test_transfer_that_expired_after_steps_during_restarts_stays_unpaid(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 1000, replicas=1)
    backup_directory = back_up_ledger(cluster, tmp_path / "backup")
    for seconds in (40, 80, 120):
        cluster.stop_replica("r0")
        clock = FakeClock(tmp_path / "clock_offset", f"+{seconds}")
        clock.start_replica(cluster, "r0")
        cluster.wait_until_healthy("r0")
        step_ledger_time(cluster, clock, timedelta(seconds=seconds))
    transfer = Transfer("a", "bank01", "bank02", 1, "EUR", get_current_time() - timedelta(seconds=900))
    first_status = None
    with suppress(UnavailableError):
        first_status = cluster.connect_client("bank01", timeout=5).submit_transfer(transfer).status
    cluster.stop_all()
    recover_ledger(cluster, [backup_directory], ["r3"], "--allow-site-majority")
    answer = cluster.connect_client("bank01").submit_transfer(transfer)
    assert not (first_status == Status.EXPIRED and answer.is_settled)
