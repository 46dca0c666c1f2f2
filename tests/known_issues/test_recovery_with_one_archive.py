"""With one archive, a replica backfills the whole history before it can rule out the use of a UUID."""

import uuid

import pytest

from support.governance import run_transfer
from support.lost_segment import (
    NAMES,
    list_old_frames,
    prepare_from_archive,
    start_archived_ledger,
    start_with_archive,
)


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an adoption would leave only one copy")
def test_new_uuid_settles_before_the_backfill_has_ended(start_cluster, archives):
    cluster = start_archived_ledger(start_cluster, archives)
    prepare_from_archive(cluster, archives[0])
    # A directory in place of an old segment's index stands for a backfill that takes days.
    for name in NAMES:
        for path in list_old_frames(archives[0]):
            (cluster.directory / f"data/{name}/history/{path.name[:20]}.index/entry").mkdir(
                parents=True, exist_ok=True
            )
    start_with_archive(cluster, archives[0])
    result = run_transfer(cluster, "bank01", "bank02", "--reference", uuid.uuid4(), "--timeout", 10)
    assert result.returncode == 0, result.stderr
