"""A replicated bucket at the same URL gives the same response to every request as its original."""

import pytest

from support.history import SMALL_HISTORY, get_history_metric, submit_history, wait_until_evicted
from support.programs import wait_until
from support.s3_mock import start_s3_cluster


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells the replica from its original")
def test_nothing_is_evicted_after_a_failover_to_a_replicated_bucket(s3_mock, start_cluster, monkeypatch):
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    submit_history(cluster.connect_client("bank01"), "original", batch_count=7)
    wait_until_evicted(cluster)
    cluster.stop_all()
    s3_mock.objects = dict(s3_mock.objects)
    cluster.start_all()
    initial_count = wait_until(lambda: get_history_metric(cluster, "r0", "evicted_segments"), "r0 is sampled")
    submit_history(cluster.connect_client("bank01"), "replica", batch_count=4)

    def has_evicted():
        return get_history_metric(cluster, "r0", "evicted_segments") > initial_count

    wait_until(lambda: has_evicted() or "adopt-archive" in cluster.read_log("r0"), "r0 has tried to evict")
    assert not has_evicted()
