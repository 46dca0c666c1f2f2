"""A Python client's later transfers wait for one that becomes valid within the timeout."""

from datetime import timedelta

import pytest

from lemark import Transfer
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it keeps its position, since it may fund them")
def test_transfer_that_is_seconds_ahead_delays_no_other(shared_cluster):
    client, now = shared_cluster.connect_client("bank01"), get_current_time()
    postdated = client.submit_transfer_async(
        Transfer("seconds ahead", "bank01", "bank02", 1, "EUR", now + timedelta(seconds=10))
    )
    # The postdated transfer leaves in a batch of its own during these round trips.
    for _ in range(20):
        client.get_balance("bank01", "EUR")
    current = client.submit_transfer(Transfer("current", "bank01", "bank02", 1, "EUR", now))
    assert current.receipt.index < postdated.result().receipt.index
