"""Each replica has its own view of its peers' format versions, which connections in either direction set."""

import time

from lemark.v1 import ledger_pb2
from support.governance import select_leader
from support.history import SMALL_HISTORY, format_directories_option, get_history_metric, submit_history
from support.known_issues import is_true_within
from support.previous_release import PreviousReleaseCluster, restart_processes, start_release_cluster
from support.programs import find_free_ports, wait_until
from support.raw_client import RawClient
from support.traces import fetch_status


def block_connections_to(name):
    """Returns the settings of a replica that cannot open a connection to `name`."""
    return {f"peer_addresses.{name}": f"127.0.0.1:{find_free_ports(1)[0]}"}


def test_rollback_before_the_activation_charges_nobody(tmp_path, archives):
    option = format_directories_option(archives)
    with start_release_cluster(tmp_path / "cluster", option, settings=SMALL_HISTORY) as cluster:
        release_config = cluster.get_config_path("r0").read_text()
        restart_processes(cluster, "r0", "r1")
        submit_history(cluster.connect_client("bank01"), "archived")
        wait_until(lambda: get_history_metric(cluster, "r1", "certified_index"), "r1 has a certified catalog")
        cluster.stop_replica("r0")
        # The connection of r1 to r0 opens before that of r0 to r1.
        cluster.get_config_path("r0").write_text(release_config)
        PreviousReleaseCluster(cluster.directory).start_replica("r0", block_connections_to("r1"))
        # r0 would record a rejection of each message of version 4.
        assert not is_true_within(60, lambda: fetch_status(cluster)["violations"])


def test_rollback_charges_nobody_if_only_an_incoming_connection_announced_the_upgrade(tmp_path, archives):
    option = format_directories_option(archives)
    settings = SMALL_HISTORY | {"peer_timeout_ms": 10000}
    with start_release_cluster(tmp_path / "cluster", option, settings=settings) as cluster:
        release_config = cluster.get_config_path("r0").read_text()
        restart_processes(cluster, "r0", "r1")
        submit_history(cluster.connect_client("bank01"), "archived")
        wait_until(lambda: get_history_metric(cluster, "r1", "certified_index"), "r1 has a certified catalog")
        for name in ("r0", "r1"):
            cluster.stop_replica(name)
        cluster.start_replica("r1")
        # r0 connects to r1, but r1 cannot connect to r0.
        cluster.start_replica("r0", {"peer_listen_address": f"127.0.0.1:{find_free_ports(1)[0]}"})
        cluster.wait_until_healthy("r1")
        cluster.stop_replica("r0")
        cluster.pause_replica("r1")
        cluster.get_config_path("r0").write_text(release_config)
        PreviousReleaseCluster(cluster.directory).start_replica("r0", block_connections_to("r1"))
        cluster.pause_replica("r0")
        cluster.resume_replica("r1")
        # r1 queues its requests for checkpoints during the handshake with r0.
        time.sleep(3)
        cluster.resume_replica("r0")
        assert not is_true_within(5, lambda: fetch_status(cluster)["violations"])


def test_batch_is_ordered_although_the_last_upgraded_replica_cannot_connect_to_the_leader(tmp_path):
    settings = {"election_timeout_ms": 3000, "peer_timeout_ms": 10000}
    with start_release_cluster(tmp_path / "cluster", settings=settings) as cluster:
        restart_processes(cluster, "r0", "r1")
        select_leader(cluster, "r0")
        cluster.stop_replica("r2")
        cluster.start_replica("r2", block_connections_to("r0"))
        wait_until(lambda: cluster.get_metric("r1", "lemark_format_version") > 3, "r1 activates")
        client = RawClient(cluster, "r1", "bank01")
        with client.channel:
            batch = client.sign_transfer("forwarded", format_version=2)
            responses = client.send_requests([ledger_pb2.SubmitRequest(batch=batch, forward=True)])
            is_paid = is_true_within(
                5, lambda: cluster.run_json("balance", "--account=bank02", "--currency=EUR")["balance_minor"]
            )
            responses.cancel()
        assert is_paid and cluster.get_metric("r0", "lemark_is_leader")
