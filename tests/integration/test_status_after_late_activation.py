"""A longer duplicate window takes effect only after an outage, during which the shorter one still applies."""

from datetime import timedelta

import pytest

from lemark import Status, Transfer
from support.fake_clock import FakeClock
from support.governance import interrupt_change
from support.limited_link import LimitedLink
from support.payments import get_current_time
from support.programs import wait_until

WINDOW = timedelta(seconds=1000)
OUTAGE = timedelta(seconds=400)


@pytest.fixture
def link():
    with LimitedLink() as limited_link:
        yield limited_link


def test_expired_status_survives_a_later_use_of_the_reference(link, start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", WINDOW.seconds)
    interrupt_change(cluster, link, "--duplicate-window", 10 * WINDOW.seconds)
    expired_time = get_current_time() - WINDOW + OUTAGE / 2
    clock = FakeClock(tmp_path / "offset", f"+{OUTAGE.seconds}")
    # Without r2, only r0 can lead, because it has the longest log.
    for name in ("r1", "r0"):
        clock.start_replica(cluster, name)
        cluster.stopped_names.discard(name)
    wait_until(lambda: cluster.get_metric("r0", "lemark_configuration_number") == 1, "the window is longer")

    client = cluster.connect_client("bank01")
    assert client.get_status("invoice", expired_time).status == Status.EXPIRED
    use = Transfer("invoice", "bank01", "bank02", 1, "EUR", get_current_time())
    assert client.submit_transfer(use).is_settled
    assert client.get_status("invoice", expired_time).status == Status.EXPIRED
    assert client.get_status("invoice", expired_time + OUTAGE).status == Status.COMMITTED
