"""Neither a root nor a signature covers the stated result of a skipped transfer."""

import pytest

from support.altered_history import audit_backfill_after_edit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one other copy cannot outvote the source")
def test_edited_index_of_a_retry_does_not_spread_among_three_replicas(start_cluster):
    assert audit_backfill_after_edit(start_cluster, "edit_retry_index") == []
