"""A removed replica has no key, so it cannot stream its trace to a restarted validator."""

import pytest

from support.governance import replace_replica, run_transfer
from support.known_issues import is_true_within
from support.traces import fetch_final_status, run_validator


@pytest.mark.parametrize("stops_before_removal", [False, True])
def test_verdict_stays_valid_if_the_validator_is_killed_after_a_replacement(
    cluster, tmp_path, stops_before_removal
):
    cluster.stop_replica("validator")
    state_directory = tmp_path / "validator"
    with run_validator(cluster, state_directory, "--checkpoint-interval", "3600") as validator:
        fetch_final_status(cluster)
        if stops_before_removal:
            cluster.stop_replica("r0")
        replace_replica(cluster, "r0")
        # The stop of r0 waits only 1 s for the checkpoint, which a loaded disk can exceed.
        is_true_within(30, (state_directory / "checkpoint").exists)
        validator.kill()
    with run_validator(cluster, state_directory):
        run_transfer(cluster, "bank01", "bank02", check=True)
        is_valid = is_true_within(30, lambda: fetch_final_status(cluster)["valid"])
        assert is_valid, fetch_final_status(cluster)
