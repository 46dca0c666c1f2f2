"""The first run of a file reports no replay, also if its client changes the origin."""

import json
import subprocess
import uuid
from contextlib import suppress
from itertools import cycle

from support.payments import CSV_HEADER, get_current_time

ROW_COUNT = 20_000


def test_rows_that_are_sent_after_a_lookup_are_no_replays_of_their_own_attempts(start_cluster, tmp_path):
    # A snapshot outdates a lookup, and a UUID in upper case needs one.
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 500})
    followers = cycle(sorted(set(cluster.get_replica_names()) - {cluster.wait_for_leader()}))
    for file_index in range(4):
        suffix = f",{get_current_time().isoformat()},bank01,bank02,0.01,EUR\n"
        path = tmp_path / f"payments{file_index}.csv"
        path.write_text(CSV_HEADER + "".join(str(uuid.uuid4()).upper() + suffix for _ in range(ROW_COUNT)))
        process = cluster.start_command("submit", path, "--member", "bank01", "--timeout", 300, "--json")
        while process.poll() is None:
            name = next(followers)
            cluster.pause_replica(name)
            wait_for_exit(process, 0.4)
            cluster.resume_replica(name)
            wait_for_exit(process, 0.15)
        output, errors = process.communicate()
        assert process.returncode == 0, errors
        summary = json.loads(output)
        assert (summary["settled_count"], summary["replayed_count"]) == (ROW_COUNT, 0)


def wait_for_exit(process, timeout_seconds):
    with suppress(subprocess.TimeoutExpired):
        process.wait(timeout_seconds)
