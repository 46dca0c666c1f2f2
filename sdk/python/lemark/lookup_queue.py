"""Looks up the references of asynchronous submissions in groups, so that the caller waits for none."""

import threading
from collections.abc import Callable
from dataclasses import dataclass, field

from .answer_future import AnswerFuture
from .answers import UnsentTransfer
from .errors import UnavailableError
from .transfer import MAX_BATCH_TRANSFER_COUNT, Transfer


@dataclass(slots=True)
class AsyncCall:
    transfer: Transfer
    future: AnswerFuture
    deadline: float
    unsent_transfers: list[UnsentTransfer] = field(default_factory=list)


class LookupQueue:
    """One thread passes whatever is waiting to `send_calls`, in order."""

    def __init__(self, send_calls: Callable[[list[AsyncCall]], None]) -> None:
        self.unsent_count = 0
        self._send_calls = send_calls
        self._calls: list[AsyncCall] = []
        self._is_closed = False
        self._changed = threading.Condition()
        self._worker = threading.Thread(target=self._run_worker, name="lemark-lookup", daemon=True)
        self._worker.start()

    def add_call(self, call: AsyncCall, may_block: bool) -> None:
        with self._changed:
            while may_block and len(self._calls) >= MAX_BATCH_TRANSFER_COUNT:
                self._changed.wait()
            if self._is_closed:
                raise UnavailableError("the client is closed")
            if not self._calls:
                self._changed.notify_all()
            self._calls.append(call)
            self.unsent_count += 1

    def join_worker(self) -> None:
        """Requires that the connections are closed. The remaining calls fail."""
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
        self._worker.join()

    def _run_worker(self) -> None:
        calls: list[AsyncCall] = []
        while True:
            with self._changed:
                self.unsent_count -= len(calls)
                self._changed.wait_for(lambda: self._calls or self._is_closed)
                calls, self._calls = self._calls, []
                self._changed.notify_all()
            if not calls:
                return
            try:
                self._send_calls(calls)
            except Exception as error:  # A caller waits for each result, so no error may end the thread.
                for call in calls:
                    call.future.set_exception(error)
