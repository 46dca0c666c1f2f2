"""No failure lets a transfer of the Python client overtake one that may fund it."""

import random
import threading
import time

import pytest

import lemark
from lemark import Transfer, UnavailableError, submission_queue, submitter
from lemark.keys import load_signing_key
from support.governance import apply_change
from support.payments import get_current_time
from support.programs import TIMEOUT_SECONDS

BATCH_TRANSFER_COUNT = 3


class FailingSigner:
    def __init__(self, cluster):
        self._key = load_signing_key(cluster.directory / "keys/bank01.pem")
        self.public_key = self._key.public_key
        self.remaining_count = None  # Of the signatures before the one that fails.

    def sign(self, data):
        if self.remaining_count is not None:
            self.remaining_count -= 1
            if self.remaining_count == -1:
                raise OSError("the token is away")
        return self._key.sign(data)


@pytest.fixture(autouse=True)
def use_small_batches(monkeypatch):
    monkeypatch.setattr(submission_queue, "MAX_BATCH_TRANSFER_COUNT", BATCH_TRANSFER_COUNT)


def create_chain(client, name, count):
    """Each transfer moves the amount that the previous one has brought to its account."""
    accounts = ["bank01", *(f"bank01/{name}-{index}" for index in range(count))]
    operation = lemark.Operation.OPEN_ACCOUNT
    client.submit_transfers(Transfer(item, item, "", 0, "EUR", operation=operation) for item in accounts[1:])
    return [
        Transfer(f"{name} {index}", *accounts[index : index + 2], 1, "EUR", get_current_time())
        for index in range(count)
    ]


@pytest.mark.parametrize("signature_count", range(4))
def test_failed_signature_stops_the_rest_of_a_list(shared_cluster, signature_count):
    signer, verifier = FailingSigner(shared_cluster), lemark.Verifier.load_files(shared_cluster.genesis_path)
    with lemark.Client(verifier, "bank01", signer, TIMEOUT_SECONDS) as client:
        chain = create_chain(client, f"signature{signature_count}", 6 * BATCH_TRANSFER_COUNT)
        signer.remaining_count = signature_count
        with pytest.raises(UnavailableError, match="the token is away"):
            client.submit_transfers(chain)
        assert all(answer.is_settled for answer in client.submit_transfers(chain))


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_timeout_of_a_batch_stops_its_successors(shared_cluster, monkeypatch, seed, is_async):
    client = shared_cluster.connect_client("bank01")
    chain = create_chain(client, f"timeout{seed}{is_async}", 6 * BATCH_TRANSFER_COUNT)
    failing_reference = random.Random(seed).choice(chain[: 3 * BATCH_TRANSFER_COUNT]).reference
    send_batch, has_submitted = submitter.Submitter._send_batch, threading.Event()

    def time_out_batch(self, replica, batch, *arguments):
        assert has_submitted.wait(TIMEOUT_SECONDS)
        if all(item.reference != failing_reference for item in batch.submissions):
            return send_batch(self, replica, batch, *arguments)
        for item in batch.submissions:
            item.deadline = self._queue._min_deadline = 0.1
        time.sleep(0.1)
        raise UnavailableError("no answer")

    with monkeypatch.context() as patch:
        patch.setattr(submitter.Submitter, "_send_batch", time_out_batch)
        futures = [client.submit_transfer_async(transfer) for transfer in chain] if is_async else []
        has_submitted.set()
        with pytest.raises(UnavailableError, match="timed out"):
            [future.result() for future in futures] if is_async else client.submit_transfers(chain)
        assert all(future.exception() or future.result().is_settled for future in futures)
    assert all(answer.is_settled for answer in client.submit_transfers(chain))


def test_outdated_duplicate_window_does_not_reorder_a_list(start_cluster, monkeypatch):
    cluster = start_cluster("--duplicate-window", 3600)
    verifier = lemark.Verifier.load_files(cluster.genesis_path)
    apply_change(cluster, "--duplicate-window", 5 * 3600)
    chain = create_chain(cluster.connect_client("bank01"), "window", 4 * BATCH_TRANSFER_COUNT)
    # By the client's clock and window, the transfers look expired.
    monkeypatch.setattr(submitter, "_MAX_CLOCK_SKEW_SECONDS", -2 * 3600)
    send_batch = submitter.Submitter._send_batch

    def delay_first_batch(self, replica, batch, *arguments):
        time.sleep(0.5 if batch.submissions[0].reference == chain[0].reference else 0)
        return send_batch(self, replica, batch, *arguments)

    monkeypatch.setattr(submitter.Submitter, "_send_batch", delay_first_batch)
    key = load_signing_key(cluster.directory / "keys/bank01.pem")
    with lemark.Client(verifier, "bank01", key, TIMEOUT_SECONDS) as client:
        assert all(answer.is_settled for answer in client.submit_transfers(chain))
