"""Waits under overload, in the simulator."""

import pytest

from support.programs import run_program

pytestmark = pytest.mark.own_assertion


def run_scenario(name: str, failure_text: str) -> bool:
    options = ("--gtest_also_run_disabled_tests", f"--gtest_filter=*/DISABLED_{name}")
    result = run_program("scenario_test", *options, check=False)
    is_passed = "[  PASSED  ] 1 test" in result.stdout
    assert is_passed or failure_text in result.stdout, result.stdout + result.stderr
    return is_passed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lagging origin only redirects its clients")
def test_small_member_that_ignores_redirects_is_served():
    assert run_scenario("controlled_overload_spares_member_that_ignores_redirects",
                        "the small member has waited")
