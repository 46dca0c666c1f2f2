"""A replica cannot continue a trace that it cannot read, and only an operator may declare the loss."""

import pytest

from support.history import submit_history
from support.unreadable_block import make_block_unreadable


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replica exits at every start")
@pytest.mark.parametrize("pattern", ["traces/r2/*.trace", "signers/r2/trace-anchor"])
def test_replica_starts_with_an_unreadable_block_in_its_trace(cluster, tmp_path, pattern):
    submit_history(cluster.connect_client("bank01"), "old", batch_count=1)
    cluster.stop_replica("r2")
    environment = make_block_unreadable(tmp_path, max(cluster.directory.glob(pattern)), 0)
    options = ("--replica", "r2", "--timeout", 60)
    result = cluster.run_command("cluster", "start", *options, env=environment, check=False)
    assert result.returncode == 0, result.stderr
