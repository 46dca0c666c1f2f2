"""A single member confirms no forward step of the clocks while two voters have not made it."""

import pytest

from support.known_issues import run_disabled_scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the correction looks like a wrong step")
def test_only_member_pays_after_most_clocks_are_corrected():
    name = "only_member_resumes_ledger_after_most_clocks_are_corrected"
    assert run_disabled_scenario(name, "has_only_member_settled")
