"""One transfer between its caller and its result."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from .answers import Answer
from .batch_attempts import BatchAttempts
from .errors import LemarkError
from .receipt import Receipt

# Called once per submission, with its `key`, on a thread of the submitter. One callback serves many
# submissions, because a closure for each would add to the garbage collector's work.
ResultCallback = Callable[[Any, Answer | Exception], object]


@dataclass(slots=True)
class Submission:
    reference: str
    created_at: datetime
    record: bytes
    fields: bytes
    condition: bytes  # An encoded TransferCondition.
    deliver_result: ResultCallback
    key: object
    deadline: float = 0.0
    has_created_at: bool = True  # Otherwise the library has chosen it.
    is_resolved_by_caller: bool = False  # The result can have a skip_reason.
    expiry_error: LemarkError | None = None  # Replaces the result EXPIRED.
    skipped_attempts: tuple[BatchAttempts, ...] = ()  # Those of the same call in earlier batches.
    opening_event: Receipt | None = None  # A replayed one, whose payment may have ended.
    is_answered: bool = False

    def set_result(self, result: Answer | Exception) -> None:
        if self.is_answered:
            return
        self.is_answered = True
        if self.skipped_attempts and isinstance(result, Answer) and result.receipt and result.is_replay:
            entry = self.opening_event or result.receipt
            result.is_replay = all(item.resolve_replay(entry) for item in self.skipped_attempts)
        self.deliver_result(self.key, result)
