"""A majority paces the origins, so under overload the other replicas lag, and so do their clients."""

import pytest

from support.known_issues import run_disabled_scenario

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the member's origin lags behind the majority")
def test_overload_does_not_delay_a_member_below_its_share():
    name = "longer_overload_spares_member_at_a_shared_origin"
    assert run_disabled_scenario(name, "the small member has waited")
