"""Limits the status polls of all members together, which would otherwise overload a ledger of thousands."""

import math
import time
from collections.abc import Callable

_MAX_FULL_RATE_COUNT = 50
_ANSWERS_PER_FULL_RATE = 1000
_AVERAGING_SECONDS = 10.0


class PollShare:
    """All members together poll as often as 50 would, plus one per 1,000 answered calls a second."""

    def __init__(self, get_member_count: Callable[[], int]) -> None:
        self._get_member_count = get_member_count
        self._answer_weight = 0.0  # The count of answers, with exponential decay.
        self._update_time = time.monotonic()

    def record_answer(self) -> None:
        """Only answered calls count, so an outage raises no share."""
        self._answer_weight += 1

    def scale_interval(self, seconds: float, now: float) -> float:
        """Returns `seconds` divided by this member's share, which is at most 1."""
        self._answer_weight *= math.exp(-max(now - self._update_time, 0) / _AVERAGING_SECONDS)
        self._update_time = now
        share = _MAX_FULL_RATE_COUNT / max(self._get_member_count(), 1)
        share += self._answer_weight / _AVERAGING_SECONDS / _ANSWERS_PER_FULL_RATE
        return seconds / min(share, 1)
