"""A disaster recovery cannot know that the lost ledger had followed a step of the clocks."""

import time
from datetime import timedelta

import pytest

from lemark import Transfer
from support.clock_steps import restart_with_fake_clock, send_future_transfer
from support.known_issues import require_setup
from support.payments import get_current_time
from support.recovery import back_up_replica, recover_ledger


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the lost entries held the final horizon")
@pytest.mark.parametrize(("step_days", "age"), [(10, timedelta(minutes=1)), (2, timedelta(days=4))])
def test_transfer_that_expired_during_a_lost_clock_step_stays_unpaid(cluster, tmp_path, step_days, age):
    client = cluster.connect_client("bank01")
    receipt = client.submit_transfer(Transfer("first", "bank01", "bank03", 1, "EUR")).receipt
    backup_directory = back_up_replica(cluster, "r0", tmp_path / "backup", receipt.index)
    clock = restart_with_fake_clock(cluster, cluster.get_replica_names())
    transfer = Transfer("invoice", "bank01", "bank02", 100, "EUR", get_current_time() - age)
    clock.set_offset(f"+{step_days}d")
    time.sleep(1)
    list(send_future_transfer(cluster, timedelta(days=step_days), member="bank01"))
    require_setup(client.submit_transfer(transfer).status.name == "EXPIRED", "the transfer has not expired")
    clock.set_offset("+0")
    cluster.stop_all()
    recover_ledger(cluster, [backup_directory], ["r3", "r4", "r5"])
    assert cluster.connect_client("bank01").submit_transfer(transfer).receipt is None
