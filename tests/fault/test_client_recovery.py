"""A client with a backlog of failed reads resumes once the replicas are back."""

import json
import time

from support.programs import TIMEOUT_SECONDS

OUTAGE_SECONDS = 6


def test_client_with_read_backlog_resumes_after_all_replicas_restart(start_cluster):
    """Reads that fail at once must not keep the client's threads from completing new connections."""
    cluster = start_cluster(members=40)
    load_options = ["--rate", 1000, "--read-fraction", 0.97, "--duration", OUTAGE_SECONDS + 3]
    bench = cluster.start_command(
        "bench", *load_options, "--accounts", 80, "--threads", 2, "--timeout", TIMEOUT_SECONDS, "--json"
    )
    assert any("offered" in line for line in bench.stderr), "the bench exited before its load"
    names = cluster.get_replica_names()
    cluster.kill_replicas(*names)
    time.sleep(OUTAGE_SECONDS)
    cluster.start_all()
    report = json.loads(bench.communicate()[0])
    assert report["receipted_count"] == report["offered_count"] > 0, report
    assert report["balances_correct"], report
