"""Until format version 3 is active, a duplicate can make a stale `lookup_index` current again."""

import pytest

from support.previous_release import restart_processes, start_release_cluster
from support.stale_lookups import send_stale_batch_and_duplicate


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the origin sends the dropped batch again")
def test_stale_batch_is_refused_after_a_duplicate_during_an_upgrade(tmp_path):
    with start_release_cluster(tmp_path, 2, settings={"election_timeout_ms": 2000}) as cluster:
        restart_processes(cluster, "r1", "r2")
        # The duplicate must reach the origin's log within one heartbeat interval.
        for name in list(cluster.get_replica_names()) * 20:
            assert not send_stale_batch_and_duplicate(cluster, name)[0].receipts
