"""Holds the submissions that wait for a batch, and ends each at its own deadline."""

import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from itertools import chain

from .errors import UnavailableError
from .submission import Submission
from .transfer import MAX_BATCH_BYTES, MAX_BATCH_TRANSFER_COUNT

_MAX_QUEUE_BYTES = 16 << 20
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
        self._byte_count = 0
        self._taken_batches: dict[int, list[Submission]] = {}  # By their id().
        self._min_deadline = math.inf  # No unanswered submission has an earlier one.
        self._lock = threading.Lock()
        self._changed = threading.Condition(self._lock)
        threading.Thread(target=self._run_timer, name="lemark-deadlines", daemon=True).start()

    def has_full_batch(self) -> bool:
        return len(self._submissions) >= MAX_BATCH_TRANSFER_COUNT

    def add_submissions(self, submissions: list[Submission]) -> None:
        """Waits while the queue is full. That counts toward the timeout, from the list's latest answer."""
        if not submissions:
            return
        start_time, sequence = time.monotonic(), submissions[0].sequence

        def get_deadline() -> float:
            return max(start_time, sequence.progress_time) + self._timeout

        with self._lock:
            while self._byte_count >= _MAX_QUEUE_BYTES:
                if (remaining_seconds := get_deadline() - time.monotonic()) <= 0:
                    raise self._create_timeout_error()
                self._changed.wait(remaining_seconds)
            deadline = get_deadline()
            if self._is_closed.is_set():
                raise UnavailableError("the client is closed")
            if not self._submissions:
                self._changed.notify_all()
            for submission in submissions:
                submission.deadline = submission.deadline or deadline
                self._submissions.append(submission)
                self._byte_count += len(submission.record)
                if submission.deadline < self._min_deadline:
                    self._min_deadline = submission.deadline

    def wake_workers(self) -> None:
        with self._lock:
            self._changed.notify_all()

    def take_batch(self) -> list[Submission]:
        """The batch is empty once the client is closed. Pass it to release_batch when it has ended."""
        batch: list[Submission] = []
        record_bytes = condition_bytes = 0
        with self._lock:
            queue = self._submissions
            self._changed.wait_for(lambda: queue or self._is_closed.is_set())
            for _ in range(min(len(queue), MAX_BATCH_TRANSFER_COUNT)):
                condition_bytes += len(queue[0].condition)
                batch_bytes = record_bytes + len(queue[0].record) + condition_bytes
                if batch_bytes > MAX_BATCH_BYTES - _BATCH_OVERHEAD_BYTES:
                    break
                record_bytes += len(queue[0].record)
                batch.append(queue.popleft())
            self._byte_count -= record_bytes
            self._extend_deadlines(batch)
            self._taken_batches[id(batch)] = batch
            self._changed.notify_all()
        return batch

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
