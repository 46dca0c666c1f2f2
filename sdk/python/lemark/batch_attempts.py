"""Decides is_replay, since the library's own retry is no replay to the caller."""

import threading

from .receipt import Receipt


class BatchAttempts:
    """The attempts to send one batch. resolve_replay is thread-safe."""

    def __init__(self) -> None:
        self._commitments: list[bytes] = []
        self._claimed_indexes: set[int] = set()  # The entries that were answered without is_replay.
        self._executed_indexes: set[int] = set()  # The entries of add_executed_entry.
        self._has_unanswered_attempt = False
        self._lock = threading.Lock()

    def add_attempt(self, signature_commitment: bytes) -> None:
        self._commitments.append(signature_commitment)

    def mark_unanswered(self) -> None:
        """Records that the attempts so far, if any, can have executed without an answer that says so."""
        self._has_unanswered_attempt = bool(self._commitments)

    def add_executed_entry(self, index: int) -> None:
        """Records an entry that a replica has reported without is_replay, but that is no answer yet."""
        self._executed_indexes.add(index)

    def resolve_replay(self, receipt: Receipt, is_reported_as_replay: bool) -> bool:
        """Of the answers with an entry that one of these attempts executed, only the first is no replay."""
        if not is_reported_as_replay:
            self._claimed_indexes.add(receipt.index)
            return False
        if not self._has_executed(receipt):
            return True
        with self._lock:
            is_claimed = receipt.index in self._claimed_indexes
            self._claimed_indexes.add(receipt.index)
        return is_claimed

    def _has_executed(self, receipt: Receipt) -> bool:
        # An earlier call can have signed an identical batch, so the answer to the only attempt decides.
        return receipt.index in self._executed_indexes or (
            self._has_unanswered_attempt and receipt.transfer.signature_commitment in self._commitments
        )
