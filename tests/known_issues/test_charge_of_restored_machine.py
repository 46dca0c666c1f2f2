"""A restored machine leaves the same files as a host that removes events which its peers have cited."""

import pytest

from support.known_issues import is_true_within
from support.rollback import restore_machine
from support.traces import fetch_final_status


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an operator may declare a trace lost")
def test_replica_of_a_restored_machine_is_not_charged(cluster):
    cluster.expect_violation = True
    restore_machine(cluster, "r0")
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    assert not is_true_within(30, lambda: fetch_final_status(cluster)["violations"])
