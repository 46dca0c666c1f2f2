"""Checks for tests/known_issues, whose only assertion is the one that the bug breaks."""

import time

import pytest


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
