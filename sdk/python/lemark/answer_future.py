"""A Future that is cheap enough to create for each transfer."""

from _thread import RLock  # type: ignore[attr-defined]
from concurrent.futures import Future
from threading import Condition
from typing import Any

from .answers import Answer


class _LazyCondition(RLock):  # type: ignore[misc]
    """Allocates a Condition at the first wait. Most futures are done before anyone waits for them."""

    _condition: Condition | None = None

    def wait(self, timeout: float | None = None) -> bool:
        self._condition = self._condition or Condition(self)
        return self._condition.wait(timeout)

    def notify_all(self) -> None:
        if self._condition is not None:
            self._condition.notify_all()


class AnswerFuture(Future[Answer]):
    """Starts as running, since a queued transfer cannot be cancelled."""

    def __init__(self) -> None:
        # Replaces Future.__init__, whose Condition adds eight objects to the garbage collector's work.
        self._condition: Any = _LazyCondition()
        self._state = "RUNNING"
        self._result = self._exception = None
        self._waiters: list[Any] = []
        self._done_callbacks: list[Any] = []

    def set_outcome(self, outcome: Answer | Exception) -> None:
        if isinstance(outcome, Exception):
            self.set_exception(outcome)
        else:
            self.set_result(outcome)
