"""The Python client's work for a receipt depends on neither its backlog nor the caller's resubmissions."""

import gc
import threading
from concurrent.futures import wait
from dataclasses import replace
from datetime import datetime, timedelta, timezone
from unittest.mock import Mock
from uuid import uuid4

import pytest

from lemark import Status, UnavailableError, submission_queue, submitter
from lemark.answer_future import AnswerFuture
from lemark.answers import Answer
from lemark.leaf import OUTCOME_OFFSET, Outcome
from lemark.submission import ResultThread, Submission, TransferSequence
from lemark.submission_queue import SubmissionQueue
from support.payments import create_transfers
from support.programs import TIMEOUT_SECONDS


@pytest.fixture
def queue(monkeypatch):
    """Each batch has one transfer, and a call that finds the queue full fails at once."""
    monkeypatch.setattr(submission_queue, "MAX_BATCH_TRANSFER_COUNT", 1)
    monkeypatch.setattr(SubmissionQueue, "_run_timer", Mock())
    return SubmissionQueue(0, threading.Event(), UnavailableError)


def add_submission(queue, fields, condition=b""):
    submission = Submission("r", None, b"record", fields, condition, Mock(), None, TransferSequence())
    queue.add_submissions([submission])
    return submission


def create_receipt(outcome=Outcome.SETTLED):
    return Mock(leaf_bytes=bytes([outcome]).ljust(-OUTCOME_OFFSET, b"\0"))


@pytest.mark.parametrize("lead_hours, expected_size", [(1, 1), (0, 4)])
def test_funding_has_a_batch_of_its_own_only_while_it_is_postdated(monkeypatch, lead_hours, expected_size):
    monkeypatch.setattr(SubmissionQueue, "_run_timer", Mock())
    queue = SubmissionQueue(0, threading.Event(), UnavailableError)
    for funding in [add_submission(queue, bytes([index])) for index in range(4)][::2]:
        funding.funding_time = datetime.now(timezone.utc) + timedelta(hours=lead_hours)
    assert len(queue.take_batch()) == expected_size


def test_resubmissions_in_a_backlog_are_not_sent(shared_cluster, monkeypatch):
    """One worker sends one batch at a time, and starts once all calls are queued."""
    monkeypatch.setattr(submitter, "_MAX_IN_FLIGHT_BATCH_COUNT", 1)
    monkeypatch.setattr(submission_queue, "MAX_BATCH_TRANSFER_COUNT", 10)
    take_batch, has_submitted, batch_sizes = SubmissionQueue.take_batch, threading.Event(), []

    def take_batch_after_backlog(self):
        has_submitted.wait(TIMEOUT_SECONDS)
        batch_sizes.append(len(batch := take_batch(self)))
        return batch

    monkeypatch.setattr(SubmissionQueue, "take_batch", take_batch_after_backlog)
    client, transfers = shared_cluster.connect_client("bank01"), create_transfers(uuid4().hex, 30)
    calls = [*transfers * 4, replace(transfers[0], amount_minor=99), *create_transfers(uuid4().hex, 1)]
    futures = list(map(client.submit_transfer_async, calls))
    has_submitted.set()
    *answers, other_content, later = (future.result() for future in futures)
    indexes = [answer.receipt.index for answer in answers]
    assert indexes == sorted(indexes[:30]) * 4 and later.receipt.index > indexes[-1]
    assert [answer.is_replay for answer in answers] == [False] * 30 + [True] * 90
    assert other_content.receipt.transfer.outcome == Outcome.DUPLICATE
    assert batch_sizes[:4] == [10, 10, 10, 2]


def test_repetition_keeps_its_position_if_the_first_call_fails(queue):
    first, funding, repetition, last = (add_submission(queue, fields) for fields in (b"a", b"b", b"a", b"a"))
    queue.take_batch()
    first.fail_sequence(UnavailableError())
    assert queue.take_batch()[0] is funding and queue.take_batch()[0] is repetition
    queue.answer_repetitions([repetition], [receipt := create_receipt()])
    last.deliver_result.assert_called_once_with(None, Answer(Status.COMMITTED, receipt, is_replay=True))


def test_repetition_that_has_left_the_queue_gets_its_own_answer(queue):
    first, taken, queued = (add_submission(queue, b"a") for _ in range(3))
    queue.take_batch()
    queue.take_batch()
    queue.answer_repetitions([first], [create_receipt()])
    assert (taken.is_answered, queued.is_answered) == (False, True)


@pytest.mark.parametrize("condition, outcome", [(b"other", Outcome.SETTLED), (b"", Outcome.DUPLICATE)])
def test_repetition_that_may_get_another_entry_is_sent(queue, condition, outcome):
    first, repetition = add_submission(queue, b"a"), add_submission(queue, b"a", condition)
    queue.take_batch()
    queue.answer_repetitions([first], [create_receipt(outcome)])
    assert queue.take_batch()[0] is repetition and not queue._latest_submissions


def test_count_limit_lasts_for_half_the_oldest_timeout_except_for_callbacks(queue, monkeypatch):
    clock = Mock(return_value=1000)
    monkeypatch.setattr(submission_queue, "time", Mock(monotonic=clock))
    wait_for_change = Mock(side_effect=lambda seconds: clock.configure_mock(return_value=clock() + seconds))
    queue._timeout, queue._changed = 30, Mock(wait=wait_for_change)
    add_submission(queue, b"funding")
    queue.take_batch()
    clock.return_value += 4
    for _ in range(8192):
        add_submission(queue, b"a")
    thread = ResultThread(target=add_submission, args=(queue, b"c"))
    thread.start()
    thread.join()
    assert queue._submissions[-1].fields == b"c" and not wait_for_change.called
    for _ in range(100):
        add_submission(queue, b"b")
    wait_for_change.assert_called_once_with(11)


def test_call_that_is_blocked_when_its_funding_fails_raises_the_error(shared_cluster, monkeypatch):
    """A loop's next call would start another TransferSequence, and its debit would be signed."""
    monkeypatch.setattr(submitter.Submitter, "_run_worker", Mock())
    monkeypatch.setattr(submission_queue, "_MAX_QUEUE_BYTES", 1)
    client, error = shared_cluster.connect_client("bank01", 1000), UnavailableError("timeout of the funding")
    queue, (funding, payment) = client._submitter._queue, create_transfers(uuid4().hex, 2)
    queue._changed = Mock(wait=lambda _: queue._pop_unanswered_submissions()[0].fail_sequence(error))
    future = client.submit_transfer_async(funding)
    with pytest.raises(UnavailableError, match="timeout of the funding"):
        client.submit_transfer_async(payment)
    assert future.exception() is error


def test_callbacks_can_submit_to_a_full_queue(shared_cluster, monkeypatch):
    monkeypatch.setattr(submitter, "_MAX_IN_FLIGHT_BATCH_COUNT", 1)
    monkeypatch.setattr(submission_queue, "_MAX_QUEUE_COUNT", 1)
    first, *transfers = create_transfers(uuid4().hex, 4)
    client, futures, has_submitted = shared_cluster.connect_client("bank01"), [], threading.Event()

    def submit_transfers(_):
        futures.extend(map(client.submit_transfer_async, transfers))
        has_submitted.set()

    with client._submitter._order._changed:  # The worker cannot send before the callback is set.
        client.submit_transfer_async(first).add_done_callback(submit_transfers)
    assert has_submitted.wait(TIMEOUT_SECONDS)
    assert all(future.result().is_settled for future in futures)


def test_origin_may_keep_an_attempt_until_the_deadline_of_its_batch(shared_cluster, monkeypatch):
    """Otherwise an origin with a queue of 750 ms would refuse every attempt, however many there are."""
    monkeypatch.setattr(submitter, "SubmitStream", create_stream := Mock(wraps=submitter.SubmitStream))
    shared_cluster.connect_client("bank01", 1000).submit_transfers(create_transfers(uuid4().hex, 1))
    _, _, request, attempt_timeout = create_stream.call_args_list[0].args
    assert attempt_timeout < 500 < request.timeout_ms / 1000 < 1001


def test_future_with_a_callback_is_one_object_for_the_garbage_collector():
    future, answer = AnswerFuture(), Answer(Status.UNKNOWN)
    future.add_done_callback(callback := Mock())
    future.set_outcome(answer)
    assert future.done() and future.result() is answer and future.exception() is None
    assert future._shared_state is None and not any(type(item) is list for item in gc.get_referents(future))
    callback.assert_called_once_with(future)


@pytest.mark.parametrize("outcome", [Answer(Status.UNKNOWN), UnavailableError()])
@pytest.mark.parametrize("early_callback_count", range(3))
@pytest.mark.parametrize("has_waited", [False, True])
def test_future_invokes_each_callback_once_and_in_order(outcome, early_callback_count, has_waited):
    future, numbers = AnswerFuture(), []

    def add_failing_callback(number):
        future.add_done_callback(lambda done: numbers.append((number, done.done())) or 1 / 0)

    for number in range(early_callback_count):
        add_failing_callback(number)
    assert not (has_waited and wait([future], 0).done)
    future.set_outcome(outcome)
    add_failing_callback(early_callback_count)
    assert numbers == [(number, True) for number in range(early_callback_count + 1)]
    assert (future.exception() or future.result()) is outcome and wait([future], 0).done == {future}
