"""An origin that lags gives a gRPC client the wrong `is_replay`. The libraries sign each call anew."""

import math
import os
from contextlib import ExitStack
from uuid import uuid4

import pytest

from lemark.v1.ledger_pb2 import SubmitRequest
from support.client_proxy import start_peer_proxy
from support.known_issues import is_true_within
from support.raw_client import RawClient

pytestmark = pytest.mark.own_assertion


def list_replay_flags(responses):
    return [run.is_replay for response in responses for run in response.receipts]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an equal signature is taken for the same call")
def test_retry_of_a_signed_batch_at_a_lagging_origin_is_a_replay(cluster):
    with ExitStack() as stack:
        proxy = start_peer_proxy(stack, cluster, "r2")
        # r2 neither leads, nor gives up on its leader soon.
        cluster.stop_replica("r2")
        cluster.start_replica("r2", {"election_timeout_ms": 10000})
        first_client, retry_client = (RawClient(cluster, name, "bank01") for name in ("r0", "r2"))
        for client in (first_client, retry_client):
            stack.enter_context(client.channel)

        def is_replay_denied():
            cluster.wait_until_healthy()
            proxy.bytes_per_second = 100
            batch = first_client.sign_transfer(uuid4().hex, payload=os.urandom(60_000))
            requests = [SubmitRequest(batch=batch, forward=True)]
            first_flags = list_replay_flags(first_client.send_requests(requests))
            responses = retry_client.send_requests(requests)
            is_true_within(2, lambda: cluster.get_metric("r2", "lemark_active_requests"))
            proxy.bytes_per_second = math.inf
            return first_flags == list_replay_flags(responses) == [False]

        assert not is_true_within(60, is_replay_denied)
