"""With one archive, a replica adopts the certified catalog once its backfill stops at a lost segment."""

import uuid

from support.governance import run_transfer
from support.lost_segment import recover_without_segment


def test_new_uuid_settles_after_a_recovery_without_an_old_segment(start_cluster, archives):
    cluster = recover_without_segment(start_cluster, archives, keeps_catalog=True)
    result = run_transfer(cluster, "bank01", "bank02", "--reference", uuid.uuid4(), "--timeout", 40)
    assert result.returncode == 0, result.stderr
