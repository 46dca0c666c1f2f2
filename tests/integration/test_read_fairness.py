"""One party's reads, within its limits, do not displace those of another, and its polls displace no read."""

import time
from contextlib import contextmanager
from itertools import repeat

import grpc
import pytest

from lemark.v1.ledger_pb2 import ReadRequest
from support.history import SMALL_HISTORY, submit_history, wait_until_evicted
from support.programs import wait_until
from support.raw_client import RawClient
from support.s3_mock import start_s3_cluster

BALANCE_QUERY = {"balance": {"account": "bank01", "currency": "EUR"}}


@contextmanager
def flood_reads(cluster, query, stream_count):
    """Enters once r0 refuses the auditor's queries, of which each stream keeps 1,024 open."""
    client = RawClient(cluster, "r0", "auditor")
    with client.channel:
        request = ReadRequest(queries=[query] * 256)
        streams = [client.open_read_stream(repeat(request, 200)) for _ in range(stream_count)]
        wait_until(
            lambda: cluster.get_metric("r0", "lemark_request_errors_total", code="overloaded"),
            "the queue is full",
        )
        yield
        for stream in streams:
            stream.cancel()


def test_reads_of_an_index_that_never_commits_displace_no_other_read(start_cluster):
    cluster = start_cluster(replicas=1, settings={"read_timeout_ms": 60_000})
    client = RawClient(cluster, "r0", "bank01")
    account = {"account": "bank01", "currency": "EUR"}
    with flood_reads(cluster, {"balance": {**account, "min_commit_index": 10**12}}, 100):
        commit_index = client.start_call("GetBalance", **account).result().commit_index
        later_balance = client.start_call("GetBalance", **account, min_commit_index=commit_index + 1)
        assert client.submit_batches(client.sign_transfer("payment"))[0].receipts
        assert later_balance.code() == grpc.StatusCode.OK


def test_reads_of_old_receipts_displace_no_other_party(s3_mock, start_cluster, monkeypatch):
    cluster = start_s3_cluster(s3_mock, start_cluster, monkeypatch, replicas=1, settings=SMALL_HISTORY)
    receipt = submit_history(cluster.connect_client("bank01"), "old")[0][1]
    wait_until_evicted(cluster)
    transaction_id = {"term": receipt.leaf.transaction_id.term, "index": receipt.index}
    status_query = {"transaction_id": transaction_id, "include_receipt": True}
    client = RawClient(cluster, "r0", "bank01")
    s3_mock.read_delay_seconds = 0.02
    with flood_reads(cluster, {"status": status_query}, 20):
        for _ in range(3):
            calls = [client.start_call("GetStatus", **status_query) for _ in range(5)]
            calls += [client.start_call("GetSignedTransfer", index=receipt.index) for _ in range(5)]
            assert [call.code() for call in calls] == [grpc.StatusCode.OK] * 10
    s3_mock.read_delay_seconds = 0


def create_poll_query() -> dict:
    created_at = time.time_ns() // 1000
    return {"status": {"reference": {"member": "bank01", "reference": "open", "created_at": created_at}}}


def test_waiting_polls_delay_no_other_read_of_their_stream(start_cluster):
    # Each request of polls delays the next by 8.5 s.
    settings = {"max_party_calls_per_second": 10, "read_timeout_ms": 60_000}
    cluster = start_cluster(replicas=1, settings=settings)
    client = RawClient(cluster, "r0", "bank01")
    polls = [create_poll_query()] * 256
    requests = [ReadRequest(queries=polls, first_query_id=256 * index) for index in range(3)]
    requests.append(ReadRequest(queries=[create_poll_query(), BALANCE_QUERY], first_query_id=768))
    stream = client.open_read_stream(requests)
    answers = (answer for response in stream for answer in response.answers)
    late_answer = next(answer for answer in answers if answer.query_id >= 512)
    assert late_answer.query_id == 769
    assert late_answer.HasField("balance")
    stream.cancel()


def test_read_beyond_the_call_rate_is_refused_if_it_would_time_out(start_cluster):
    # The first request uses the call rate for 25 s.
    cluster = start_cluster(replicas=1, settings={"max_party_calls_per_second": 10})
    client = RawClient(cluster, "r0", "bank01")
    assert all(answer.HasField("balance") for answer in client.read_queries([BALANCE_QUERY] * 256))
    balance_answer, poll_answer = client.read_queries([BALANCE_QUERY, create_poll_query()])
    assert balance_answer.failure.code == grpc.StatusCode.RESOURCE_EXHAUSTED.value[0]
    assert poll_answer.HasField("status")
    with pytest.raises(grpc.RpcError, match="call rate"):
        client.channel.unary_unary("/lemark.v1.Ledger/GetBalance")(b"", timeout=10)
