"""Of the gRPC calls with one signed batch, exactly one gets its receipt without `is_replay`."""

import math
import os
from contextlib import ExitStack
from uuid import uuid4

from lemark.v1.ledger_pb2 import SubmitRequest
from support.client_proxy import start_peer_proxy
from support.known_issues import is_true_within
from support.programs import wait_until
from support.raw_client import RawClient


def list_replay_flags(responses):
    return [run.is_replay for response in responses for run in response.receipts]


def wait_for_submission_ids(cluster):
    for name in cluster.get_replica_names():
        wait_until(lambda: cluster.get_metric(name, "lemark_format_version") >= 3, "version 3 is active")


def submit_until_receipted(client, requests):
    return wait_until(lambda: list_replay_flags(client.send_requests(requests)), "the batch has a receipt")


def test_retry_of_a_signed_batch_at_a_lagging_origin_is_a_replay(cluster):
    with ExitStack() as stack:
        proxy = start_peer_proxy(stack, cluster, "r2")
        # r2 neither leads, nor gives up on its leader soon.
        cluster.stop_replica("r2")
        cluster.start_replica("r2", {"election_timeout_ms": 10000})
        first_client, retry_client = (RawClient(cluster, name, "bank01") for name in ("r0", "r2"))
        for client in (first_client, retry_client):
            stack.enter_context(client.channel)
        answered_count = 0
        while answered_count < 3:
            cluster.wait_until_healthy()
            wait_for_submission_ids(cluster)
            proxy.bytes_per_second = 100
            batch = first_client.sign_transfer(uuid4().hex, payload=os.urandom(60_000))
            requests = [SubmitRequest(batch=batch, forward=True)]
            submit_until_receipted(first_client, requests)
            responses = retry_client.send_requests(requests)
            # r2 can also refuse the retry at once.
            is_true_within(2, lambda: cluster.get_metric("r2", "lemark_active_requests"))
            proxy.bytes_per_second = math.inf
            flags = list_replay_flags(responses)
            answered_count += bool(flags)
            assert (flags or submit_until_receipted(retry_client, requests)) == [True]


def test_exactly_one_of_concurrent_calls_with_a_signed_batch_is_no_replay(cluster):
    wait_for_submission_ids(cluster)
    clients = [RawClient(cluster, name, "bank01") for name in cluster.get_replica_names()]
    original_counts = []
    with ExitStack() as stack:
        for client in clients:
            stack.enter_context(client.channel)
        for _ in range(50):
            requests = [SubmitRequest(batch=clients[0].sign_transfer(uuid4().hex), forward=True)]
            calls = [client.send_requests(requests) for client in clients]
            flags = [list_replay_flags(call) for call in calls]
            # During an election, the call that has executed the batch can get an error instead.
            if all(flags):
                original_counts.append(flags.count([False]))
    assert set(original_counts) == {1}
