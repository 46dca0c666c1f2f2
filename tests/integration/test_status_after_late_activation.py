"""A longer duplicate window takes effect only after an outage, during which the shorter one still applies."""

import time
from datetime import timedelta

import grpc
import pytest

from lemark import Status, Transfer
from lemark.encoding import to_microseconds
from support.fake_clock import FakeClock
from support.governance import interrupt_change
from support.limited_link import LimitedLink
from support.payments import get_current_time
from support.programs import wait_until
from support.raw_client import RawClient

WINDOW = timedelta(seconds=1000)
OUTAGE = timedelta(seconds=400)


@pytest.fixture
def link():
    with LimitedLink() as limited_link:
        yield limited_link


def test_later_use_does_not_commit_a_transfer_before_the_horizon(link, start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", WINDOW.seconds)
    interrupt_change(cluster, link, "--duplicate-window", 10 * WINDOW.seconds)
    expired_time = get_current_time() - WINDOW + OUTAGE / 2
    clock = FakeClock(tmp_path / "offset", f"+{OUTAGE.seconds}")
    # Without r2, only r0 can lead, because it has the longest log.
    for name in ("r1", "r0"):
        clock.start_replica(cluster, name)
    wait_until(lambda: cluster.get_metric("r0", "lemark_configuration_number") == 1, "the window is longer")

    def check_awaits_expiry():
        """The outage is a step of the clocks, so EXPIRED follows only once the ledger has run for WINDOW."""
        key = {"member": "bank01", "reference": "invoice", "created_at": to_microseconds(expired_time)}
        call = RawClient(cluster, "r0", "bank01").start_call("GetStatus", reference=key)
        assert call.code() == grpc.StatusCode.UNAVAILABLE and "can still undo" in call.details()

    client = cluster.connect_client("bank01")
    assert client.get_status("invoice", expired_time - OUTAGE).status == Status.EXPIRED
    check_awaits_expiry()
    use = Transfer("invoice", "bank01", "bank02", 1, "EUR", get_current_time())
    assert client.submit_transfer(use).is_settled
    assert client.get_status("invoice", expired_time - OUTAGE).status == Status.EXPIRED
    check_awaits_expiry()
    assert client.get_status("invoice", expired_time + OUTAGE).status == Status.COMMITTED


def test_expired_status_survives_a_later_use_of_the_reference(link, start_cluster):
    """The outage is real and no jump, so EXPIRED follows at once."""
    window = timedelta(seconds=10)
    cluster = start_cluster("--duplicate-window", window.seconds)
    interrupt_change(cluster, link, "--duplicate-window", 1000)
    # No ledger time before the outage expires it, and the longer window would retain it.
    expired_time = get_current_time() - window + timedelta(seconds=1)
    time.sleep(2)
    for name in ("r1", "r0"):
        cluster.start_replica(name)
    wait_until(lambda: cluster.get_metric("r0", "lemark_configuration_number") == 1, "the window is longer")
    client = cluster.connect_client("bank01")
    assert client.get_status("invoice", expired_time).status == Status.EXPIRED
    use = Transfer("invoice", "bank01", "bank02", 1, "EUR", get_current_time())
    assert client.submit_transfer(use).is_settled
    assert client.get_status("invoice", expired_time).status == Status.EXPIRED
    assert client.get_status("invoice", use.created_at - timedelta(seconds=1)).status == Status.COMMITTED
