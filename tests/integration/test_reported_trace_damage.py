"""The validator quotes the reason for which a replica cannot read its own trace."""

from support.programs import wait_until
from support.traces import fetch_status, list_segments, run_validator


def test_validator_status_prints_the_whole_reason_of_a_replica(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    cluster.expect_violation = True
    cluster.stop_replica("validator")
    list_segments(cluster.directory / "traces/r0")[-1].unlink()
    with run_validator(cluster, tmp_path / "validator"):
        wait_until(lambda: fetch_status(cluster)["violations"], "r0 has reported the missing segment")
        output = cluster.run_command("validator", "status", check=False).stdout
    assert 'do not reach it"' in output, output
