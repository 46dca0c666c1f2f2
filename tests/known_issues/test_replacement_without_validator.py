"""A removed replica erases its key, so it cannot stream the events that the validator has missed."""

import pytest

from support.governance import replace_replica
from support.known_issues import is_true_within, require_setup
from support.traces import fetch_final_status


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the validator never reads the end of r0")
def test_live_verdict_is_valid_after_a_replacement_while_the_validator_was_down(cluster):
    fetch_final_status(cluster)
    cluster.stop_replica("validator")
    replace_replica(cluster, "r0")
    cluster.start_replica("validator")
    is_valid = is_true_within(5, lambda: fetch_final_status(cluster)["valid"])
    cluster.stop_all()
    require_setup(cluster.validate_traces()["valid"], "the offline verdict is not valid")
    assert is_valid
