"""On a degraded link, replicas repeat their requests instead of slowing down."""

import threading
import time
from contextlib import ExitStack
from uuid import uuid4

import pytest

from adversary.attack_support import count_events
from support.client_proxy import ClientProxy, start_peer_proxy
from support.governance import select_leader
from support.known_issues import is_true_within
from support.payments import create_large_transfers, create_transfers
from support.programs import find_free_ports, wait_until

pytestmark = pytest.mark.own_assertion

SETTINGS = {"peer_timeout_ms": 10000}
SHARING_SETTINGS = SETTINGS | {"min_sharing_bytes_per_second": 0}
LOAD_RATE = 100
LOAD_BYTES_PER_SECOND = LOAD_RATE * 4200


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


def is_lag_removed_after_outage(cluster, *names):
    """The replicas `names` are down for 2 s, under a steady load."""

    def get_lag():
        indexes = {name: cluster.get_metric(name, "lemark_commit_index") for name in ("r0", "r1", *names)}
        return max(indexes.values()) - indexes[names[0]]

    options = ("--payload", "random", "--payload-bytes", 4000, "--accounts", 8, "--independent-members")
    cluster.start_command("bench", "--rate", LOAD_RATE, "--duration", 600, *options)
    wait_until(lambda: cluster.get_metric("r0", "lemark_commit_index") > 3 * LOAD_RATE, "the load runs")
    cluster.kill_replicas(*names)
    time.sleep(2)
    for name in names:
        cluster.start_replica(name)
    return is_true_within(12, lambda: get_lag() < LOAD_RATE / 2)


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="a lagging follower gets each batch as a block and in a frame; the rates depend on timing",
)
def test_follower_with_spare_bandwidth_catches_up_after_an_outage(start_cluster):
    cluster = start_cluster(replicas=5, members=8, settings=SHARING_SETTINGS)
    with ExitStack() as stack:
        start_peer_proxy(stack, cluster, "r4").bytes_per_second = 1.8 * LOAD_BYTES_PER_SECOND
        cluster.wait_until_healthy()
        assert is_lag_removed_after_outage(cluster, "r4")


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="only the leader's uplink serves lagging followers; the rates depend on timing",
)
def test_site_catches_up_after_an_outage_although_the_leader_has_a_slow_uplink(start_cluster):
    cluster = start_cluster(replicas=7, members=8, settings=SHARING_SETTINGS | {"election_timeout_ms": 2000})
    uplink_lock, addresses = threading.Lock(), {}
    with ExitStack() as stack:
        for replica in cluster.connect_client("bank01").configuration.replicas[1:]:
            address = addresses[f"peer_addresses.{replica.name}"] = f"127.0.0.1:{find_free_ports(1)[0]}"
            proxy = stack.enter_context(ClientProxy(address, int(replica.peer_address.split(":")[1])))
            stack.callback(proxy.shutdown)
            proxy.bytes_per_second, proxy.link_lock = 3 * LOAD_BYTES_PER_SECOND, uplink_lock
        cluster.stop_replica("r0")
        cluster.start_replica("r0", addresses)
        select_leader(cluster, "r0")
        assert is_lag_removed_after_outage(cluster, "r4", "r5", "r6")
