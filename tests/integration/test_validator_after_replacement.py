"""A removed replica erases its key, and the validator must still get and keep the end of its trace."""

import pytest

from support.governance import replace_replica, run_transfer
from support.known_issues import is_true_within
from support.programs import run_program, wait_until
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


@pytest.mark.parametrize("stops_before_removal", [False, True])
def test_verdict_is_valid_after_a_replacement_while_the_validator_was_down(cluster, stops_before_removal):
    signer_directory = cluster.directory / "signers/r0"
    stream_key_path = signer_directory / "stream-key"
    fetch_final_status(cluster)
    cluster.stop_replica("validator")
    if stops_before_removal:
        cluster.stop_replica("r0")
    replace_replica(cluster, "r0")
    assert not (signer_directory / "key.pem").exists() and stream_key_path.exists()
    cluster.start_replica("validator")
    if stops_before_removal:
        assert not fetch_final_status(cluster)["valid"]
        result = run_program("lemarkd", "--config", cluster.get_config_path("r0"), check=False)
        assert "removed it" in result.stderr
    wait_until(lambda: not stream_key_path.exists(), "r0 has delivered its trace", timeout=5)
    cluster.kill_replicas("validator")
    cluster.start_replica("validator")
    wait_until(lambda: fetch_final_status(cluster)["valid"], "the verdict is valid", timeout=5)
