"""The cursors of a discarded disaster recovery, whose slot a recovery in the history has too."""

import pytest
from lemark.cursor import CursorCodec, _Epoch
from lemark.errors import InvalidArgumentError, RevokedCursorError

SLOT_SIZE = 1 << 47


def test_cursor_of_discarded_recovery_gets_no_resume_cursor_of_another_epoch() -> None:
    offset = 5 * SLOT_SIZE + 1000
    codec = CursorCodec((_Epoch(0, 0), _Epoch(11, offset), _Epoch(501, 9 * SLOT_SIZE)))
    with pytest.raises(RevokedCursorError, match=f"resume from cursor {offset + 500}"):
        codec.decode_cursor(offset + 520)
    # That resume cursor would skip entries 11 to 500.
    discarded_offset = offset + 43 * 10**12
    with pytest.raises(InvalidArgumentError, match="follows a disaster recovery that the history lacks"):
        codec.decode_cursor(discarded_offset + 20)
