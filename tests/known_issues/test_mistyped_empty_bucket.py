"""An empty bucket that every replica of a new ledger mistypes alike equals the intended one."""

import pytest

from support.history import SMALL_HISTORY, get_history_metric, submit_history
from support.programs import wait_until
from support.s3_mock import start_s3_cluster


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a majority's claims register any empty bucket")
def test_nothing_is_evicted_to_an_empty_bucket_that_no_operator_has_confirmed(
    s3_mock, start_cluster, monkeypatch
):
    paths = ("bucket/a", "mistyped/b")
    cluster = start_s3_cluster(
        s3_mock, start_cluster, monkeypatch, paths=paths, replicas=1, settings=SMALL_HISTORY
    )
    submit_history(cluster.connect_client("bank01"), "old", batch_count=7)

    def has_evicted():
        return get_history_metric(cluster, "r0", "evicted_segments") > 0

    wait_until(lambda: has_evicted() or "adopt-archive" in cluster.read_log("r0"), "r0 has tried to evict")
    assert not has_evicted()
