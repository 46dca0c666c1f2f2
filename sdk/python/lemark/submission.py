"""One transfer between its caller and its result."""

import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any

from .answers import Answer
from .batch_attempts import BatchAttempts
from .errors import InvalidArgumentError, LemarkError, LostEntriesError
from .receipt import Receipt

# Half of the time by which created_at may be ahead of the ledger. The rest is a margin for this host's clock.
MAX_CURRENT_LEAD = timedelta(seconds=2.5)

# Called once per submission, with its `key`, on a thread of the submitter. One callback serves many
# submissions, because a closure for each would add to the garbage collector's work.
ResultCallback = Callable[[Any, Answer | Exception], object]


class ResultThread(threading.Thread):
    """Delivers results. It never waits for space in a queue, since a callback that submits could deadlock."""


class TransferSequence:
    """The transfers of one list, or those that one thread has submitted with submit_transfer_async.

    Each may fund a later one. So once one has failed that may not have executed, none is signed again.
    """

    def __init__(self) -> None:
        self.failure: Exception | None = None
        self.progress_time = 0.0  # Of the latest answer to a transfer of a list.
        self.result_lock = threading.Lock()  # The timer and a worker can end a submission at once.


@dataclass(slots=True)
class Submission:
    reference: str
    created_at: datetime
    record: bytes
    fields: bytes
    condition: bytes  # An encoded TransferCondition.
    deliver_result: ResultCallback
    key: object
    sequence: TransferSequence
    deadline: float = 0.0
    has_created_at: bool = True  # Otherwise the library has chosen it.
    # The created_at of a postdated funding. Until that is current, a batch has one value, since any entry of
    # it would let the later batches pass the funding.
    funding_time: datetime | None = None
    is_resolved_by_caller: bool = False  # The result can have a skip_reason.
    expiry_error: LemarkError | None = None  # Replaces the result EXPIRED.
    skipped_attempts: tuple[BatchAttempts, ...] = ()  # Those of the same call in earlier batches.
    opening_event: Receipt | None = None  # A replayed one, whose payment may have ended.
    is_answered: bool = False
    # SubmissionQueue owns these two. It links the queued submissions that have equal `fields`.
    is_queued: bool = field(default=False, init=False)
    earlier_repetition: "Submission | None" = field(default=None, init=False)

    def claim_result(self) -> bool:
        """Returns True only once, to the caller that is to deliver the result."""
        with self.sequence.result_lock:
            was_answered, self.is_answered = self.is_answered, True
        return not was_answered

    def fail_sequence(self, error: Exception) -> None:
        """Ends the transfer with `error`, and unless a retry would get that again, stops its successors."""
        if not self.is_answered and not isinstance(error, (InvalidArgumentError, LostEntriesError)):
            self.sequence.failure = self.sequence.failure or error
        self.set_result(error)

    def set_result(self, result: Answer | Exception) -> None:
        if not self.claim_result():
            return
        if self.skipped_attempts and isinstance(result, Answer) and result.receipt and result.is_replay:
            entry = self.opening_event or result.receipt
            result.is_replay = all(item.resolve_replay(entry) for item in self.skipped_attempts)
        self.deliver_result(self.key, result)
