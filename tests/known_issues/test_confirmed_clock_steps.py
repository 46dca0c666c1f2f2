"""A member's clock is wrong together with those of a majority of the replicas."""

import time
from datetime import datetime, timedelta, timezone

import pytest

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.fake_clock import FakeClock
from support.governance import apply_change, run_transfer
from support.raw_client import RawClient


def restart_with_fake_clock(cluster, names):
    clock = FakeClock(cluster.directory / "clock_offset")
    for name in names:
        cluster.stop_replica(name)
        clock.start_replica(cluster, name)
    cluster.wait_until_healthy()
    return clock


def send_future_transfer(cluster, offset):
    """Returns the responses of r0. The client libraries would refuse the date."""
    client = RawClient(cluster, "r0", "bank03")
    transfer = Transfer("future", "bank03", "bank04", 1, "EUR")
    encoded = encode_transfer("bank03", transfer, datetime.now(timezone.utc) + offset)
    return client.open_stream([sign_batch(client.configuration.origin, "bank03", client.key, [encoded], 1)])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a reset revives what replicas with wrong clocks have expired"
)
def test_transfer_expired_under_wrong_clocks_stays_expired_after_a_reset(start_cluster):
    cluster = start_cluster(replicas=1)
    clock = restart_with_fake_clock(cluster, ["r0"])
    clock.set_offset("+10d")
    list(send_future_transfer(cluster, timedelta(days=10)))
    created_at = datetime.now(timezone.utc) + timedelta(seconds=25)
    transfer = Transfer("invoice", "bank01", "bank02", 100, "EUR", created_at)
    client = cluster.connect_client("bank01")
    first_status = client.submit_transfer(transfer).status.name
    clock.set_offset("+0")
    apply_change(cluster, "--reset-ledger-time", created_at.isoformat())
    time.sleep(max(0, created_at.timestamp() - time.time()))
    assert (first_status, client.submit_transfer(transfer).status.name) != ("EXPIRED", "COMMITTED")


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="too few accept the stepped frame, if the leader still counts the killed replica's clock",
)
def test_payments_continue_after_a_confirmed_clock_step_and_a_failure(start_cluster):
    cluster = start_cluster(settings={"election_timeout_ms": 2000})
    clock = restart_with_fake_clock(cluster, ["r0", "r1"])
    cluster.run_command("replica", "transfer-leadership", "--to", "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    clock.set_offset("+1h")
    cluster.kill_replicas("r1")
    next(send_future_transfer(cluster, timedelta(hours=1)))
    assert run_transfer(cluster, "bank01", "bank02", "--timeout", 10).returncode == 0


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
