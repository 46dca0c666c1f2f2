"""A disaster recovery loses a period in which the clocks of the replicas and of a member were ahead."""

from datetime import timedelta

import pytest

from support.clock_steps import restart_with_fake_clock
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
