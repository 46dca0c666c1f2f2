"""The Python client abandons and repeats the upload of a batch that takes several seconds."""

import os
from contextlib import ExitStack

import pytest

from lemark import UnavailableError
from support.client_proxy import start_client_proxies
from support.payments import create_transfers

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each retry uploads the whole batch again")
def test_large_list_settles_at_1_mbit_per_second(cluster):
    with ExitStack() as stack:
        proxies = start_client_proxies(stack, cluster)
        cluster.wait_until_healthy()
        client = cluster.connect_client("bank01", timeout=14)
        client.submit_transfers(create_transfers("small", 1))
        # The link carries the list in 9 s.
        for proxy in proxies.values():
            proxy.bytes_per_second, proxy.link_lock = 125_000, proxies["r0"].link_lock
        try:
            answers = client.submit_transfers(create_transfers("large", 1000, payload=os.urandom(1000)))
        except UnavailableError:
            answers = []
        assert sum(answer.is_settled for answer in answers) == 1000
