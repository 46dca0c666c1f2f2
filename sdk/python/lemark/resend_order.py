"""Keeps a batch behind the earlier ones whose attempts have failed without a refusal."""

import threading
from dataclasses import dataclass

from .submit_stream import SubmitStream


@dataclass(eq=False)
class OpenBatch:
    stream: SubmitStream | None = None  # That of the latest attempt.
    has_response: bool = False  # On that stream.
    is_refused: bool = False  # Later batches may then pass it.

    def is_ordered(self) -> bool:
        # A response before the final one does not outlast its leader.
        return self.is_refused or (self.has_response and not (self.stream and self.stream.has_failed))


class ResendOrder:
    """The unanswered batches of one submitter, in the order of their transfers. Thread-safe."""

    def __init__(self) -> None:
        self._batches: list[OpenBatch] = []
        self._changed = threading.Condition()

    def add_batch(self) -> OpenBatch:
        with self._changed:
            self._batches.append(OpenBatch())
            return self._batches[-1]

    def remove_batch(self, batch: OpenBatch) -> None:
        with self._changed:
            self._batches.remove(batch)
            self._changed.notify_all()

    def record_attempt(self, batch: OpenBatch, stream: SubmitStream) -> None:
        with self._changed:
            batch.stream, batch.has_response = stream, False

    def record_response(self, batch: OpenBatch, is_refusal: bool) -> None:
        with self._changed:
            batch.has_response = True
            batch.is_refused |= is_refusal
            self._changed.notify_all()

    def can_join_stream(self, batch: OpenBatch, stream: SubmitStream) -> bool:
        with self._changed:
            return all(other.stream is stream for other in self._list_unordered_predecessors(batch))

    def wait_for_predecessors(self, batch: OpenBatch) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._list_unordered_predecessors(batch))

    def _list_unordered_predecessors(self, batch: OpenBatch) -> list[OpenBatch]:
        return [other for other in self._batches[: self._batches.index(batch)] if not other.is_ordered()]
