"""A frame with a stepped time loses the only majority whose clocks accept it."""

import pytest

from support.known_issues import run_disabled_scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the unstepped replica holds the frame back")
def test_payments_continue_after_a_crash_during_a_step_of_the_only_active_member():
    assert run_disabled_scenario("confirmed_clock_step_and_crash_stop_no_transfer", "no transfer has settled")
