"""A replica that may be behind gives only retryable refusals."""

import shutil
from contextlib import ExitStack
from unittest.mock import Mock

import grpc

from lemark import Client, load_signing_key
from lemark.v1 import ledger_pb2
from support.client_proxy import start_peer_proxy
from support.governance import apply_change, generate_party_key, start_without_history
from support.known_issues import is_true_within
from support.payments import create_large_transfers, create_transfers
from support.programs import wait_until
from support.raw_client import RawClient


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
        assert call.code() == grpc.StatusCode.UNAVAILABLE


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

        # A replica counts as lagging only after half an election timeout.
        cluster.start_replica("r2", {"election_timeout_ms": 10000, "peer_timeout_ms": 10000})
        client = RawClient(cluster, "r2", "bank01", history_path=cluster.directory / "history.txt")
        request = ledger_pb2.SubmitRequest(batch=client.sign_transfer("new key"), forward=True)

        def get_error_code_after_redirections():
            code = list(client.send_requests([request]))[-1].error.code
            return [] if code == ledger_pb2.SubmitError.NOT_LEADER else [code]

        with client.channel:
            codes = []
            is_true_within(10, lambda: codes.extend(get_error_code_after_redirections()) or codes)
        assert ledger_pb2.SubmitError.PERMISSION_DENIED not in codes


def test_isolated_replica_denies_no_key_or_member_whose_change_it_has_missed(cluster, tmp_path):
    apply_change(cluster, "--suspend-member", "bank02")
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_metric("r2", "lemark_configuration_number"), "r2 has the suspension")
    cluster.stop_replica("r2")
    key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
    old_key = load_signing_key(cluster.directory / "keys/bank01.pem")
    apply_change(cluster, "--rotate-key", public_path, "--resume-member", "bank02")
    cluster.stop_all()
    start_without_history(cluster, "r2")
    # No call has the metadata lemark-configuration.
    rotated = RawClient(cluster, "r2", "bank01", key=load_signing_key(key_path))
    resumed = RawClient(cluster, "r2", "bank02")
    with rotated.channel, resumed.channel:
        calls = [rotated.start_call(name) for name in ("GetReplicaStatus", "GetHistory", "GetBalance")]
        calls.append(rotated.open_stream([rotated.sign_transfer("rotated")]))
        calls.append(rotated.open_read_stream([]))
        (response,) = resumed.submit_batches(resumed.sign_transfer("resumed", creditor="bank01"))
        assert response.error.code == ledger_pb2.SubmitError.UNAVAILABLE
        assert {call.code() for call in calls} == {grpc.StatusCode.UNAVAILABLE}

    cluster.start_all()
    cluster.wait_until_healthy()
    revoked = RawClient(cluster, "r2", "bank01", key=old_key)
    with revoked.channel:
        code = grpc.StatusCode.PERMISSION_DENIED
        wait_until(lambda: revoked.start_call("GetReplicaStatus").code() == code, "r2 denies the old key")


def test_rotated_key_gets_no_error_about_later_state(cluster, tmp_path):
    follower = min(set(cluster.get_replica_names()) - {cluster.wait_for_leader()})
    client = RawClient(cluster, follower, "bank02")
    fields = {"account": "bank02/absent", "currency": "EUR"}
    with client.channel:
        assert client.start_call("GetBalance", **fields).code() == grpc.StatusCode.NOT_FOUND
        cluster.pause_replica(follower)
        apply_change(cluster, "--rotate-key", generate_party_key(tmp_path, "member", "bank02")[1])
        calls = [client.start_call("GetBalance", **fields) for _ in range(20)]
        cluster.resume_replica(follower)
        assert grpc.StatusCode.NOT_FOUND not in {call.code() for call in calls}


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
        # By its outdated health data, these two are the nearest replicas until each has refused.
        nearest = [replica for replica in client.configuration.replicas if replica.name in lagging_names]
        current = [replica for replica in client.configuration.replicas if replica not in nearest]
        send_batch = Mock(wraps=client._submitter._send_batch)
        monkeypatch.setattr(client._submitter, "_send_batch", send_batch)
        monkeypatch.setattr(
            client._connections.tracker,
            "find_nearest_replica",
            lambda excluded=(): next(
                replica for replica in (nearest + current)[min(send_batch.call_count, 2) :]
                if replica not in excluded
            ),
        )
        assert client.submit_transfer_async(create_transfers("resumed", 1)[0]).result().is_settled
        assert send_batch.call_count >= 3
