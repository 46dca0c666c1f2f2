"""Batches with a condition in a reset of ledger time and in a backfill."""

import shutil
from datetime import timedelta

import pytest

from lemark import Transfer
from lemark.encoding import to_microseconds
from lemark.transfer import BatchCondition, encode_transfer, sign_batch
from support.fake_clock import FakeClock
from support.governance import propose_change
from support.history import SMALL_HISTORY, get_history_metric, submit_history
from support.payments import get_current_time
from support.programs import wait_until
from support.raw_client import RawClient


def create_payment(reference, created_at):
    return Transfer(reference, "bank01", "bank02", 1, "EUR", created_at)


@pytest.mark.parametrize("is_checked", [True, False])
def test_reset_retains_no_expired_record_again(start_cluster, tmp_path, is_checked):
    """The payment executes while ledger time is a day ahead, and its window passes too."""
    cluster = start_cluster()
    clock, client = FakeClock(tmp_path / "offset", "+0"), cluster.connect_client("bank01")

    def restart_replicas(offset):
        for name in cluster.get_replica_names():
            cluster.stop_replica(name)
        clock.set_offset(offset)
        for name in cluster.get_replica_names():
            clock.start_replica(cluster, name)
            cluster.stopped_names.discard(name)
        cluster.wait_for_leader()

    def submit_reset(delay):
        path = propose_change(cluster, "--reset-ledger-time", (get_current_time() + delay).isoformat())
        return cluster.run_command("governance", "submit", path, check=False)

    restart_replicas("+1d")
    payment = create_payment("invoice", None if is_checked else get_current_time())
    assert client.submit_transfer(payment).is_settled
    for day_count in (3, 5, 7):
        restart_replicas(f"+{day_count}d")
        client.submit_transfer(create_payment(f"old{day_count}", get_current_time() - timedelta(days=9)))
    assert client.submit_transfer(create_payment("expired", get_current_time())).receipt is None
    clock.set_offset("+0")
    if is_checked:
        assert "or ledger time if it was checked" in submit_reset(timedelta(minutes=10)).stderr
    result = submit_reset(timedelta(days=1 if is_checked else 0, minutes=10))
    assert result.returncode == 0, result.stderr


def test_backfill_from_one_peer_accepts_a_check_time_in_the_future(start_cluster):
    cluster = start_cluster("--sites", 2, replicas=2, settings=SMALL_HISTORY)
    # A wiped replica can replay the first frames before it installs a snapshot.
    submit_history(cluster.connect_client("bank01"), "earlier", batch_count=40)
    client, now = RawClient(cluster, cluster.wait_for_leader(), "bank01"), get_current_time()
    transfers = [encode_transfer("bank01", create_payment("early", now), now)]
    condition = BatchCondition(to_microseconds(now + timedelta(hours=1)), [True])
    batch = sign_batch(client.configuration.origin, "bank01", client.key, transfers, condition=condition)
    assert client.submit_batches(batch)[0].is_lookup_stale
    submit_history(cluster.connect_client("bank01"), "later", batch_count=40)
    wait_until(lambda: get_history_metric(cluster, "r0", "segments") > 8, "r0 has sealed segments")
    cluster.stop_replica("r1")
    shutil.rmtree(cluster.directory / "data/r1")
    cluster.start_replica("r1")
    cluster.wait_until_healthy()
    assert get_history_metric(cluster, "r1", "missing_entries") == 0


def test_frames_without_a_transfer_do_not_prevent_a_reset(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1, settings=SMALL_HISTORY)
    clock, client = FakeClock(tmp_path / "offset", "+0"), cluster.connect_client("bank01")

    def advance_ledger_time(*day_counts):
        """Ledger time follows only steps below half the window."""
        for day_count in day_counts:
            cluster.stop_replica("r0")
            clock.set_offset(f"+{day_count}d")
            clock.start_replica(cluster, "r0")
            cluster.stopped_names.discard("r0")
            cluster.wait_for_leader()
            client.submit_transfer(create_payment(f"old{day_count}", get_current_time() - timedelta(days=9)))

    assert client.submit_transfer(create_payment("first", get_current_time())).is_settled
    advance_ledger_time(1, 3, 5, 7)
    for index in range(4200):
        assert client.submit_transfer(create_payment(f"expired{index}", get_current_time())).receipt is None
    advance_ledger_time(9, 11, 13)
    clock.set_offset("+0")
    reset_time = get_current_time() + timedelta(minutes=10)
    path = propose_change(cluster, "--reset-ledger-time", reset_time.isoformat())
    cluster.run_command("governance", "submit", path)
