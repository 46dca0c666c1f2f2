"""A replica verifies each rebuilt segment against its successor, so its backfill stops at a lost frame."""

import pytest

from support.unarchived_gap import NEW_NAMES, create_damaged_ledger, recover_without_health_check


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the backfill cannot pass a lost frame")
def test_copied_entry_before_a_lost_frame_has_a_receipt(start_cluster, tmp_path):
    cluster, history, *_ = create_damaged_ledger(start_cluster)
    recover_without_health_check(cluster, cluster.directory / "data/r0", NEW_NAMES)
    result = cluster.run_command(
        *("receipt", "get", "--member", "bank01", "--transaction-id", history[0][1].leaf.transaction_id),
        *("--replica", NEW_NAMES[0], "--receipt", tmp_path / "receipt", "--timeout", 15),
        check=False,
    )
    assert result.returncode == 0, result.stderr
