"""The size of a governance change follows the number of members, and not what changed."""

import pytest

from support.change_submitter import ChangeSubmitter
from support.cluster import Cluster

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each link holds the whole configuration")
def test_change_of_one_debit_cap_adds_a_small_link(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    try:
        cluster.start_all("--replicas", 3, "--members", 100)
        ChangeSubmitter(cluster).change_caps(1)
    finally:
        cluster.tear_down()
    assert (cluster.directory / "history.txt").stat().st_size < 4096
