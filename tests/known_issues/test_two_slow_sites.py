"""A client attributes slow responses from two sites to its own link, and does not try a third site."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest

from support.client_proxy import start_client_proxies
from support.slow_sites import connect_to_nearest_site, create_transfers


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a second slow site ends the failover")
def test_lookups_leave_two_slow_sites(cluster):
    """The lookups take over 20 s at r0 or r1. r2 is fast, and has the longest round trip."""
    transfers = create_transfers(1000)
    cluster.connect_client("bank01").submit_transfers(transfers)
    with ExitStack() as stack:
        proxies = start_client_proxies(stack, cluster)
        cluster.wait_until_healthy()
        for proxy in proxies.values():
            proxy.is_duplex = True
        proxies["r2"].delay_seconds = 0.02
        client = connect_to_nearest_site(cluster)
        for name in ("r0", "r1"):
            proxies[name].bytes_per_second = 32_000
        future = stack.enter_context(ThreadPoolExecutor()).submit(client.submit_transfers, transfers)
        is_finished = bool(wait([future], timeout=15).done)
        for proxy in proxies.values():
            proxy.bytes_per_second = proxies["r2"].bytes_per_second
        future.result()
        assert is_finished
