"""Without a certified catalog, a backfill cannot pass a lost segment."""

import uuid

import pytest

from support.governance import run_transfer
from support.lost_segment import recover_without_segment


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a gap in the history may hold any UUID")
def test_new_uuid_settles_after_a_recovery_without_a_segment_and_a_catalog(start_cluster, archives):
    cluster = recover_without_segment(start_cluster, archives, keeps_catalog=False)
    result = run_transfer(cluster, "bank01", "bank02", "--reference", uuid.uuid4(), "--timeout", 10)
    assert result.returncode == 0, result.stderr
