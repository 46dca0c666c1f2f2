"""Decides is_replay, since the library's own retry is no replay to the caller."""

import threading

from .encoding import DIGEST_SIZE
from .leaf import BODY_OFFSET, OUTCOME_OFFSET
from .receipt import Receipt

_FIELDS_SLICE = slice(BODY_OFFSET, OUTCOME_OFFSET - DIGEST_SIZE)
_COMMITMENT_SLICE = slice(OUTCOME_OFFSET - DIGEST_SIZE, OUTCOME_OFFSET)


class BatchAttempts:
    """Each attempt has a random salt, so a leaf's signature commitment proves who created it. Thread-safe."""

    def __init__(self) -> None:
        self.commitments: list[bytes] = []
        # The fields of the entries that were answered without is_replay. An index would not do, because a
        # queued payment has two entries.
        self.claimed_transfers: set[bytes] = set()
        self._lock = threading.Lock()

    def resolve_replay(self, receipt: Receipt) -> bool:
        """Of the answers with an entry that one of these attempts created, only the first is no replay."""
        if receipt.leaf_bytes[_COMMITMENT_SLICE] not in self.commitments:
            return True
        fields = receipt.leaf_bytes[_FIELDS_SLICE]
        with self._lock:
            is_claimed = fields in self.claimed_transfers
            self.claimed_transfers.add(fields)
        return is_claimed
