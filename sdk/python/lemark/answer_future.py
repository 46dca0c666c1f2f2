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

    # Future's lists of waiters and of callbacks. Most futures never need them.
    _lists: tuple[list[Any], list[Any]] | None = None
    _exception = None

    def __init__(self) -> None:
        # Replaces Future.__init__, which adds ten objects to the garbage collector's work.
        self._condition: Any = _LazyCondition()
        self._state = "RUNNING"
        self._result: Answer | None = None

    def _get_lists(self) -> tuple[list[Any], list[Any]]:
        with self._condition:
            self._lists = self._lists or ([], [])
            return self._lists

    _waiters: Any = property(lambda self: self._get_lists()[0])
    _done_callbacks: Any = property(lambda self: self._get_lists()[1])

    def set_outcome(self, outcome: Answer | Exception) -> None:
        if isinstance(outcome, Exception):
            return self.set_exception(outcome)
        with self._condition:
            if self._lists is None:
                self._result, self._state = outcome, "FINISHED"
                self._condition.notify_all()
                return
        self.set_result(outcome)
