"""Neither a root nor a signature covers the stated result of a skipped transfer."""

import pytest

from support.altered_history import audit_backfill_from_r0, submit_and_edit_history
from support.governance import apply_change
from support.history import SMALL_HISTORY
from support.programs import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the transfer is too old by one of two windows")
def test_retry_that_is_edited_to_too_old_does_not_spread_after_a_change_of_the_window(start_cluster):
    cluster = start_cluster(settings=SMALL_HISTORY)
    submit_and_edit_history(cluster, "edit_retry_to_too_old", age_seconds=600)
    cluster.start_replica("r0")
    wait_until(lambda: "rebuilt entries 1 to" in cluster.read_log("r0"), "r0 has rebuilt its history")
    cluster.wait_until_healthy()
    apply_change(cluster, "--duplicate-window", 300)
    assert audit_backfill_from_r0(cluster) == []
