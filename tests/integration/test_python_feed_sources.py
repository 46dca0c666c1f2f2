"""The Python feed with one slow or lying replica."""

from queue import Empty
from types import SimpleNamespace

import grpc
import pytest

from lemark import PayloadLostError, UnavailableError, feed_subscription
from lemark.cursor import CursorCodec
from lemark.v1 import ledger_pb2
from support.payments import create_transfers


class ScriptedStreams:
    """A stream pair with a simulated clock. Entry N reaches the witness at N / 10 seconds."""

    def __init__(self, monkeypatch, source_interval_seconds):
        self.now = 0.0
        monkeypatch.setattr(feed_subscription, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(feed_subscription, "verify_page", self.parse_page)
        monkeypatch.setattr(feed_subscription._Stream, "_queue_responses", lambda stream: None)
        connections = SimpleNamespace(verifier=SimpleNamespace(cursor_codec=CursorCodec()))
        self.pair = feed_subscription._StreamPair(connections, ledger_pb2.WatchRequest(), set())
        self.pair._responses = SimpleNamespace(get=self.receive_response)
        self.events = []
        for name, interval_seconds in (("source", source_interval_seconds), ("witness", 0.1)):
            stream = feed_subscription._Stream(SimpleNamespace(name=name), None, None)
            self.pair.streams.append(stream)
            self.events += [(index * interval_seconds, stream, index) for index in range(100)]
        self.events.sort(key=lambda event: event[0])

    @staticmethod
    def parse_page(connections, replica, feed, cursor_index, page, codec):
        return SimpleNamespace(receipts=[SimpleNamespace(index=page.next_cursor)])

    def receive_response(self, timeout):
        arrival_time, stream, index = self.events[0]
        if arrival_time > self.now + timeout:
            self.now += timeout
            raise Empty
        del self.events[0]
        self.now = max(self.now, arrival_time)
        return stream, ledger_pb2.FollowResponse(page={"next_cursor": index}, indexes=[index])

    def read_entries(self, entry_count, pause_seconds):
        for cursor in range(entry_count):
            assert [receipt.index for receipt in self.pair.read_page(cursor).receipts] == [cursor + 1]
            self.now += pause_seconds


def test_source_that_delivers_steadily_but_falls_behind_is_excluded(monkeypatch):
    streams = ScriptedStreams(monkeypatch, source_interval_seconds=0.2)
    with pytest.raises(UnavailableError, match="the stream of source is behind"):
        streams.read_entries(40, pause_seconds=0)
    assert streams.now < 1


def test_pauses_of_the_reader_exclude_no_replica(monkeypatch):
    ScriptedStreams(monkeypatch, source_interval_seconds=0.104).read_entries(40, pause_seconds=1)


class LostEntriesError(grpc.RpcError):
    def code(self):
        return grpc.StatusCode.UNAVAILABLE

    def details(self):
        return "entries 1 to 1 were lost in a disaster recovery"


def test_payload_is_lost_only_with_two_replicas_and_an_earlier_signed_range(cluster, monkeypatch):
    client = cluster.connect_client("bank01")
    receipt = client.submit_transfers(create_transfers("a", 1, payload=b"invoice"))[0].receipt
    connections = client._connections
    call_replica = connections.call_replica

    def read_payload(liar_count, lost_index):
        liars = set()

        def call_lying_replica(replica, method, *arguments):
            if method == "GetSignedTransfer" and (replica in liars or len(liars) < liar_count):
                liars.add(replica)
                raise LostEntriesError
            return call_replica(replica, method, *arguments)

        recovery = SimpleNamespace(lost_ranges=[range(lost_index, lost_index + 1)])
        monkeypatch.setattr(connections, "call_replica", call_lying_replica)
        monkeypatch.setattr(type(connections.verifier), "list_recoveries", lambda verifier: [recovery])
        return client.get_payload(receipt)

    assert read_payload(liar_count=1, lost_index=1) == b"invoice"
    assert read_payload(liar_count=2, lost_index=receipt.index + 1) == b"invoice"
    with pytest.raises(PayloadLostError):
        read_payload(liar_count=2, lost_index=1)
