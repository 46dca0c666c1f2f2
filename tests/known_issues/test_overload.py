"""Waits and copies under overload, in the simulator."""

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
    assert run_scenario("overload_spares_member_that_stays_at_a_slow_origin", "the small member has waited")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="shares are per origin")
def test_small_members_of_a_crowded_origin_are_served() -> None:
    assert run_scenario("overload_spares_members_of_a_crowded_origin", "the small member has waited")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a successor needs the position of the copy")
@pytest.mark.parametrize("delay", ["a_stall", "slow_syncs"])
def test_resubmission_on_another_stream_is_not_ordered(delay: str) -> None:
    assert run_scenario(f"resubmission_during_{delay}_is_not_ordered", "the copy was ordered")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each refusal or timeout fails the successors")
def test_clients_that_keep_sending_keep_the_goodput() -> None:
    assert run_scenario("surge_of_ordered_streams_keeps_goodput", "the goodput is")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the resubmissions exceed the capacity")
def test_backlog_of_a_resubmitting_member_drains() -> None:
    assert run_scenario("backlog_of_ordered_streams_drains", "the backlog has")
