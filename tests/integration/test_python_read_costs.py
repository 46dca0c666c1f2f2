"""The Python client overlaps a read with its confirmation, and polls less on a ledger of many members."""

import time
from unittest.mock import Mock

import pytest

import lemark
from lemark import Status
from lemark.poll_share import PollShare
from lemark.replica_tracker import ReplicaTracker
from support.payments import create_transfers
from support.programs import wait_until


def test_confirming_call_starts_before_the_first_answer_and_must_agree(cluster, monkeypatch):
    client = cluster.connect_client("bank01")
    (transfer,) = create_transfers("paid", 1)
    client.submit_transfer(transfer)
    connections, events = client._connections, []
    start_call, wait_for_response = connections.start_unary_call, connections.wait_for_response

    def record_start(replica, *arguments):
        events.append(("start", replica))
        return start_call(replica, *arguments)

    def falsify_first_response(replica, *arguments):
        events.append(("wait", replica))
        response = wait_for_response(replica, *arguments)
        if replica == events[0][1] and hasattr(response, "balance_minor"):
            response.balance_minor += 1000
        return response

    monkeypatch.setattr(connections, "start_unary_call", record_start)
    monkeypatch.setattr(connections, "wait_for_response", falsify_first_response)

    def is_paired(read_answer, expected_answer):
        """Until the polls have shown two healthy replicas, the calls run in sequence."""
        events.clear()
        assert read_answer() == expected_answer
        first, second = events[0][1], events[1][1]
        return events[:4] == [("start", first), ("start", second), ("wait", first), ("wait", second)]

    for read_answer, expected_answer in (
        (lambda: client.get_balance("bank01", "EUR").balance_minor, -1),
        (lambda: client.get_status("unused").status, Status.UNKNOWN),
    ):
        wait_until(lambda: is_paired(read_answer, expected_answer), "a read is paired")
    events.clear()
    assert client.get_status(transfer.reference, transfer.created_at).is_settled
    assert [kind for kind, _ in events[:2]] == ["start", "wait"]


def test_confirming_page_is_not_parsed_again(cluster, monkeypatch):
    client = cluster.connect_client("bank01")
    client.submit_transfers(create_transfers("paid", 10))
    monkeypatch.setattr(lemark.receipt, "parse_leaf", parse_leaf := Mock(wraps=lemark.receipt.parse_leaf))
    assert len(client.read_transfers().receipts) == parse_leaf.call_count == 10


@pytest.mark.parametrize(
    "member_count, idle_seconds, urgent_seconds", [(50, 0.5, 0.025), (500, 5, 0.25), (4000, 40, 1)]
)
def test_poll_intervals_grow_with_the_members(member_count, idle_seconds, urgent_seconds):
    tracker = ReplicaTracker(lambda _: iter(()), lambda: member_count)
    tracker._poll_count = 100
    assert tracker._compute_poll_interval(False, time.monotonic()) == pytest.approx(idle_seconds)
    assert tracker._compute_poll_interval(True, time.monotonic()) == pytest.approx(urgent_seconds)


def test_answers_raise_the_poll_share_until_they_decay():
    share = PollShare(lambda: 2000)
    now = time.monotonic()
    assert share.scale_interval(1, now) == pytest.approx(40)
    for _ in range(10_000):
        share.record_answer()
    assert share.scale_interval(1, now) == 1
    assert share.scale_interval(1, now + 300) == pytest.approx(40)
