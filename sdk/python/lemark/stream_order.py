"""Chooses the signed position of each attempt, so that no replica can execute batches out of order.

No sequence is assigned twice, and an attempt follows the latest attempt of the previous batch. So every
attempt that was ever signed is safe to execute, however late.
"""

import secrets
import threading
from dataclasses import dataclass
from enum import IntEnum

from .identity import StreamPosition


class Stage(IntEnum):
    WAITING = 0  # There is no attempt, or the latest one has failed.
    ASSIGNED = 1
    JOINED = 2  # The attempt is on a Submit call that is known to work.
    ORDERED = 3  # The origin has responded without an error, or with one that may follow the execution.


@dataclass(eq=False)
class OpenBatch:
    sequence: int = 0
    stage: Stage = Stage.WAITING


class StreamOrder:
    """The batches of one submitter that no later one may pass. Thread-safe."""

    def __init__(self) -> None:
        self._stream_id = secrets.randbits(64)
        self._last_sequence = 0
        self._batches: list[OpenBatch] = []
        self._changed = threading.Condition()

    def add_batch(self) -> OpenBatch:
        with self._changed:
            self._batches.append(OpenBatch())
            return self._batches[-1]

    def contains_batch(self, batch: OpenBatch) -> bool:
        with self._changed:
            return batch in self._batches

    def remove_batch(self, batch: OpenBatch, has_entry: bool = False) -> None:
        """An entry of `batch` proves that the earlier batches have executed, so they are removed too."""
        with self._changed:
            if batch in self._batches:
                index = self._batches.index(batch)
                del self._batches[0 if has_entry else index : index + 1]
                self._changed.notify_all()

    def set_stage(self, batch: OpenBatch, stage: Stage) -> None:
        with self._changed:
            batch.stage = stage
            self._changed.notify_all()

    def assign_position(self, batch: OpenBatch) -> StreamPosition | None:
        """Waits until `batch` is the first, or can follow its predecessor. A removed batch gets None."""

        def can_assign() -> bool:
            previous = self._find_predecessor(batch)
            return not previous or (
                previous.stage > Stage.WAITING and previous.sequence == self._last_sequence
            )

        with self._changed:
            self._changed.wait_for(can_assign)
            if batch not in self._batches:
                return None
            batch.sequence = self._last_sequence = self._last_sequence + 1
            self.set_stage(batch, Stage.ASSIGNED)
            return StreamPosition(self._stream_id, batch.sequence, batch is not self._batches[0])

    def wait_for_predecessor(self, batch: OpenBatch, stage: Stage) -> bool:
        """Returns False if the attempt that `batch` follows has failed before it reached `stage`."""
        with self._changed:
            while previous := self._find_predecessor(batch):
                if previous.stage == Stage.WAITING or previous.sequence > batch.sequence:
                    return False
                if previous.stage >= stage:
                    break
                self._changed.wait()
            return True

    def wait_until_sent(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: all(batch.stage >= Stage.JOINED for batch in self._batches))

    def _find_predecessor(self, batch: OpenBatch) -> OpenBatch | None:
        return self._batches[self._batches.index(batch) - 1] if batch in self._batches[1:] else None
