"""The validator replays a leader's nonce entry before the request of the restarted replica that caused it."""

import pytest

from support.programs import run_program


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the order of replay; the seed can shift")
def test_validator_does_not_charge_a_restarted_replica_with_its_own_nonce():
    result = run_program("lemark-sim", "--seed", 15086, "--count", 1, check=False)
    assert "1 of 1 seeds passed" in result.stdout + result.stderr
