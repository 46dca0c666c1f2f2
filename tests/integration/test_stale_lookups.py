"""Batches whose `lookup_index` is stale neither block a stream nor change its order."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from uuid import uuid4

import grpc

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1.ledger_pb2 import SubmitRequest
from support.payments import get_current_time
from support.programs import wait_until
from support.raw_client import RawClient
from support.stale_lookups import send_stale_batch_and_duplicate

BATCH_TRANSFER_COUNT = 16


def create_request(client):
    transfers = (
        Transfer(str(uuid4()), client.party, "bank02", 1, "EUR", payload=os.urandom(60_000))
        for _ in range(BATCH_TRANSFER_COUNT)
    )
    records = [encode_transfer(client.party, transfer, get_current_time()) for transfer in transfers]
    return SubmitRequest(
        batch=sign_batch(client.configuration.origin, client.party, client.key, records, 1),
        forward=True,
        reference_checks=[SubmitRequest.ANY_AGE] * BATCH_TRANSFER_COUNT,
    )


def test_backlog_of_new_uuids_drains_while_snapshots_are_taken(start_cluster):
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 300})
    name = min(set(cluster.get_replica_names()) - {cluster.wait_for_leader()})
    options = ("--rate=300", "--duration=600", "--accounts=4", "--members", "bank03", "bank04")
    cluster.start_command("bench", *options)
    wait_until(lambda: cluster.get_metric(name, "lemark_commit_index") > 300, "the load runs")
    client = RawClient(cluster, name, "bank01")
    requests = [create_request(client) for _ in range(12)]
    deadline = time.monotonic() + 12

    def send_until_receipted(request):
        while time.monotonic() < deadline:
            with suppress(grpc.RpcError):
                *_, response = client.send_requests([request])
                if response.receipts:
                    return True
        return False

    with client.channel, ThreadPoolExecutor(len(requests)) as executor:
        results = list(executor.map(send_until_receipted, requests))
    assert all(results)


def test_stale_batch_is_refused_after_a_duplicate_extends_the_retention(cluster):
    """If the origin sent the dropped batch again, `funding` would execute after the later batch."""
    for name in cluster.get_replica_names():
        responses = send_stale_batch_and_duplicate(cluster, name)
        assert responses[1].receipts
        assert not responses[0].receipts and responses[0].is_lookup_stale
