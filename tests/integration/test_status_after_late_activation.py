"""A longer duplicate window takes effect only after an outage, during which the shorter one still applies."""

from datetime import timedelta

import pytest

from lemark import Status, Transfer
from support.fake_clock import FakeClock
from support.governance import propose_change, run_transfer, select_leader
from support.limited_link import LimitedLink
from support.payments import get_current_time
from support.programs import wait_until

WINDOW = timedelta(seconds=1000)
OUTAGE = timedelta(seconds=400)


@pytest.fixture
def link():
    with LimitedLink() as limited_link:
        yield limited_link


def interrupt_window_change(cluster, link):
    """Ends all replicas once only r0 has the governance entry."""

    def count_uncommitted_entries():
        return cluster.get_metric("r0", "lemark_last_index") - cluster.get_metric("r0", "lemark_commit_index")

    link.limit_output(cluster, "r0")
    link.limit_input(cluster, "r0")
    # r0 must still lead when the proposal arrives.
    for name in cluster.get_replica_names():
        cluster.stop_replica(name)
        cluster.start_replica(name, {"election_timeout_ms": 10000})
        cluster.wait_until_healthy()
    select_leader(cluster, "r0")
    run_transfer(cluster, "bank01", "bank02", check=True)
    proposal_path = propose_change(cluster, "--duplicate-window", 10 * WINDOW.seconds)
    wait_until(lambda: count_uncommitted_entries() == 0, "r0 is idle")
    link.delay_seconds = 1000
    command = cluster.start_command("governance", "submit", proposal_path)
    wait_until(count_uncommitted_entries, "r0 has appended the proposal")
    command.kill()
    for name in ("r1", "r2", "r0"):
        cluster.stop_replica(name)
        config_path = cluster.get_config_path(name)
        config_path.write_text(config_path.read_text().replace("election_timeout_ms = 10000", ""))
    link.delay_seconds = 0


def test_expired_status_survives_a_later_use_of_the_reference(link, start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", WINDOW.seconds)
    interrupt_window_change(cluster, link)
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
