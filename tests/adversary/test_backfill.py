"""A replica that backfills refuses frames that a peer's host has edited outside their leaves."""

import pytest

from support.altered_history import audit_backfill_after_edit


@pytest.mark.parametrize("attack", ["edit_proposal", "edit_skipped_amount", "edit_skipped_result"])
def test_edited_frame_does_not_spread_to_a_backfilling_replica(start_cluster, attack):
    assert audit_backfill_after_edit(start_cluster, attack) == []


def test_edited_index_of_a_retry_is_outvoted(start_cluster):
    assert audit_backfill_after_edit(start_cluster, "edit_retry_index", replica_count=5) == []
