"""A lagging replica gives a permanent refusal."""

import shutil
from contextlib import ExitStack

import grpc
import pytest

from lemark import Client, PermissionDeniedError
from lemark.v1 import ledger_pb2
from support.client_proxy import start_peer_proxy
from support.governance import apply_change, generate_party_key, start_without_history
from support.known_issues import is_true_within
from support.payments import create_large_transfers, create_transfers
from support.programs import wait_until
from support.raw_client import RawClient

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the member is checked before the read barrier")
def test_lagging_replica_does_not_deny_the_feed_of_a_new_member(cluster, tmp_path):
    cluster.stop_replica("r2")
    apply_change(cluster, "--add", generate_party_key(tmp_path, "member", "bank09")[1])
    transfers = create_transfers("new", 1, creditor="bank09")
    (answer,) = cluster.connect_client("bank01").submit_transfers(transfers)
    cluster.stop_all()
    start_without_history(cluster, "r2")
    client = RawClient(cluster, "r2", "auditor")
    with client.channel:
        call = client.start_call("Watch", member="bank09", min_commit_index=answer.receipt.index)
        assert call.code() != grpc.StatusCode.NOT_FOUND


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key is checked against the executed state")
def test_lagging_replica_does_not_deny_the_current_key(cluster, tmp_path):
    with ExitStack() as stack:
        proxy = start_peer_proxy(stack, cluster, "r2")
        cluster.stop_replica("r2")
        # r2 needs a minute for these, which precede the rotation.
        proxy.bytes_per_second = 50_000
        cluster.connect_client("bank01").submit_transfers(create_large_transfers("backlog", 50))
        key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
        apply_change(cluster, "--rotate-key", public_path)
        key_path.replace(cluster.directory / "keys/bank01.pem")

        def is_key_denied():
            """A replica counts as lagging only after half an election timeout."""
            cluster.start_replica("r2", {"election_timeout_ms": 10000, "peer_timeout_ms": 10000})
            client = RawClient(cluster, "r2", "bank01", history_path=cluster.directory / "history.txt")
            request = ledger_pb2.SubmitRequest(batch=client.sign_transfer("new key"), forward=True)
            with client.channel:
                is_denied = is_true_within(
                    5,
                    lambda: next(client.send_requests([request])).error.code
                    == ledger_pb2.SubmitError.PERMISSION_DENIED,
                )
            cluster.stop_replica("r2")
            return is_denied

        assert not is_true_within(30, is_key_denied)


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="two refusals are final; the replicas give them only until they time out their leader",
)
def test_lagging_minority_does_not_deny_a_resumed_member(start_cluster, monkeypatch, tmp_path):
    cluster = start_cluster(replicas=5)
    lagging_names = ("r3", "r4")
    with ExitStack() as stack:
        proxies = [start_peer_proxy(stack, cluster, name) for name in lagging_names]
        for name in lagging_names:
            # They neither lead, nor give up on their leader during the test.
            cluster.stop_replica(name)
            cluster.start_replica(name, {"election_timeout_ms": 10000, "peer_timeout_ms": 60000})
        # On a host of its own, the client gets no history file.
        shutil.copy(cluster.genesis_path, tmp_path)
        shutil.copytree(cluster.directory / "keys", tmp_path / "keys")
        client = stack.enter_context(Client.from_directory(tmp_path, "bank01", 20))
        # It has been idle, so its next poll of the replicas follows both refusals.
        monkeypatch.setattr(client._connections.tracker, "_run_polls", lambda: None)
        client.submit_transfers(create_transfers("first", 1))
        apply_change(cluster, "--suspend-member", "bank01")
        for name in lagging_names:
            wait_until(lambda: cluster.get_metric(name, "lemark_configuration_number"), f"{name} follows")
        for proxy in proxies:
            proxy.bytes_per_second = 100
        apply_change(cluster, "--resume-member", "bank01")
        # By its outdated health data, these two are the nearest replicas.
        nearest = [replica for replica in client.configuration.replicas if replica.name in lagging_names]
        monkeypatch.setattr(
            client._connections.tracker,
            "find_nearest_replica",
            lambda excluded=(): next((replica for replica in nearest if replica not in excluded), None),
        )
        error = client.submit_transfer_async(create_transfers("resumed", 1)[0]).exception()
        assert not isinstance(error, PermissionDeniedError)
