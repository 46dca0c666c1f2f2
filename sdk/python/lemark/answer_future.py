"""A Future that is cheap enough to create for each transfer.

The garbage collector traverses every object of a backlog several times, and a plain Future has eleven.
"""

import logging
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from .answers import Answer

_logger = logging.getLogger("concurrent.futures")
# All futures share it. Nothing is called while it is held, so the interpreter does not switch threads.
_lock = threading.Lock()


class AnswerFuture(Future[Answer]):
    """Starts as running, since a queued transfer cannot be cancelled.

    It is a single object until Future's own code needs the condition or the lists, as for a wait or a second
    callback. From then on, only that code changes it.
    """

    _state = "RUNNING"
    _result: Answer | None = None
    _exception: BaseException | None = None

    def __init__(self) -> None:
        self._callback: Callable[[Future[Answer]], object] | None = None
        self._shared_state: tuple[threading.Condition, list[Any], list[Any]] | None = None

    def _get_shared_state(self) -> tuple[threading.Condition, list[Any], list[Any]]:
        if self._shared_state is None:
            state: tuple[threading.Condition, list[Any], list[Any]] = threading.Condition(), [], []
            with _lock:
                self._shared_state = self._shared_state or state
        return self._shared_state

    _condition: Any = property(lambda self: self._get_shared_state()[0])
    _waiters: Any = property(lambda self: self._get_shared_state()[1])
    _done_callbacks: Any = property(lambda self: self._get_shared_state()[2])

    def add_done_callback(self, fn: Callable[[Future[Answer]], object]) -> None:
        with _lock:
            if self._shared_state is None and self._callback is None and self._state == "RUNNING":
                self._callback = fn
                return
        super().add_done_callback(fn)

    def done(self) -> bool:
        return self._state == "FINISHED"

    def result(self, timeout: float | None = None) -> Answer:
        return self._result if self.done() and self._result is not None else super().result(timeout)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        return self._exception if self.done() else super().exception(timeout)

    def set_outcome(self, outcome: Answer | Exception) -> None:
        answer, error = (None, outcome) if isinstance(outcome, Exception) else (outcome, None)
        with _lock:
            if is_unshared := self._shared_state is None:
                self._result, self._exception, self._state = answer, error, "FINISHED"
        if is_unshared:
            self._invoke_first_callback()
        elif answer is None:
            self.set_exception(error)
        else:
            self.set_result(answer)

    def _invoke_callbacks(self) -> None:
        self._invoke_first_callback()
        super()._invoke_callbacks()  # type: ignore[misc]

    def _invoke_first_callback(self) -> None:
        try:
            if self._callback is not None:
                self._callback(self)
        except Exception:
            _logger.exception("exception calling callback for %r", self)
