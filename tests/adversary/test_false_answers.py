"""r1 is `lemark-adversary`, and forges the answers that no receipt proves."""

import json
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from uuid import uuid4

import pytest
from attack_support import Load, count_events, get_status, start_adversary

from lemark import Status, Transfer
from lemark import balance as balance_module
from lemark.connections import Connections
from lemark.reader import read_with_retries
from support.payments import get_current_time, wait_for_window_to_pass
from support.programs import TIMEOUT_SECONDS, wait_until
from support.raw_client import RawClient

# The command line selects its first replica at random, so it runs until r1 has forged this many answers.
MIN_FORGERY_COUNT = 12


@contextmanager
def forge_answers(cluster, attack):
    cluster.stop_replica("r1")
    cluster.expect_violation = True
    with start_adversary(cluster, "replica", "--replica", "r1", "--attack", attack):
        wait_until(lambda: get_status(cluster, "r1").is_healthy, "the adversary has joined")
        yield


def repeat_check(cluster, attack, check_answers):
    expected_count = count_events(cluster, ["r1"], f"attempted_{attack}") + MIN_FORGERY_COUNT

    def has_forged_enough():
        check_answers()
        return count_events(cluster, ["r1"], f"attempted_{attack}") >= expected_count

    wait_until(has_forged_enough, f"r1 has forged {MIN_FORGERY_COUNT} answers")


@pytest.fixture(autouse=True)
def prefer_bad_replica(monkeypatch):
    """The Python client asks r1 whenever it may."""
    select_replica = Connections.select_replica

    def select_bad_replica(connections, failed_replicas, excluded):
        replica = connections.verifier.configuration.replicas[1]
        is_allowed = replica != excluded and replica not in failed_replicas
        return replica if is_allowed else select_replica(connections, failed_replicas, excluded)

    monkeypatch.setattr(Connections, "select_replica", select_bad_replica)


def read_balance(cluster):
    return cluster.run_json("balance", "--account", "bank01", "--currency", "EUR")


@pytest.mark.parametrize("attack", ["inflate_balances", "invent_transfers", "refuse_reads"])
def test_one_replica_cannot_misstate_a_balance(cluster, attack):
    client = cluster.connect_client("bank01")
    client.submit_transfer(Transfer("paid", "bank01", "bank02", 100, "EUR"))

    def check_with_python():
        balance = client.get_balance("bank01", "EUR")
        assert (balance.balance_minor, balance.sequence) == (-100, 1)

    def check_with_command():
        assert read_balance(cluster)["balance"] == "-1.00"

    with forge_answers(cluster, attack):
        repeat_check(cluster, attack, check_with_python)
        repeat_check(cluster, attack, check_with_command)


def test_balance_of_a_busy_account_is_confirmed_by_receipts(cluster):
    """Each transfer of the load moves one minor unit."""
    client = cluster.connect_client("bank02")

    def check_with_python():
        balance = client.get_balance("bank02", "EUR")
        assert balance.balance_minor == balance.sequence

    def check_with_command():
        report = read_balance(cluster)
        assert int(report["balance"].replace(".", "")) == -report["sequence"]

    with forge_answers(cluster, "inflate_balances"), Load(cluster):
        repeat_check(cluster, "inflate_balances", check_with_python)
        repeat_check(cluster, "inflate_balances", check_with_command)


def test_concurrent_reads_of_one_account_share_a_confirmation(cluster, monkeypatch):
    """No call gets the result of the read that was running when it arrived."""
    client = cluster.connect_client("bank01")
    read_balance = balance_module._read_balance
    balances = []
    is_first_read_done, may_return = threading.Event(), threading.Event()

    def read_and_wait(*arguments):
        balances.append(balance := read_balance(*arguments))
        is_first_read_done.set()
        assert may_return.wait(TIMEOUT_SECONDS)
        return balance

    monkeypatch.setattr(balance_module, "_read_balance", read_and_wait)
    with ThreadPoolExecutor(9) as executor:
        first_call = executor.submit(client.get_balance, "bank01", "EUR")
        assert is_first_read_done.wait(TIMEOUT_SECONDS)
        client.submit_transfer(Transfer("paid", "bank01", "bank02", 1, "EUR"))
        calls = [executor.submit(client.get_balance, "bank01", "EUR") for _ in range(8)]
        try:
            wait_until(lambda: len(client._balance_reader._changed._waiters) == 8, "eight calls wait")
        finally:
            may_return.set()
    assert [call.result().balance_minor for call in (first_call, *calls)] == [0] + [-1] * 8
    assert len(balances) == 2


def test_slow_confirmation_is_not_cancelled_in_favor_of_the_replica_that_has_answered(cluster):
    """With r2 down, r1 is the only other replica, although it counts as failing."""
    connections = cluster.connect_client("bank01")._connections
    r0, r1, _ = connections.verifier.configuration.replicas
    cluster.stop_replica("r2")
    tracker = connections.tracker
    tracker.record_failure(r1, TIMEOUT_SECONDS)

    def is_call_cancelled(replica, timeout):
        with tracker.track_call(r1, call := Future()):
            wait_until(lambda: tracker.find_nearest_replica() == r0, "the polls have found r0")
            tracker._cancel_calls(0)
        return call.cancelled()

    deadline = time.monotonic() + TIMEOUT_SECONDS
    assert not read_with_retries(connections, deadline, is_call_cancelled, [r0])


@pytest.mark.parametrize("attack", ["deny_transfers", "claim_pending", "claim_commits"])
def test_one_replica_cannot_misstate_a_status(cluster, attack):
    client = cluster.connect_client("bank01")
    receipt = client.submit_transfer(Transfer("paid", "bank01", "bank02", 1, "EUR")).receipt

    def check_with_python():
        assert client.get_status("paid").receipt.index == receipt.index
        assert client.get_status("unpaid").status == Status.UNKNOWN

    def check_with_command():
        report = cluster.run_json("status", "--member", "bank01", "--reference", "paid")
        assert report["status"] == "committed"
        assert cluster.run_json("status", "--transaction-id", "99.999999")["status"] == "unknown"

    with forge_answers(cluster, attack):
        repeat_check(cluster, attack, check_with_python)
        repeat_check(cluster, attack, check_with_command)


def test_false_absence_does_not_pay_a_uuid_again(start_cluster):
    cluster = start_cluster("--duplicate-window", 10)
    client = cluster.connect_client("bank01")
    transfer = Transfer(str(uuid4()), "bank01", "bank02", 1, "EUR")
    receipt = client.submit_transfer(transfer).receipt

    def check_retry():
        answer = client.submit_transfer(replace(transfer, created_at=get_current_time()))
        assert answer.is_replay and answer.receipt.index == receipt.index

    wait_for_window_to_pass(cluster)
    with forge_answers(cluster, "deny_transfers"):
        repeat_check(cluster, "deny_transfers", check_retry)
    assert client.get_balance("bank01", "EUR").balance_minor == -1


def test_one_replica_cannot_omit_a_rejected_transfer_from_a_feed(cluster):
    client = cluster.connect_client("bank01")
    assert not client.submit_transfer(Transfer("rejected", "bank01", "bank01", 1, "EUR")).is_settled

    def check_with_python():
        page = client.read_transfers()
        assert [receipt.transfer.reference for receipt in page.receipts] == ["rejected"] and page.is_at_end

    def check_with_command():
        output = cluster.run_command("watch", "--member", "bank01", "--no-follow", "--json").stdout
        assert [json.loads(line)["reference"] for line in output.splitlines()] == ["rejected"]

    with forge_answers(cluster, "omit_feed_entries"):
        repeat_check(cluster, "omit_feed_entries", check_with_python)
        repeat_check(cluster, "omit_feed_entries", check_with_command)


def test_false_pending_id_of_a_submission_is_unknown(cluster):
    """No library returns this ID as an answer, and a status query for it is confirmed."""
    with forge_answers(cluster, "report_false_pending,claim_pending"):
        raw_client = RawClient(cluster, "r1", "bank01")
        with raw_client.channel:
            (run,) = next(raw_client.open_stream([raw_client.sign_transfer("pending")])).pending
        client = cluster.connect_client("bank01")
        answer = client.get_transaction_status(f"{run.first_id.term}.{run.first_id.index}")
        assert answer.status in (Status.UNKNOWN, Status.INVALID)
        assert client.get_status("pending").status == Status.UNKNOWN
