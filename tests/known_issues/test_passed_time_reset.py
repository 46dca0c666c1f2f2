"""Only the leader checks that the time of a reset has not passed, and only by a majority's clocks."""

from datetime import timedelta

import pytest

from lemark.encoding import to_microseconds
from lemark.v1.ledger_pb2 import GetStatusResponse
from support.clock_steps import restart_with_fake_clock, send_future_transfer
from support.fake_clock import FakeClock
from support.governance import propose_change, select_leader
from support.known_issues import is_true_within
from support.payments import get_current_time
from support.programs import wait_until
from support.raw_client import RawClient


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a follower executes any signed reset")
def test_reset_to_a_passed_time_changes_no_expired_status(cluster, tmp_path):
    clock = restart_with_fake_clock(cluster, cluster.get_replica_names(), "+10d")
    select_leader(cluster, "r0")
    wait_until(lambda: list(send_future_transfer(cluster, timedelta(days=10)))[-1].receipts, "time is ahead")
    clock.set_offset("+0")
    slow_clock = FakeClock(tmp_path / "slow_offset", "-600")
    for name in ("r1", "r0"):
        cluster.stop_replica(name)
        slow_clock.start_replica(cluster, name)
    select_leader(cluster, "r0")
    client, reset_time = RawClient(cluster, "r2", "bank01"), get_current_time()
    key = {"member": "bank01", "reference": "invoice", "created_at": to_microseconds(reset_time)}

    def has_status(status):
        call = client.start_call("GetStatus", reference=key)
        return call.exception() is None and call.result().status == status

    wait_until(lambda: has_status(GetStatusResponse.EXPIRED), "r2 answers EXPIRED")
    path = propose_change(cluster, "--reset-ledger-time", reset_time.isoformat())
    cluster.run_command("governance", "submit", path, check=False)
    assert not is_true_within(30, lambda: has_status(GetStatusResponse.UNKNOWN))
