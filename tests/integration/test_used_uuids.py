"""A used UUID never settles again, whichever duplicate window and clock its client has."""

import time
import uuid
from datetime import datetime, timedelta, timezone

import pytest

from lemark import InvalidArgumentError, Status, Transfer
from lemark.transfer import encode_transfer, sign_batch
from support.governance import apply_change, run_transfer
from support.payments import wait_for_window_to_pass
from support.raw_client import RawClient

WINDOW_SECONDS = 60
LIFETIME_SECONDS = 5


def create_transfer(reference, amount_minor, created_at=None):
    created_at = created_at or datetime.now(timezone.utc)
    return Transfer(reference, "bank01", "bank02", amount_minor, "EUR", created_at)


def run_command_transfer(cluster, transfer):
    return cluster.run_command(
        *("transfer", "--from", "bank01", "--to", "bank02", "--currency", "EUR"),
        *("--amount", f"{transfer.amount_minor / 100:.2f}", "--reference", transfer.reference),
        *("--created-at", transfer.created_at.isoformat()),
        check=False,
    )


def pay_and_expire_uuid(cluster):
    """Returns the UUID of a payment of 1.00 that the ledger does not retain."""
    expiry_time = time.time() + LIFETIME_SECONDS
    created_at = datetime.fromtimestamp(expiry_time - WINDOW_SECONDS, timezone.utc)
    original = create_transfer(str(uuid.uuid4()), 100, created_at)
    # A library's batch has a condition, which retains the reference for a window from its execution.
    client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    encoded = encode_transfer("bank01", original, created_at)
    client.submit_batches(sign_batch(client.configuration.origin, "bank01", client.key, [encoded]))
    assert cluster.connect_client("bank01").get_status(original.reference).is_settled
    time.sleep(max(0, expiry_time + 1 - time.time()))
    run_transfer(cluster, "bank03", "bank04", check=True)
    return original.reference


def test_other_content_is_refused_after_the_window_is_lengthened(start_cluster):
    cluster = start_cluster("--duplicate-window", WINDOW_SECONDS)
    reference = pay_and_expire_uuid(cluster)
    apply_change(cluster, "--duplicate-window", 5 * 86400)
    client = cluster.connect_client("bank01")
    assert "with other content" in run_command_transfer(cluster, create_transfer(reference, 300)).stderr
    with pytest.raises(InvalidArgumentError, match="with other content"):
        client.submit_transfer(create_transfer(reference, 200))
    assert client.get_balance("bank01", "EUR").balance_minor == -100


def test_other_content_is_refused_if_the_client_has_a_slow_clock(start_cluster, monkeypatch):
    class SlowDatetime(datetime):
        @classmethod
        def now(cls, zone):
            return datetime.now(zone) - timedelta(hours=2)

    cluster = start_cluster("--duplicate-window", WINDOW_SECONDS)
    reference = pay_and_expire_uuid(cluster)
    monkeypatch.setattr("lemark.client.datetime", SlowDatetime)
    with pytest.raises(InvalidArgumentError, match="with other content"):
        cluster.connect_client("bank01").submit_transfer(create_transfer(reference, 200))


def test_other_content_inside_the_window_gets_one_rejection_with_the_original_time(shared_cluster):
    client, original = shared_cluster.connect_client("bank01"), create_transfer(str(uuid.uuid4()), 100)
    assert client.submit_transfer(original).is_settled
    rejection = client.submit_transfer(create_transfer(original.reference, 200))
    assert not rejection.is_settled and rejection.receipt.transfer.created_at == original.created_at
    result = run_command_transfer(shared_cluster, create_transfer(original.reference, 200))
    assert result.returncode == 3 and "AM05" in result.stdout
    assert str(rejection.receipt.leaf.transaction_id) in result.stdout


def test_expired_time_does_not_hide_the_original(shared_cluster):
    client, reference = shared_cluster.connect_client("bank01"), str(uuid.uuid4())
    index = client.submit_transfer(create_transfer(reference, 100)).receipt.index
    old_time = datetime.now(timezone.utc) - timedelta(days=30)
    same, other = (create_transfer(reference, amount_minor, old_time) for amount_minor in (100, 200))
    answer = client.submit_transfer(same)
    assert answer.is_replay and answer.receipt.index == index
    assert "REPLAY" in run_command_transfer(shared_cluster, same).stdout
    with pytest.raises(InvalidArgumentError, match="with other content"):
        client.submit_transfer(other)
    assert "with other content" in run_command_transfer(shared_cluster, other).stderr


def test_status_of_a_late_resend_is_that_of_its_original(cluster):
    apply_change(cluster, "--duplicate-window", WINDOW_SECONDS)
    client = cluster.connect_client("bank01")
    reference = pay_and_expire_uuid(cluster)
    original = client.get_status(reference).receipt
    # Each is over a window after the original. The first is inside the current window.
    for created_at in (datetime.now(timezone.utc), datetime.now(timezone.utc) + timedelta(seconds=3)):
        assert client.submit_transfer(create_transfer(reference, 100, created_at)).is_replay
        answer = client.get_status(reference, created_at=created_at)
        assert answer.status == Status.COMMITTED and answer.receipt.index == original.index
    # This one can have been answered before the original existed.
    earlier_time = original.transfer.created_at - timedelta(days=1)
    assert client.get_status(reference, created_at=earlier_time).status == Status.EXPIRED


def test_status_of_a_resend_stays_committed_after_an_unchecked_attempt(start_cluster):
    cluster = start_cluster("--duplicate-window", WINDOW_SECONDS)
    reference = pay_and_expire_uuid(cluster)
    resend_time = datetime.now(timezone.utc)
    apply_change(cluster, "--duplicate-window", 2)
    wait_for_window_to_pass(cluster)
    time.sleep(3)
    raw_client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    assert not raw_client.submit_batches(raw_client.sign_transfer(reference))[0].receipts
    assert cluster.connect_client("bank01").get_status(reference, resend_time).status == Status.COMMITTED
