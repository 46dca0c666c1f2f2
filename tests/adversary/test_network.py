"""Every connection between replicas passes through `lemark-adversary`, which has no key."""

import json

from attack_support import Load, check_client_history, start_adversary

from support.programs import wait_until

NAMES = ["r0", "r1", "r2"]


def count_connections(cluster, kind):
    return sum(cluster.get_metric(name, f"lemark_peer_{kind}_connections_total") for name in NAMES)


def test_the_cluster_settles_through_a_hostile_network(cluster):
    cluster.stop_all()
    with start_adversary(cluster, "network", "--fault-interval", "50") as adversary:
        addresses = json.loads(adversary.stdout.readline())
        cluster.start_all(settings={f"peer_addresses.{name}": address for name, address in addresses.items()})
        with check_client_history(cluster), Load(cluster) as load:
            wait_until(lambda: count_connections(cluster, "lost") > 80, "TLS has detected 80 faults")
            wait_until(lambda: count_connections(cluster, "refused") > 20, "unknown keys are refused")
            load.wait_for_batches()
        # No altered byte and no message of an unknown key has passed the transport.
        assert not any("rejected_" in cluster.fetch_page(name, "/metrics")[1] for name in NAMES)
        load.verify_ledger(NAMES)
        adversary.terminate()
        counts = json.loads(adversary.communicate()[0])
    assert counts.keys() == {
        "drop",
        "delay",
        "duplicate",
        "corrupt",
        "replay",
        "replay_handshake",
        "unknown_key",
    }
