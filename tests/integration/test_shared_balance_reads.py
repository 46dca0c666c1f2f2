"""Concurrent reads of one account share a confirmed read, and each keeps its own terms."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import MagicMock

import pytest

import lemark.balance
from lemark.call_pair import CallPair
from lemark.connections import Connections
from support.gateway import Gateway
from support.history import submit_history
from support.limited_link import LimitedLink
from support.payments import create_transfers
from support.recovery import back_up_replica, recover_ledger

READS_PER_SECOND = 30


def test_waiting_read_refuses_an_index_that_a_recovery_has_revoked(cluster, tmp_path):
    gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 100)
    client = cluster.connect_client("bank01")
    kept_index = submit_history(client, "kept", batch_count=1)[-1][1].index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept_index)
    submit_history(client, "lost", batch_count=5)
    transfer = {"reference": "last", "creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
    lost_index = gateway.send_request("POST", "/v1/transfers", transfer)[1]["index"]
    cluster.stop_all()
    with ThreadPoolExecutor() as executor:
        path = f"/v1/balances/EUR?min_commit_index={lost_index}"
        future = executor.submit(gateway.send_request, "GET", path)
        recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
        assert future.result()[0] == 400


@pytest.mark.parametrize("is_paired", [False, True])
def test_python_reads_a_balance_that_outruns_the_comparison(cluster, monkeypatch, is_paired):
    """After the first answer, and during a comparison, the account gains more transfers than are read.

    As in release 1.3.0, no replica reports an earlier state.
    """
    payer, numbers = cluster.connect_client("bank01"), itertools.count()
    client = cluster.connect_client("bank02", timeout=20)
    read_page, call_replica = lemark.balance.read_page, Connections.call_replica
    start_unary_call, tracker = Connections.start_unary_call, client._connections.tracker
    initial_transfers = create_transfers("initial", 32)
    pairs = []

    def read_short_page(connections, request, *arguments, **options):
        payer.submit_transfers(create_transfers(f"page{next(numbers)}-", 2))
        request.max_count = 1
        return read_page(connections, request, *arguments, **options)

    def pay_after_first_balance(connections, replica, method, *arguments):
        response = call_replica(connections, replica, method, *arguments)
        if method == "GetBalance":
            monkeypatch.setattr(Connections, "call_replica", call_replica)
            payer.submit_transfers(initial_transfers)
        return response

    def select_second_replica(excluded):
        """A new client has not polled yet, so it knows no healthy replica."""
        monkeypatch.delattr(tracker, "find_nearest_replica")
        return next(replica for replica in client.configuration.replicas if replica not in excluded)

    def pay_between_paired_calls(connections, replica, method, *arguments):
        """The first replica answers before the transfers, and the second gets its call after them."""
        call = start_unary_call(connections, replica, method, *arguments)
        if method != "GetBalance":
            return call
        monkeypatch.setattr(Connections, "start_unary_call", start_unary_call)
        responses = list(call)
        payer.submit_transfers(initial_transfers)
        monkeypatch.setattr(tracker, "find_nearest_replica", select_second_replica)
        return MagicMock(wraps=call, __iter__=lambda _: iter(responses))

    def create_pair(connections):
        pairs.append(pair := CallPair(connections, is_enabled=is_paired))
        return pair

    monkeypatch.setattr(lemark.balance, "CallPair", create_pair)
    monkeypatch.setattr(lemark.balance, "read_page", read_short_page)
    monkeypatch.setattr(lemark.balance, "_confirm_earlier_state", lambda *_: False)
    if is_paired:
        monkeypatch.setattr(Connections, "start_unary_call", pay_between_paired_calls)
    else:  # As when the client knows no second healthy replica.
        monkeypatch.setattr(Connections, "call_replica", pay_after_first_balance)
    assert client.get_balance("bank02", "EUR").sequence == 64
    assert [pair._second_call is not None for pair in pairs] == [is_paired]


@pytest.mark.parametrize("forged_minor", [0, 1])
def test_python_confirms_a_busy_balance_without_receipts(cluster, monkeypatch, forged_minor):
    """The account gains a transfer before each answer. The second answer is off by `forged_minor`."""
    payer, client = cluster.connect_client("bank01"), cluster.connect_client("bank02")
    call_replica, replicas = client._connections.call_replica, []

    def pay_before_answer(replica, method, *arguments):
        if method != "GetBalance":
            return call_replica(replica, method, *arguments)
        replicas.append(replica)
        payer.submit_transfers(create_transfers(f"answer{len(replicas)}-", 1))
        response = call_replica(replica, method, *arguments)
        if response.sequence == 2:
            response.balance_minor += forged_minor
        return response

    monkeypatch.setattr(client._connections, "call_replica", pay_before_answer)
    monkeypatch.setattr(lemark.balance, "CallPair", lambda connections: CallPair(connections, False))
    monkeypatch.setattr(lemark.balance, "read_page", read_page := MagicMock(wraps=lemark.balance.read_page))
    balance = client.get_balance("bank02", "EUR")
    assert balance.balance_minor == balance.sequence > 0
    assert forged_minor or not read_page.called


def test_reads_resume_after_an_outage_that_outlasts_their_timeout(cluster, tmp_path):
    with LimitedLink() as link, ThreadPoolExecutor(400) as executor:
        for name in cluster.get_replica_names():
            link.limit_output(cluster, name)
        cluster.wait_until_healthy()
        gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 3)
        link.delay_seconds = 0.04

        def read_balances(duration_seconds):
            futures = []
            for _ in range(duration_seconds * READS_PER_SECOND):
                futures.append(executor.submit(gateway.send_request, "GET", "/v1/balances/EUR"))
                time.sleep(1 / READS_PER_SECOND)
            return futures

        for name in ("r1", "r2"):
            cluster.pause_replica(name)
        read_balances(5)
        for name in ("r1", "r2"):
            cluster.resume_replica(name)
        futures = read_balances(10)
        read_balances(4)  # The last calls of a load get their whole timeout.
        assert any(future.result()[0] == 200 for future in futures[-READS_PER_SECOND:])
        cluster.stop_all()
