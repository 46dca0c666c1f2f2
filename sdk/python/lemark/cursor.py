"""Converts between ledger indexes and feed cursors. docs/formats.md defines the offsets."""

from dataclasses import dataclass
from typing import NamedTuple

from .configuration import Configuration
from .errors import InvalidArgumentError, RevokedCursorError

_SLOT_SIZE = 1 << 47
_HASHED_SLOT_COUNT = 47
# A cursor further beyond the end of an epoch is that of a discarded recovery with the same slot.
_MAX_REVOKED_ENTRY_COUNT = 1 << 32


class _Epoch(NamedTuple):
    """The entries from genesis or after a recovery's certified index, through the next one's."""

    first_index: int
    offset: int


@dataclass(frozen=True)
class CursorCodec:
    epochs: tuple[_Epoch, ...] = (_Epoch(0, 0),)
    is_drill: bool = False

    def add_recovery(
        self, configuration: Configuration, certified_index: int, is_drill: bool = False
    ) -> "CursorCodec":
        """Returns the codec after the disaster recovery that created `configuration`."""
        salt = int.from_bytes(configuration.compute_digest()[:8], "big")
        slot = 1 + salt % _HASHED_SLOT_COUNT
        while any(epoch.offset // _SLOT_SIZE == slot for epoch in self.epochs):
            slot += 1
        offset = slot * _SLOT_SIZE + salt % (_SLOT_SIZE // 2)
        return CursorCodec((*self.epochs, _Epoch(certified_index + 1, offset)), self.is_drill or is_drill)

    def encode_index(self, index: int) -> int:
        for epoch in reversed(self.epochs):
            if epoch.first_index <= index:
                break
        return index + epoch.offset

    def decode_cursor(self, cursor: int) -> int:
        for epoch, next_epoch in zip(self.epochs, (*self.epochs[1:], None)):
            index = cursor - epoch.offset
            if cursor // _SLOT_SIZE != epoch.offset // _SLOT_SIZE or index < epoch.first_index:
                continue
            if next_epoch is None or index < next_epoch.first_index:
                return index
            is_beyond_epoch = epoch.offset > 0 and index >= next_epoch.first_index + _MAX_REVOKED_ENTRY_COUNT
            if not self.is_drill and not is_beyond_epoch:
                raise self._create_revocation_error(cursor, range(next_epoch.first_index, index + 1))
        if self.is_drill:
            raise InvalidArgumentError(
                f"cursor {cursor} is not part of this recovery DRILL. A drill revokes nothing in production, "
                "so give it a cursor of its own"
            )
        raise InvalidArgumentError(
            f"cursor {cursor} follows a disaster recovery that the history lacks. If the history is current, "
            "the entries since that recovery are revoked: resume from the cursor of the last saved receipt "
            "that still verifies. If the cursor is from a recovery DRILL, nothing is revoked"
        )

    def _create_revocation_error(self, cursor: int, indexes: range) -> RevokedCursorError:
        resume_cursor = self.encode_index(indexes[0] - 1)
        message = (
            f"cursor {cursor} predates a disaster recovery, which revoked entries {indexes[0]} to "
            f"{indexes[-1]}. Reverse what was read from them, and resume from cursor {resume_cursor}"
        )
        if cursor == indexes[-1]:
            message += (
                f". If {cursor} is instead an index that was read after the recovery, "
                f"its cursor is {self.encode_index(cursor)}"
            )
        return RevokedCursorError(message, indexes, resume_cursor)
