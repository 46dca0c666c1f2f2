"""The transfers that the submitter signs and sends together."""

import time
from dataclasses import dataclass, field

from .batch_attempts import BatchAttempts
from .stream_order import OpenBatch
from .submission import Submission


@dataclass
class TransferBatch:
    submissions: list[Submission]  # Those of the latest attempt.
    deadline: float
    open_batch: OpenBatch
    attempts: BatchAttempts = field(default_factory=BatchAttempts)
    start_time: float = field(default_factory=time.monotonic)
    has_open_attempt: bool = False  # One has failed in such a way that it may have executed.

    def remove_ended_submissions(self) -> bool:
        """Also ends those whose sequence has failed. Returns whether any remains. Only between attempts."""
        # In this order, since the timer sets a sequence's failure before it ends the transfer.
        self.submissions = [item for item in self.submissions if not item.is_answered]
        failures = {
            sequence: failure
            for sequence in {item.sequence for item in self.submissions}
            if (failure := sequence.failure)
        }
        if failures:
            for submission in self.submissions:
                if submission.sequence in failures:
                    submission.set_result(failures[submission.sequence])
            self.submissions = [item for item in self.submissions if item.sequence not in failures]
        return bool(self.submissions)
