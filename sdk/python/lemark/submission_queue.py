"""Holds the submissions that wait for a batch, and ends each at its own deadline."""

import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from datetime import datetime, timezone
from itertools import chain

from .answers import Answer, Status
from .errors import UnavailableError
from .leaf import OUTCOME_OFFSET, Outcome
from .receipt import Receipt
from .submission import MAX_CURRENT_LEAD, ResultThread, Submission
from .transfer import MAX_BATCH_BYTES, MAX_BATCH_TRANSFER_COUNT

_MAX_QUEUE_BYTES = 16 << 20
# Twice the batches in flight. A longer queue sends no faster, but the garbage collector traverses it, and its
# delay fires the callers' own timers (journal/python-backlog.md).
_MAX_QUEUE_COUNT = 8192
# That limit ends once an unanswered transfer has used this share of its timeout. A loop of calls can then
# queue the rest of its TransferSequence before that fails.
_COUNT_LIMIT_TIMEOUT_SHARE = 0.5
_BATCH_OVERHEAD_BYTES = 256
_DEADLINE_CHECK_SECONDS = 0.25


class SubmissionQueue:
    """Thread-safe. A batch lasts until the latest of its deadlines, so the queue also watches taken ones."""

    def __init__(
        self, timeout: float, is_closed: threading.Event, create_timeout_error: Callable[[], Exception]
    ) -> None:
        self._timeout = timeout
        self._is_closed = is_closed
        self._create_timeout_error = create_timeout_error
        self._submissions: deque[Submission] = deque()
        self._latest_submissions: dict[bytes, Submission] = {}  # The queued ones, by their `fields`.
        self._byte_count = 0
        self._taken_batches: dict[int, list[Submission]] = {}  # By their id().
        self._min_deadline = math.inf  # No unanswered submission has an earlier one.
        self._lock = threading.Lock()
        self._is_locked = self._lock.locked
        self._changed = threading.Condition(self._lock)
        ResultThread(target=self._run_timer, name="lemark-deadlines", daemon=True).start()

    def has_full_batch(self) -> bool:
        return len(self._submissions) >= MAX_BATCH_TRANSFER_COUNT

    def add_submissions(self, submissions: list[Submission]) -> bool:
        """Waits while the queue is full, and returns whether it has waited.

        That counts toward the timeout, from the list's latest answer.
        """
        if not submissions:
            return False
        start_time, sequence, has_waited = time.monotonic(), submissions[0].sequence, False
        # A blocked thread would get the lock without the GIL, and block the thread that has the GIL at its
        # next call. That lock convoy costs a thread switch per call, for as long as the callers are busy.
        while self._is_locked():
            time.sleep(0)
        with self._lock:
            while True:
                deadline = max(start_time, sequence.progress_time) + self._timeout
                has_space = self._byte_count < _MAX_QUEUE_BYTES and len(self._submissions) < _MAX_QUEUE_COUNT
                if has_space or isinstance(threading.current_thread(), ResultThread):
                    break
                now, limit_end_time = time.monotonic(), self._get_limit_end_time()
                if now >= limit_end_time:
                    break
                if now >= deadline:
                    raise self._create_timeout_error()
                self._changed.wait(min(deadline, limit_end_time) - now)
                has_waited = True
            if self._is_closed.is_set():
                raise UnavailableError("the client is closed")
            if not self._submissions:
                self._changed.notify_all()
            for submission in submissions:
                submission.deadline = submission.deadline or deadline
                self._submissions.append(submission)
                submission.is_queued = True
                submission.earlier_repetition = self._latest_submissions.get(submission.fields)
                self._latest_submissions[submission.fields] = submission
                self._byte_count += len(submission.record)
                if submission.deadline < self._min_deadline:
                    self._min_deadline = submission.deadline
        return has_waited

    def _get_limit_end_time(self) -> float:
        """Returns the time from which the full queue accepts submissions, even if no batch is taken."""
        if self._byte_count >= _MAX_QUEUE_BYTES:
            return math.inf
        batches = (*self._taken_batches.values(), self._submissions)
        min_deadline = min(batch[0].deadline for batch in batches if batch)
        return min_deadline - (1 - _COUNT_LIMIT_TIMEOUT_SHARE) * self._timeout

    def wake_workers(self) -> None:
        with self._lock:
            self._changed.notify_all()

    def take_batch(self) -> list[Submission]:
        """The batch is empty once the client is closed. Pass it to release_batch when it has ended."""
        with self._lock:
            while not (batch := self._pop_unanswered_submissions()) and not self._is_closed.is_set():
                self._changed.wait()
            self._extend_deadlines(batch)
            self._taken_batches[id(batch)] = batch
        return batch

    def _pop_unanswered_submissions(self) -> list[Submission]:
        """Returns as many as fit in a batch, and drops the answered ones among them."""
        queue, latest_submissions = self._submissions, self._latest_submissions
        batch: list[Submission] = []
        batch_bytes = _BATCH_OVERHEAD_BYTES
        max_current_time = datetime.now(timezone.utc) + MAX_CURRENT_LEAD
        if queue:
            self._changed.notify_all()
        while queue and len(batch) < MAX_BATCH_TRANSFER_COUNT:
            if not (submission := queue[0]).is_answered:
                batch_bytes += len(submission.record) + len(submission.condition)
                if submission.funding_time is not None and submission.funding_time <= max_current_time:
                    submission.funding_time = None
                has_other_time = batch and submission.funding_time != batch[0].funding_time
                if batch_bytes > MAX_BATCH_BYTES or has_other_time:
                    break
                batch.append(submission)
            queue.popleft()
            self._byte_count -= len(submission.record)
            submission.is_queued, submission.earlier_repetition = False, None
            if latest_submissions.get(submission.fields) is submission:
                del latest_submissions[submission.fields]
        return batch

    def answer_repetitions(self, submissions: list[Submission], receipts: list[Receipt]) -> None:
        """Answers the queued submissions that repeat one with a receipt, so that they are never sent.

        Each receipt is a final entry with its submission's `fields`. A repetition keeps its own position and
        deadline until then, so it is sent in order if the earlier call fails. One that has left the queue may
        have created the entry itself, so only its own batch can decide is_replay.
        """
        repetitions = []
        with self._lock:
            for submission, receipt in zip(submissions, receipts, strict=True):
                repetition = self._latest_submissions.pop(submission.fields, None)
                while repetition is not None and repetition.is_queued:
                    if repetition.condition == submission.condition:
                        repetitions.append((repetition, receipt))
                    repetition = repetition.earlier_repetition
        for repetition, receipt in repetitions:
            # Each transfer that reuses a reference gets an entry of its own.
            if receipt.leaf_bytes[OUTCOME_OFFSET] != Outcome.DUPLICATE:
                repetition.set_result(Answer(Status.COMMITTED, receipt, is_replay=True))

    def release_batch(self, batch: list[Submission]) -> None:
        with self._lock:
            del self._taken_batches[id(batch)]

    def _extend_deadlines(self, queued_submissions: Iterable[Submission]) -> None:
        """Until a submission joins a batch, each answer to its list restarts its timeout."""
        for submission in queued_submissions:
            if (deadline := submission.sequence.progress_time + self._timeout) > submission.deadline:
                submission.deadline = deadline

    def _run_timer(self) -> None:
        while not self._is_closed.wait(_DEADLINE_CHECK_SECONDS):
            # The delay lets a batch with a single deadline report its own, more specific error.
            if self._min_deadline < (max_deadline := time.monotonic() - _DEADLINE_CHECK_SECONDS / 2):
                self._end_submissions(max_deadline)

    def _end_submissions(self, max_deadline: float) -> None:
        with self._lock:
            self._extend_deadlines(self._submissions)
            submissions = chain(*self._taken_batches.values(), self._submissions)
            unanswered = [item for item in submissions if not item.is_answered]
            deadlines = (item.deadline for item in unanswered if item.deadline > max_deadline)
            self._min_deadline = min(deadlines, default=math.inf)
        error = self._create_timeout_error()
        for submission in unanswered:
            if submission.deadline <= max_deadline:
                submission.fail_sequence(error)
