"""The validator has its own copy of history.txt, as on its own host, and governors remove a dead voter."""

import shutil

import pytest

from support.governance import apply_change
from support.known_issues import is_true_within
from support.traces import fetch_status, run_load, run_validator


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the validator reads removals from history.txt")
def test_current_period_becomes_valid_after_the_removal_of_a_dead_voter(start_cluster, tmp_path):
    cluster = start_cluster(replicas=4)
    cluster.allow_lost_events = True
    cluster.stop_replica("validator")
    genesis_path = shutil.copy(cluster.genesis_path, tmp_path)

    def is_period_valid():
        cluster.run_command("bench", "--rate=500", "--duration=2", "--accounts=4", check=False)
        return fetch_status(cluster)["current_period"]["verdict"] == "valid"

    with run_validator(cluster, tmp_path / "state", genesis_path=genesis_path):
        run_load(cluster)
        cluster.kill_replicas("r1")
        apply_change(cluster, "--remove-replica", "r1", "--allow-site-majority")
        assert is_true_within(15, is_period_valid), fetch_status(cluster)["current_period"]
