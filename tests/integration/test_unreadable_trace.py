"""A replica continues without the trace files that it cannot read, and keeps its signer state."""

import pytest

from support.history import submit_history
from support.traces import fetch_final_status
from support.unreadable_block import make_block_unreadable


@pytest.mark.parametrize("pattern", ["traces/r2/*.trace", "signers/r2/trace-anchor"])
@pytest.mark.parametrize("restart_count", [0, 1])
def test_replica_starts_with_an_unreadable_block_in_its_trace(cluster, tmp_path, pattern, restart_count):
    cluster.allow_lost_events = True
    submit_history(cluster.connect_client("bank01"), "old", batch_count=1)
    for _ in range(restart_count):
        cluster.kill_replicas("r2")
        cluster.start_replica("r2")
        cluster.wait_until_healthy()
    cluster.stop_replica("r2")
    environment = make_block_unreadable(tmp_path, max(cluster.directory.glob(pattern)), 0)
    options = ("--replica", "r2", "--timeout", 60)
    result = cluster.run_command("cluster", "start", *options, env=environment, check=False)
    assert result.returncode == 0, result.stderr
    cluster.stopped_names.discard("r2")
    cluster.wait_until_healthy()
    cluster.stop_replica("r1")
    submit_history(cluster.connect_client("bank01"), "new", batch_count=1)
    live_report = fetch_final_status(cluster)
    cluster.stop_all()
    for report in (live_report, cluster.validate_traces()):
        assert (report["verdict"], report["violations"]) == ("partial", [])
