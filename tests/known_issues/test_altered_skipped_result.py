"""Neither a root nor a signature covers the stated result of a skipped transfer."""

import pytest

from support.altered_history import audit_backfill_after_edit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a backfill does not execute the frames")
def test_edited_result_of_a_skipped_transfer_does_not_spread(start_cluster):
    assert audit_backfill_after_edit(start_cluster, "edit_skipped_result") == []
