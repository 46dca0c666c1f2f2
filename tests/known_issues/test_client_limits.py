"""Delays and failures of clients that give no wrong answer."""

import pytest

from support.programs import run_program

pytestmark = pytest.mark.own_assertion


def run_unit_test(name):
    options = ("--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{name}")
    result = run_program("client_test", *options, check=False)
    is_passed = "[  PASSED  ] 1 test" in result.stdout
    assert is_passed or "known issue" in result.stdout, result.stdout + result.stderr
    return is_passed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="~Client limits each chain to 100 requests")
def test_destructor_runs_every_callback_of_a_long_finite_chain():
    assert run_unit_test("DestructorAnswersEveryRequestOfALongFiniteChain")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="~Client joins the signing thread")
def test_destructor_returns_while_an_external_signer_hangs():
    assert run_unit_test("DestructorReturnsWhileTheSignerHangs")
