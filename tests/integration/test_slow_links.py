"""Slow links between replicas cost time, and not progress."""

import time
from contextlib import ExitStack
from uuid import uuid4

from adversary.attack_support import count_events
from lemark import Transfer
from support.governance import run_transfer, select_leader
from support.limited_link import LimitedLink
from support.payments import create_large_transfers, create_transfers
from support.programs import wait_until

SETTINGS = {"peer_timeout_ms": 10000}
SHARING_SETTINGS = SETTINGS | {"min_sharing_bytes_per_second": 0}
LOAD_RATE = 100
LOAD_BYTES_PER_SECOND = LOAD_RATE * 4200


def test_large_batch_on_slow_links_does_not_depose_the_leader(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    names = cluster.get_replica_names()
    with ExitStack() as stack:
        links = [stack.enter_context(LimitedLink()) for _ in names]
        for link, name in zip(links, names):
            link.limit_input(cluster, name)
        cluster.wait_until_healthy()
        client = cluster.connect_client("bank01")
        client.submit_transfers(create_transfers("small", 1))
        for link in links:
            link.bytes_per_second = 200_000
        initial_count = count_events(cluster, names, "leader_distrusted")
        # The links carry the batch in 9 s.
        client.submit_transfers(create_large_transfers("large", 30))
        client.submit_transfers(create_transfers("later", 1))
        assert count_events(cluster, names, "leader_distrusted") == initial_count


def test_uuid_settles_although_barriers_exceed_the_read_timeout(start_cluster):
    cluster = start_cluster(settings=SETTINGS | {"election_timeout_ms": 3000, "read_timeout_ms": 400})
    with LimitedLink() as link:
        for name in cluster.get_replica_names():
            link.limit_input(cluster, name)
        cluster.wait_until_healthy()
        client = cluster.connect_client("bank01", timeout=30)
        link.delay_seconds = 0.4
        client.submit_transfers(create_transfers("plain", 1))
        assert client.submit_transfer(Transfer(str(uuid4()), "bank01", "bank02", 1, "EUR")).is_settled
        run_transfer(cluster, "bank01", "bank02", "--reference", uuid4(), check=True)


def test_snapshot_transfer_does_not_fail_on_a_slow_link(start_cluster):
    settings = {"snapshot_interval_entry_count": 20_000, "snapshot_catch_up_entry_count": 1000}
    cluster = start_cluster(settings=SETTINGS | settings)
    with LimitedLink() as link:
        link.limit_input(cluster, "r2")
        cluster.stop_replica("r2")
        cluster.connect_client("bank01").submit_transfers(create_transfers("missed", 21_000))
        wait_until(lambda: count_events(cluster, ["r0"], "snapshot_certified"), "a snapshot is certified")
        link.bytes_per_second = 100_000
        cluster.start_replica("r2")
        wait_until(lambda: count_events(cluster, ["r2"], "snapshot_installed"), "r2 installs it")
        assert not count_events(cluster, ["r2"], "snapshot_transfer_failed")


def wait_for_catch_up_after_outage(cluster, *names, timeout):
    """The replicas `names` are down for 2 s, under a steady load."""

    def get_lag():
        indexes = {name: cluster.get_metric(name, "lemark_commit_index") for name in ("r0", "r1", *names)}
        return max(indexes.values()) - min(indexes[name] for name in names)

    options = ("--payload", "random", "--payload-bytes", 4000, "--accounts", 8, "--independent-members")
    cluster.start_command("bench", "--rate", LOAD_RATE, "--duration", 600, *options)
    wait_until(lambda: cluster.get_metric("r0", "lemark_commit_index") > 3 * LOAD_RATE, "the load runs")
    cluster.kill_replicas(*names)
    time.sleep(2)
    for name in names:
        cluster.start_replica(name)
    wait_until(lambda: get_lag() < LOAD_RATE / 2, f"{names} have caught up", timeout)


def test_follower_with_spare_bandwidth_catches_up_after_an_outage(start_cluster):
    cluster = start_cluster(replicas=5, members=8, settings=SHARING_SETTINGS)
    with LimitedLink(1.8 * LOAD_BYTES_PER_SECOND) as link:
        link.limit_input(cluster, "r4")
        cluster.wait_until_healthy()
        # It needs about 7 s.
        wait_for_catch_up_after_outage(cluster, "r4", timeout=30)


def test_site_catches_up_after_an_outage_although_the_leader_has_a_slow_uplink(start_cluster):
    cluster = start_cluster(replicas=7, members=8, settings=SHARING_SETTINGS | {"election_timeout_ms": 2000})
    with LimitedLink(3 * LOAD_BYTES_PER_SECOND) as link:
        link.limit_output(cluster, "r0")
        select_leader(cluster, "r0")
        # They need about 17 s.
        wait_for_catch_up_after_outage(cluster, "r4", "r5", "r6", timeout=60)
