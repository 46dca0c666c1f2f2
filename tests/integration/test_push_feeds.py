"""Feeds that replicas push: the Follow call, and the clients that use it."""

import base64
import json
import os
from concurrent.futures import ThreadPoolExecutor
from itertools import count, islice

import grpc
import pytest

from support.gateway import Gateway
from support.governance import apply_change, generate_party_key
from support.payments import create_large_transfers, create_transfers
from support.programs import wait_until
from support.raw_client import RawClient
from support.recovery import back_up_replica, recover_ledger


def count_streams(cluster, name):
    return cluster.get_metric(name, "lemark_events_total", event="feed_stream_started")


def submit_with_payloads(client, transfers):
    """Returns the index and the payload of each transfer."""
    answers = client.submit_transfers(transfers)
    return [(answer.receipt.index, transfer.payload) for answer, transfer in zip(answers, transfers)]


def create_payments(prefix, transfer_count, **fields):
    return create_transfers(prefix, transfer_count, payload=os.urandom(100), **fields)


def parse_entry(entry):
    return entry["cursor"], base64.b64decode(entry["payload_base64"])


def read_watch_entries(process, entry_count):
    return [parse_entry(json.loads(line)) for line in islice(process.stdout, entry_count)]


@pytest.mark.sanitizer
def test_stream_has_the_members_new_entries_and_ends_when_its_key_is_replaced(cluster, tmp_path):
    payer = cluster.connect_client("bank01")
    earlier_index = payer.submit_transfers(create_transfers("earlier", 1))[0].receipt.index
    source, witness = (RawClient(cluster, name, "bank02") for name in ("r0", "r1"))
    for client in (source, witness):
        client.start_call("Watch", member="bank02").result()
    streams = [
        source.open_feed_stream(member="bank02", incoming_only=True, include_payloads=True),
        witness.open_feed_stream(member="bank02", incoming_only=True, indexes_only=True),
    ]
    assert all(next(stream).page.next_cursor >= earlier_index for stream in streams)
    payer.submit_transfers(create_payments("other", 2, creditor="bank03"))
    cluster.connect_client("bank02").submit_transfers(create_transfers("own", 1, "bank02", "bank01"))
    [(index, payload)] = submit_with_payloads(payer, create_payments("new", 1))
    page = next(response.page for response in streams[0] if response.page.receipts)
    assert [message.first_index for message in page.receipts] == [index] and page.payloads == [payload]
    response = next(response for response in streams[1] if response.indexes)
    assert response.indexes == [index] and not response.page.receipts

    apply_change(cluster, "--rotate-key", generate_party_key(tmp_path, "member", "bank02")[1])
    payer.submit_transfers(create_transfers("later", 1))
    for stream in streams:
        with pytest.raises(grpc.RpcError):
            for response in stream:
                assert not response.page.receipts and not response.indexes
        assert stream.code() == grpc.StatusCode.PERMISSION_DENIED


def test_streams_of_one_party_are_limited(cluster):
    client = RawClient(cluster, "r0", "bank02")
    streams = [client.open_feed_stream(member="bank02") for _ in range(16)]
    assert all(next(stream).HasField("page") for stream in streams)
    assert client.open_feed_stream(member="bank02").code() == grpc.StatusCode.RESOURCE_EXHAUSTED


def test_unread_stream_ends_and_delays_no_payment(cluster):
    client = RawClient(cluster, "r0", "bank02")
    stream = client.open_feed_stream(member="bank02", include_payloads=True)
    next(stream)
    payer, numbers = cluster.connect_client("bank01"), count()

    def submit_and_check():
        # Each commit fits in one response.
        payer.submit_transfers(create_large_transfers(f"large{next(numbers)}-", 30))
        return cluster.get_metric("r0", "lemark_request_errors_total", code="overloaded") > 0

    wait_until(submit_and_check, "r0 has ended the stream")
    with pytest.raises(grpc.RpcError, match="unread bytes"):
        list(stream)


def test_every_interface_has_each_payload_once_while_each_replica_fails(cluster, tmp_path):
    names = cluster.get_replica_names()
    payer, creditor = cluster.connect_client("bank01"), cluster.connect_client("bank02")
    processes = [
        cluster.start_command("watch", *options, "--json", "--payloads", "--timeout", 120)
        for options in (["--member", "bank02"], ["--all-members", "--as", "auditor"])
    ]
    gateway = Gateway(cluster, "bank02", tmp_path / "token")

    def follow_gateway(cursor=0):
        while True:
            path = f"/v1/incoming-payments?follow=true&payloads=true&cursor={cursor}"
            status, page = gateway.send_request("GET", path)
            assert status == 200, page
            yield from map(parse_entry, page["payments"])
            cursor = page["next_cursor"]

    receipts = creditor.watch_transfers(include_payloads=True)
    feeds = [follow_gateway(), ((receipt.index, receipt.feed_payload) for receipt in receipts)]
    numbers = count()

    def check_payments(transfers=None):
        transfers = transfers or create_payments(f"p{next(numbers)}-", 20)
        with ThreadPoolExecutor() as executor:
            futures = [executor.submit(list, islice(feed, len(transfers))) for feed in feeds]
            futures += [executor.submit(read_watch_entries, process, len(transfers)) for process in processes]
            expected_entries = submit_with_payloads(payer, transfers)
            assert [future.result() for future in futures] == [expected_entries] * 4

    def check_payments_and_streams():
        check_payments()
        return sum(count_streams(cluster, name) for name in names) >= 8

    wait_until(check_payments_and_streams, "each of the four feeds has two streams")
    check_payments()
    cluster.pause_replica(names[0])
    check_payments()
    cluster.resume_replica(names[0])
    for name in names:
        cluster.kill_replicas(name)
        check_payments()
        cluster.start_replica(name)
        cluster.wait_until_healthy()
        check_payments()
    # Neither one response of a stream nor one page holds these 6 MB.
    check_payments(create_large_transfers("large", 100))


def test_pushed_entry_that_a_disaster_recovery_has_revoked_is_not_delivered(cluster, tmp_path):
    payer, gateway = cluster.connect_client("bank01"), Gateway(cluster, "bank02", tmp_path / "token")
    python_feed = cluster.connect_client("bank02").watch_transfers()
    kept, numbers = [], count()

    def read_references(cursor):
        page = gateway.send_request("GET", f"/v1/incoming-payments?follow=true&cursor={cursor}")[1]
        return [payment["reference"] for payment in page.get("payments", [])]

    def submit_and_check_streams():
        kept.append(payer.submit_transfers(create_transfers(f"kept{next(numbers)}-", 1))[0].receipt)
        assert next(python_feed).index == kept[-1].index
        read_references(kept[-1].index - 1)
        return sum(count_streams(cluster, name) for name in cluster.get_replica_names()) >= 4

    wait_until(submit_and_check_streams, "both feeds have two streams")
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept[-1].index)
    payer.submit_transfers(create_transfers("lost", 1))
    wait_until(lambda: read_references(kept[-1].index) == ["lost0"], "the gateway has the entry")
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    cluster.connect_client("bank01").submit_transfers(create_transfers("new", 1))
    assert next(python_feed).transfer.reference == "new0"
    assert wait_until(lambda: read_references(kept[-1].index), "the gateway has a page") == ["new0"]


def test_bench_measures_every_payment_at_its_creditor(cluster):
    report = cluster.run_json("bench", "--feeds", "--rate", 200, "--duration", 1, "--accounts", 40)
    assert report["feeds"]["count"] == report["interbank_count"] > 0


def test_watch_of_all_members_names_the_missing_option(cluster):
    result = cluster.run_command("watch", "--all-members", check=False)
    assert result.returncode != 0 and "--all-members with --directory requires --as" in result.stderr
