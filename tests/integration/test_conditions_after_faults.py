"""Batches with a condition in a reset of ledger time and in a backfill."""

import shutil
from datetime import timedelta

import pytest

from lemark import Transfer
from lemark.encoding import to_microseconds
from lemark.transfer import BatchCondition, encode_transfer, sign_batch
from support.fake_clock import FakeClock
from support.governance import reset_ledger_time
from support.history import SMALL_HISTORY, get_history_metric, submit_history
from support.payments import get_current_time
from support.programs import wait_until
from support.raw_client import RawClient


def create_payment(reference, created_at):
    return Transfer(reference, "bank01", "bank02", 1, "EUR", created_at)


@pytest.mark.parametrize("is_checked", [True, False])
def test_retry_after_a_reset_gets_its_receipt(start_cluster, tmp_path, is_checked):
    """The payment executes while ledger time is a day ahead, and its window passes too."""
    cluster = start_cluster()
    clock, client = FakeClock(tmp_path / "offset", "+0"), cluster.connect_client("bank01")

    def restart_replicas(offset):
        for name in cluster.get_replica_names():
            cluster.stop_replica(name)
        clock.set_offset(offset)
        for name in cluster.get_replica_names():
            clock.start_replica(cluster, name)
        cluster.wait_for_leader()

    restart_replicas("+1d")
    payment = create_payment("invoice", None if is_checked else get_current_time())
    assert client.submit_transfer(payment).is_settled
    for day_count in (3, 5, 7):
        restart_replicas(f"+{day_count}d")
        client.submit_transfer(create_payment(f"old{day_count}", get_current_time() - timedelta(days=9)))
    clock.set_offset("+0")
    reset_ledger_time(cluster)
    assert client.submit_transfer(payment).is_replay
    assert client.get_balance("bank01", "EUR").balance_minor == -payment.amount_minor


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
