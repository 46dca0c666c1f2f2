"""Batches whose `lookup_index` is stale neither block a stream nor change its order."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import timedelta
from uuid import uuid4

import grpc

from lemark import Transfer
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1.ledger_pb2 import SubmitRequest
from support.payments import get_current_time
from support.programs import wait_until
from support.raw_client import RawClient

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

    def create_batch_request(client, references, created_at, **fields):
        transfers = (Transfer(reference, client.party, "bank02", 1, "EUR") for reference in references)
        records = [encode_transfer(client.party, transfer, created_at) for transfer in transfers]
        batch = sign_batch(client.configuration.origin, client.party, client.key, records)
        return SubmitRequest(batch=batch, forward=True, **fields)

    for name in cluster.get_replica_names():
        client, reference, now = RawClient(cluster, name, "bank01"), str(uuid4()), get_current_time()
        query = {"member": "bank01", "reference": reference}
        lookup_index = client.start_call("GetStatus", reference=query).result().commit_index
        original = create_batch_request(client, [reference], now - timedelta(seconds=10))
        assert list(client.send_requests([original]))[-1].receipts
        request = create_batch_request(client, [reference, f"funding-{name}"], now, lookup_index=lookup_index)
        duplicate = create_batch_request(client, [reference], now + timedelta(milliseconds=1), request_id=1)
        request.further_requests.append(duplicate)
        responses = {item.request_id: item for item in client.send_requests([request]) if item.is_final}
        assert responses[1].receipts
        assert not responses[0].receipts and responses[0].is_lookup_stale
