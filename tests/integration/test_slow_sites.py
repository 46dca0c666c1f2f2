"""A client leaves its nearest site if only that site's responses are slow."""

import time
from contextlib import ExitStack

from support.client_proxy import start_client_proxies
from support.gateway import Gateway
from support.payments import CSV_HEADER, get_current_time
from support.slow_sites import connect_to_nearest_site, create_transfers


def start_nearest_site_proxies(stack, cluster):
    """Returns the proxies of r0's site, and adds latency to all others."""
    replicas = cluster.connect_client("bank01").configuration.replicas
    proxies = start_client_proxies(stack, cluster)
    cluster.wait_until_healthy()
    for replica in replicas:
        proxies[replica.name].is_duplex = True
        proxies[replica.name].delay_seconds = 0 if replica.site == replicas[0].site else 0.01
    return [proxies[replica.name] for replica in replicas if replica.site == replicas[0].site]


def test_feed_leaves_a_slow_site(start_cluster, tmp_path):
    """A page takes over 15 s from each of the 3 nearest replicas."""
    cluster = start_cluster(replicas=7, settings={"segment_bytes": 1 << 20})
    path, now = tmp_path / "payments.csv", get_current_time().isoformat()
    rows = (f"INV-{index},{now},bank01,bank02,0.01,EUR\n" for index in range(4000))
    path.write_text(CSV_HEADER + "".join(rows))
    cluster.run_command("submit", path, "--member", "bank01")
    with ExitStack() as stack:
        proxies = start_nearest_site_proxies(stack, cluster)
        gateway = Gateway(cluster, "bank02", tmp_path / "token")
        for _ in range(10):
            gateway.send_request("GET", "/v1/incoming-payments?cursor=0&limit=1")
            time.sleep(0.2)
        for proxy in proxies:
            proxy.bytes_per_second = 16_000
        start_time = time.monotonic()
        status, page = gateway.send_request("GET", "/v1/incoming-payments?cursor=0&limit=2048")
        assert status == 200, page
        assert time.monotonic() - start_time < 12


def test_lookups_leave_a_slow_site(cluster):
    """The lookups take over 20 s at r0."""
    transfers = create_transfers(1000)
    cluster.connect_client("bank01").submit_transfers(transfers)
    with ExitStack() as stack:
        (proxy,) = start_nearest_site_proxies(stack, cluster)
        client = connect_to_nearest_site(cluster)
        proxy.bytes_per_second = 32_000
        start_time = time.monotonic()
        assert all(answer.is_settled and answer.is_replay for answer in client.submit_transfers(transfers))
        assert time.monotonic() - start_time < 15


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
        start_time = time.monotonic()
        assert all(answer.is_settled and answer.is_replay for answer in client.submit_transfers(transfers))
        assert time.monotonic() - start_time < 15
        assert proxies["r2"].response_bytes > max(proxies[name].response_bytes for name in ("r0", "r1"))


def test_lookups_leave_a_half_open_connection(cluster):
    """gRPC's keepalive closes the connection only after 6 to 7 s."""
    with ExitStack() as stack:
        (proxy,) = start_nearest_site_proxies(stack, cluster)
        for _ in range(3):
            with connect_to_nearest_site(cluster) as client:
                proxy.generation += 1
                start_time = time.monotonic()
                assert all(answer.is_settled for answer in client.submit_transfers(create_transfers(20)))
                assert time.monotonic() - start_time < 5.5
