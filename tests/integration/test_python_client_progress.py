"""The Python client pays over a far or slow link, and no misuse makes it hang or raise a foreign error."""

import math
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import timedelta
from itertools import count
from unittest.mock import Mock

import pytest

from lemark import InvalidArgumentError, Transfer, UnavailableError, originals
from support.client_proxy import start_client_proxies
from support.payments import create_transfers, get_current_time
from support.programs import SOURCE_DIRECTORY, TIMEOUT_SECONDS

FORK_SCRIPT = """
import datetime, os, signal, sys
import lemark

client = lemark.Client.from_directory(sys.argv[1], "bank01")
transfer = lemark.Transfer("forked", "bank01", "bank02", 1, "EUR", datetime.datetime.now().astimezone())
if os.fork() == 0:
    signal.alarm(20)
    for submit in (client.submit_transfer, client.submit_transfer_async):
        try:
            submit(transfer)
        except lemark.LemarkError as error:
            print(error, flush=True)
    os._exit(0)
os.wait()
"""


def test_client_pays_at_a_round_trip_of_300_ms(cluster):
    with ExitStack() as stack:
        for proxy in start_client_proxies(stack, cluster).values():
            proxy.delay_seconds = 0.15
        client = cluster.connect_client("bank01", timeout=60)
        assert client.submit_transfers(create_transfers("far", 1))[0].is_settled


def test_large_list_settles_over_a_slow_link(cluster, monkeypatch):
    with ExitStack() as stack:
        proxies = start_client_proxies(stack, cluster)
        cluster.wait_until_healthy()
        client = cluster.connect_client("bank01")
        client.submit_transfers(create_transfers("small", 1))
        for proxy in proxies.values():
            proxy.bytes_per_second, proxy.link = 500_000, proxies["r0"].link
        send_batch = Mock(wraps=client._submitter._send_batch)
        monkeypatch.setattr(client._submitter, "_send_batch", send_batch)
        answers = client.submit_transfers(create_transfers("large", 1000, payload=os.urandom(1000)))
        assert all(answer.is_settled for answer in answers)
        # Five cancelled uploads bring the estimate of the link's rate to its minimum.
        assert send_batch.call_count <= 20


@pytest.mark.parametrize("reference", ["postdated", " postdated "])
def test_postdated_transfer_delays_no_other(shared_cluster, reference):
    client, now = shared_cluster.connect_client("bank01"), get_current_time()
    postdated = client.submit_transfer_async(
        Transfer(reference, "bank01", "bank02", 1, "EUR", now + timedelta(hours=1))
    )
    # The postdated transfer leaves in a batch of its own during these round trips.
    for _ in range(20):
        client.get_balance("bank01", "EUR")
    present = client.submit_transfer_async(Transfer(f"now {reference}.", "bank01", "bank02", 1, "EUR", now))
    assert present.result(TIMEOUT_SECONDS / 4).is_settled and not postdated.done()
    client.close()
    assert isinstance(postdated.exception(TIMEOUT_SECONDS), UnavailableError)


@pytest.mark.parametrize("timeout", [math.inf, 1e15, 1e12])
def test_client_with_an_unlimited_timeout_pays(shared_cluster, timeout):
    client = shared_cluster.connect_client("bank01", timeout=timeout)
    assert client.submit_transfer(Transfer(f"timeout {timeout}", "bank01", "bank02", 1, "EUR")).is_settled
    answers = client.submit_transfers(create_transfers(f"list {timeout}-", 2))
    assert [answer.is_settled for answer in answers] == [True, True]


def test_submission_after_fork_raises(shared_cluster):
    result = subprocess.run(
        [sys.executable, "-c", FORK_SCRIPT, shared_cluster.directory],
        env=os.environ | {"PYTHONPATH": str(SOURCE_DIRECTORY / "sdk/python")},
        stdout=subprocess.PIPE,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.stdout.count("Create a Client in each process") == 2


@pytest.mark.parametrize("method_name", ["GetBalance", "GetReplicaStatus", "Submit"])
def test_call_on_a_channel_that_was_just_closed_is_unavailable(shared_cluster, monkeypatch, method_name):
    client = shared_cluster.connect_client("bank01")
    get_method = client._connections.get_method

    def get_method_and_close(*arguments):
        method = get_method(*arguments)
        if method_name in arguments:
            client._connections.close_channels()
        return method

    monkeypatch.setattr(client._connections, "get_method", get_method_and_close)
    with pytest.raises(UnavailableError, match="closed"):
        if method_name == "GetBalance":
            client.get_balance("bank01", "EUR")
        else:
            client.submit_transfers(create_transfers("closed", 1))


@pytest.mark.parametrize("cursor", [-1, 1 << 64])
def test_cursor_out_of_range_is_an_invalid_argument(shared_cluster, cursor):
    with pytest.raises(InvalidArgumentError):
        shared_cluster.connect_client("bank01").read_transfers(cursor)


def test_feed_from_now_starts_at_the_call(shared_cluster):
    payer = shared_cluster.connect_client("bank01")
    feed = shared_cluster.connect_client("bank03").watch_transfers(None)
    payer.submit_transfers(create_transfers("before next", 1, creditor="bank03"))
    with ThreadPoolExecutor(1) as executor:
        first_receipt = executor.submit(next, feed)
        # Later payments end the wait of a feed that has skipped the first.
        for index in count():
            payer.submit_transfers(create_transfers(f"after next {index}-", 1, creditor="bank03"))
            if first_receipt.done():
                break
    assert first_receipt.result().transfer.reference == "before next0"


def test_repeated_list_is_answered_although_its_lookups_outlast_the_timeout(shared_cluster, monkeypatch):
    client = shared_cluster.connect_client("bank01")
    transfers = [Transfer(f"repeated {index}", "bank01", "bank02", 1, "EUR") for index in range(3000)]
    client.submit_transfers(transfers)
    read_references = originals.read_references

    def read_slowly(*arguments):
        time.sleep(0.6)  # For each of 12 groups.
        return read_references(*arguments)

    monkeypatch.setattr(originals, "read_references", read_slowly)
    answers = shared_cluster.connect_client("bank01", timeout=5).submit_transfers(transfers)
    assert all(answer.is_replay for answer in answers)


def test_submission_and_lookup_share_one_timeout(shared_cluster, monkeypatch):
    """The submission takes 3 s, and no lookup gets an answer."""
    client = shared_cluster.connect_client("bank01", timeout=6)
    transfer = Transfer("one timeout", "bank01", "bank02", 1, "EUR")
    client.submit_transfer(transfer)
    send_batch = client._submitter._send_batch

    def send_slowly(*arguments):
        time.sleep(3)
        return send_batch(*arguments)

    monkeypatch.setattr(client._submitter, "_send_batch", send_slowly)
    monkeypatch.setattr("lemark.reader._query_replica", Mock(side_effect=UnavailableError("no answer")))
    start_time = time.monotonic()
    with pytest.raises(UnavailableError, match="no answer"):
        client.submit_transfer(transfer)
    assert time.monotonic() - start_time < 8
