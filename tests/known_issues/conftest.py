"""Keeps a failed setup from passing as the expected failure of a test."""

import traceback

import pytest


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """With the marker `own_assertion`, an AssertionError of a fixture or a called function fails the test."""
    report = (yield).get_result()
    if item.get_closest_marker("own_assertion") and call.excinfo and hasattr(report, "wasxfail"):
        *_, (frame, _) = traceback.walk_tb(call.excinfo.tb)
        if call.when != "teardown" and frame.f_code is not item.function.__code__:
            report.outcome = "failed"
            del report.wasxfail
