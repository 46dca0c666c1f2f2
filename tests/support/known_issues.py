"""Checks for tests/known_issues, whose only assertion is the one that the bug breaks."""

import time

import pytest

from support.programs import run_program


def require_setup(condition, details):
    if not condition:
        pytest.fail(f"the setup failed: {details}")


def is_true_within(timeout_seconds, get_value):
    """Like wait_until, but a timeout is a result."""
    deadline = time.monotonic() + timeout_seconds
    while not get_value():
        if time.monotonic() >= deadline:
            return False
        time.sleep(0.05)
    return True


def run_disabled_scenario(name, expected_failure):
    """Returns whether the scenario passes. A failure without `expected_failure` fails the test."""
    options = ("--gtest_also_run_disabled_tests", f"--gtest_filter=*/DISABLED_{name}")
    result = run_program("scenario_test", *options, check=False, timeout=None)
    is_passed = "[  PASSED  ] 1 test" in result.stdout
    require_setup(is_passed or expected_failure in result.stdout, result.stdout + result.stderr)
    return is_passed
