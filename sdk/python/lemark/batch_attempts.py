"""Decides is_replay, since the library's own retry is no replay to the caller."""

import threading

from .receipt import Receipt


class BatchAttempts:
    """The attempts to send one batch. resolve_replay is thread-safe."""

    def __init__(self) -> None:
        self._commitments: list[bytes] = []
        self._claimed_indexes: set[int] = set()  # The entries that were answered without is_replay.
        self._lock = threading.Lock()

    def add_attempt(self, signature_commitment: bytes) -> None:
        self._commitments.append(signature_commitment)

    def resolve_replay(self, receipt: Receipt, is_reported_as_replay: bool) -> bool:
        """Of the answers with an entry that one of these attempts executed, only the first is no replay."""
        if not is_reported_as_replay:
            self._claimed_indexes.add(receipt.index)
            return False
        # An earlier call can have signed an identical batch, so the replica's word decides after one attempt.
        if len(self._commitments) < 2 or receipt.transfer.signature_commitment not in self._commitments:
            return True
        with self._lock:
            is_claimed = receipt.index in self._claimed_indexes
            self._claimed_indexes.add(receipt.index)
        return is_claimed
