"""On a degraded link, replicas repeat their requests instead of slowing down."""

from contextlib import ExitStack
from uuid import uuid4

import pytest

from adversary.attack_support import count_events
from support.client_proxy import start_peer_proxy
from support.known_issues import is_true_within
from support.payments import create_large_transfers, create_transfers
from support.programs import wait_until

pytestmark = pytest.mark.own_assertion

SETTINGS = {"peer_timeout_ms": 10000}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a whole frame counts as progress")
def test_large_batch_on_slow_links_does_not_depose_the_leader(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    names = cluster.get_replica_names()
    with ExitStack() as stack:
        proxies = [start_peer_proxy(stack, cluster, name) for name in names]
        cluster.wait_until_healthy()
        client = cluster.connect_client("bank01")
        client.submit_transfers(create_transfers("small", 1))
        for proxy in proxies:
            proxy.bytes_per_second = 200_000
        initial_count = count_events(cluster, names, "leader_distrusted")

        def is_leader_distrusted():
            """The links carry the batch in 9 s."""
            for transfer in create_large_transfers(uuid4().hex, 30):
                client.submit_transfer_async(transfer)
            return is_true_within(
                15, lambda: count_events(cluster, names, "leader_distrusted") > initial_count
            )

        assert not is_true_within(60, is_leader_distrusted)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a whole chunk counts as progress")
def test_snapshot_transfer_does_not_fail_on_a_slow_link(start_cluster):
    settings = {"snapshot_interval_entry_count": 20_000, "snapshot_catch_up_entry_count": 1000}
    cluster = start_cluster(settings=SETTINGS | settings)
    with ExitStack() as stack:
        proxy = start_peer_proxy(stack, cluster, "r2")
        cluster.stop_replica("r2")
        cluster.connect_client("bank01").submit_transfers(create_transfers("missed", 21_000))
        wait_until(lambda: count_events(cluster, ["r0"], "snapshot_certified"), "a snapshot is certified")
        proxy.bytes_per_second = 100_000
        cluster.start_replica("r2")
        assert not is_true_within(30, lambda: count_events(cluster, ["r2"], "snapshot_transfer_failed"))
