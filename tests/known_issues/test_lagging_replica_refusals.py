"""A lagging replica gives a permanent refusal."""

from contextlib import ExitStack

import grpc
import pytest

from lemark.v1 import ledger_pb2
from support.client_proxy import start_peer_proxy
from support.governance import apply_change, generate_party_key, start_without_history
from support.known_issues import is_true_within
from support.payments import create_large_transfers, create_transfers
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
