"""A transfer whose deadline the clocks dispute holds the later payments of its client."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from support.clock_steps import restart_with_fake_clock
from support.gateway import Gateway
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion

GATEWAY_TIMEOUT_SECONDS = 5
PAYMENT = {"creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each repetition keeps the held position")
def test_payment_passes_a_repeated_transfer_with_a_disputed_deadline(cluster, tmp_path):
    restart_with_fake_clock(cluster, cluster.get_replica_names()).set_offset("+3600")
    gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", GATEWAY_TIMEOUT_SECONDS)
    expires_at = (get_current_time() + timedelta(minutes=30)).isoformat()
    held = PAYMENT | {"reference": "held", "mode": "queue", "expires_at": expires_at}
    time.sleep(2)  # The replicas report their clocks.
    with ThreadPoolExecutor(4 * GATEWAY_TIMEOUT_SECONDS) as executor:

        def start_request(payment):
            call = executor.submit(gateway.send_request, "POST", "/v1/transfers", payment)
            time.sleep(1)
            return call

        start_request(held)
        start_request(held)
        new_call = start_request(PAYMENT | {"reference": "new"})
        while not new_call.done():
            start_request(held)
    assert new_call.result()[0] == 200, new_call.result()
