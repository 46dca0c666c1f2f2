"""Each call of the Python client has its own deadline, and does not wait for the lookups of another."""

import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from unittest.mock import Mock

import pytest

from lemark import Status, Transfer, UnavailableError, Verifier
from lemark import originals, reader, submission_queue, transfer_list
from lemark.answers import Answer
from lemark.submission import Submission, TransferSequence
from lemark.submit_stream import SubmitStream
from lemark.v1.ledger_pb2 import SubmitResponse
from support.governance import apply_change
from support.payments import create_transfers, get_current_time
from support.programs import TIMEOUT_SECONDS

CALL_TIMEOUT_SECONDS = 6


def measure_failure(client, name, start_delay=0):
    time.sleep(start_delay)
    start_time = time.monotonic()
    with pytest.raises(UnavailableError, match="timed out"):
        client.submit_transfers(create_transfers(name, 1))
    return time.monotonic() - start_time


@pytest.mark.parametrize("max_queue_bytes", [1, 16 << 20], ids=["full-queue", "shared-batch"])
def test_calls_end_after_their_own_timeout_in_an_outage(cluster, monkeypatch, max_queue_bytes):
    monkeypatch.setattr(submission_queue, "_MAX_QUEUE_BYTES", max_queue_bytes)
    client = cluster.connect_client("bank01", CALL_TIMEOUT_SECONDS)
    cluster.stop_all()
    start_delays = [0, 0.5, 0.6, 0.7, CALL_TIMEOUT_SECONDS - 0.5]
    with ThreadPoolExecutor(len(start_delays)) as executor:
        durations = list(executor.map(lambda delay: measure_failure(client, str(delay), delay), start_delays))
    assert CALL_TIMEOUT_SECONDS <= min(durations) and max(durations) < 1.6 * CALL_TIMEOUT_SECONDS, durations


def test_timeout_of_a_waiting_group_starts_at_the_latest_answer_of_its_list(monkeypatch):
    """Each transfer is a group and takes 20 s. The second one waits for the first, with a timeout of 30 s."""
    clock, is_closed = Mock(return_value=1000.0), threading.Event()
    for module in (submission_queue, transfer_list):
        monkeypatch.setattr(module, "time", Mock(monotonic=clock))
    monkeypatch.setattr(submission_queue, "_MAX_QUEUE_BYTES", 1)
    monkeypatch.setattr(transfer_list, "MAX_BATCH_TRANSFER_COUNT", 1)
    queue, deadlines = submission_queue.SubmissionQueue(30, is_closed, UnavailableError), []

    def answer_batch(*_):
        (submission,) = queue.take_batch()
        clock.return_value += 20
        deadlines.append(submission.deadline)
        submission.set_result(Answer(Status.COMMITTED))
        return True

    def start_transfers(_, deliver_result, indexes, sequence, now):
        queue.add_submissions([Submission("r", now, b"record", b"", b"", deliver_result, *indexes, sequence)])
        if indexes[0] == 1:
            answer_batch()

    queue._lock = threading.RLock()
    queue._changed = Mock(wait=answer_batch)
    try:
        answers = transfer_list.submit_list(Mock(), create_transfers("slow", 2), start_transfers)
    finally:
        is_closed.set()
    assert deadlines == [1030, 1050] and [answer.status for answer in answers] == [Status.COMMITTED] * 2


def test_answers_to_a_list_extend_only_the_deadlines_of_its_queued_transfers(monkeypatch):
    monkeypatch.setattr(submission_queue, "time", Mock(monotonic=Mock(return_value=1000.0)))
    monkeypatch.setattr(submission_queue, "MAX_BATCH_TRANSFER_COUNT", 1)
    monkeypatch.setattr(submission_queue.SubmissionQueue, "_run_timer", Mock())
    queue = submission_queue.SubmissionQueue(30, threading.Event(), UnavailableError)
    sequence, failed_keys = TransferSequence(), []
    queue.add_submissions(
        [
            Submission("r", None, b"record", b"", b"", lambda key, _: failed_keys.append(key), key, sequence)
            for key in range(3)
        ]
    )
    queue.take_batch()
    sequence.progress_time = 1020
    assert [submission.deadline for submission in queue.take_batch()] == [1050]
    queue._end_submissions(1049)
    assert failed_keys == [0]
    queue._end_submissions(1050)
    assert failed_keys == [0, 1, 2]


def test_unlimited_timeout_allows_repeated_lookups(shared_cluster):
    client = shared_cluster.connect_client("bank01", math.inf)
    transfer = Transfer("unlimited", "bank01", "bank02", 1, "EUR")
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: [client.submit_transfer(transfer).is_replay for _ in range(3)])
        assert future.result(TIMEOUT_SECONDS) == [False, True, True]


def test_failed_lookup_ends_its_list_and_delays_no_other_call(shared_cluster, monkeypatch):
    client = shared_cluster.connect_client("bank01")
    *transfers, other = (Transfer(f"lookup {index}", "bank01", "bank02", 1, "EUR") for index in range(301))
    client.submit_transfers([*transfers, other])
    read_references, is_blocked, is_released = originals.read_references, threading.Event(), threading.Event()
    failure_counts = []

    def block_list(connections, member, keys, timeout):
        if keys[0][0] == other.reference:
            return read_references(connections, member, keys, timeout)
        is_blocked.set()
        failure_counts.append(is_released.wait(TIMEOUT_SECONDS))
        raise UnavailableError("no answer")

    monkeypatch.setattr(originals, "read_references", block_list)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(client.submit_transfers, transfers)
        assert is_blocked.wait(TIMEOUT_SECONDS) and client.submit_transfer(other).is_replay
        is_released.set()
        assert isinstance(future.exception(), UnavailableError) and failure_counts == [True]


def test_retry_without_a_receipt_delays_no_new_payment(shared_cluster, monkeypatch):
    client, (retry, new) = shared_cluster.connect_client("bank01"), create_transfers("archived", 2)
    client.submit_transfer(retry)
    dispatch_response, has_failed = SubmitStream._dispatch_response, threading.Event()

    def fail_retry(stream, response):
        if any(run.is_replay for run in response.receipts):
            error = {"code": "UNAVAILABLE", "message": "the archive is unreadable"}
            response = SubmitResponse(request_id=response.request_id, is_final=True, error=error)
            has_failed.set()
        dispatch_response(stream, response)

    monkeypatch.setattr(SubmitStream, "_dispatch_response", fail_retry)
    future = client.submit_transfer_async(retry)
    assert has_failed.wait(TIMEOUT_SECONDS) and client.submit_transfer(new).is_settled and not future.done()
    monkeypatch.undo()
    assert future.result().is_replay


def test_expiries_of_a_list_are_confirmed_together(shared_cluster, monkeypatch):
    client, created_at = shared_cluster.connect_client("bank01"), get_current_time() - timedelta(days=30)
    monkeypatch.setattr(reader, "read_status", Mock(wraps=reader.read_status))
    answers = client.submit_transfers(
        Transfer(f"old {index}", "bank01", "bank02", 1, "EUR", created_at) for index in range(2000)
    )
    assert {answer.status for answer in answers} == {Status.EXPIRED} and reader.read_status.call_count < 100


def test_one_thread_verifies_an_updated_history_file(cluster, monkeypatch):
    client = cluster.connect_client("bank01")
    apply_change(cluster, "--debit-cap", "bank04:EUR=1")
    add_history, texts = Verifier.add_history, []

    def add_history_slowly(verifier, text):
        texts.append(text)
        time.sleep(0.5)
        add_history(verifier, text)

    monkeypatch.setattr(Verifier, "add_history", add_history_slowly)
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(client.get_balance, ["bank01"] * 8, ["EUR"] * 8))
    assert len(texts) == 1
