"""A majority paces the origins, so under overload the other replicas lag, and so do their clients."""

import pytest

from support.programs import run_program

pytestmark = pytest.mark.own_assertion


def run_scenario(name):
    options = ("--gtest_also_run_disabled_tests", f"--gtest_filter=*/DISABLED_{name}")
    result = run_program("scenario_test", *options, check=False, timeout=None)
    is_passed = "[  PASSED  ] 1 test" in result.stdout
    assert is_passed or "the small member has waited" in result.stdout, result.stdout + result.stderr
    return is_passed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the member's origin lags behind the majority")
def test_overload_does_not_delay_a_member_below_its_share():
    assert run_scenario("longer_overload_spares_member_at_a_shared_origin")
