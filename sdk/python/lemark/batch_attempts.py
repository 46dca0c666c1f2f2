"""Decides is_replay, since the library's own retry is no replay to the caller."""

import threading

from .encoding import DIGEST_SIZE
from .leaf import OUTCOME_OFFSET
from .receipt import Receipt

_COMMITMENT_SLICE = slice(OUTCOME_OFFSET - DIGEST_SIZE, OUTCOME_OFFSET)


class BatchAttempts:
    """Each attempt has a random salt, so a leaf's signature commitment proves who created it. Thread-safe."""

    def __init__(self) -> None:
        self.commitments: list[bytes] = []
        self.claimed_indexes: set[int] = set()  # The entries that were answered without is_replay.
        self._lock = threading.Lock()

    def resolve_replay(self, receipt: Receipt) -> bool:
        """Of the answers with an entry that one of these attempts created, only the first is no replay."""
        if receipt.leaf_bytes[_COMMITMENT_SLICE] not in self.commitments:
            return True
        with self._lock:
            is_claimed = receipt.index in self.claimed_indexes
            self.claimed_indexes.add(receipt.index)
        return is_claimed
