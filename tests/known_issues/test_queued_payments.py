"""Consequences of the liquidity queue for disaster recoveries."""

import pytest

from support.gateway import Gateway
from support.known_issues import require_setup
from support.lost_openings import recover_without_opening_events

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gateway needs the opening event")
def test_gateway_cancels_a_payment_whose_opening_event_is_lost(start_cluster, archives, tmp_path):
    cluster = recover_without_opening_events(start_cluster, archives, ["a"])
    gateway = Gateway(cluster, "bank03", tmp_path / "token", "--timeout", 3)
    status, body = gateway.send_request("POST", "/v1/open-payments/cancel?reference=a")
    require_setup(status in (200, 503), body)
    assert status == 200
