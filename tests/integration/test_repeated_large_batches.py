"""The delays of slow links add up, and followers cannot tell them from a leader that is slow on purpose."""

from contextlib import ExitStack

from adversary.attack_support import count_events
from support.limited_link import LimitedLink
from support.payments import create_large_transfers, create_transfers


def test_repeated_large_batches_on_slow_links_do_not_depose_the_leader(start_cluster):
    cluster = start_cluster(settings={"peer_timeout_ms": 10000})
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
        # The links carry each batch in 9 s.
        for number in range(12):
            client.submit_transfers(create_large_transfers(f"large{number}", 30))
            assert count_events(cluster, names, "leader_distrusted") == initial_count
