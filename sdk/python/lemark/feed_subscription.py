"""The new entries of a feed, as two replicas push them."""

import threading
import time
from collections import deque
from queue import Empty, Full, Queue
from typing import Any

import grpc

from .configuration import Replica
from .connections import Connections
from .errors import LemarkError, UnavailableError
from .feed import TransferPage, verify_page
from .reader import has_one_voter
from .receipt import Receipt
from .v1 import ledger_pb2

_MAX_QUEUED_RESPONSE_COUNT = 64
_CONFIRMATION_SECONDS = 0.3
_PROGRESS_SECONDS = 1.5  # It covers two of a stream's heartbeats.
_REOPEN_SECONDS = 1.0
_STREAM_LIFETIME_AFTER_FAILURE_SECONDS = 60.0


class _Stream:
    """One Follow call. Its thread stops reading while `responses` is full, and queues None at the end."""

    def __init__(self, replica: Replica, call: Any, responses: "Queue[tuple[_Stream, Any]]") -> None:
        self.replica = replica
        self.end_index = -1  # The next_cursor of its latest response.
        self.indexes: deque[tuple[int, float]] = deque()  # Unconfirmed, with the pair's wait time then.
        self._call = call
        self._responses = responses
        self._is_cancelled = False
        threading.Thread(target=self._queue_responses, name="lemark-feed", daemon=True).start()

    def cancel_call(self) -> None:
        self._is_cancelled = True
        self._call.cancel()

    def _queue_responses(self) -> None:
        try:
            for response in self._call:
                self._queue_response(response)
        except grpc.RpcError:
            pass
        self._queue_response(None)

    def _queue_response(self, response: Any) -> None:
        while not self._is_cancelled:
            try:
                return self._responses.put((self, response), timeout=_REOPEN_SECONDS)
            except Full:
                pass


class _StreamPair:
    """The source sends receipts, and the witness their indexes. One of any two replicas is correct.

    So a page is complete from the later of their starts, and as far as both have listed the same entries.
    """

    def __init__(
        self, connections: Connections, feed: ledger_pb2.WatchRequest, excluded: set[Replica]
    ) -> None:
        self.codec = connections.verifier.cursor_codec
        self.open_time = time.monotonic()
        self.is_idle = False  # The latest read_page has waited without any commit.
        self.streams: list[_Stream] = []
        self.suspect: Replica | None = None  # The replica that the latest error is attributed to.
        self._connections = connections
        self._feed = feed
        self._responses: Queue[tuple[_Stream, Any]] = Queue(_MAX_QUEUED_RESPONSE_COUNT)
        self._receipts: deque[Receipt] = deque()  # Those of the source's indexes.
        self._start_index = 0
        # The total time blocked on the streams. It excludes the reader's pauses, which no replica causes.
        self._wait_seconds = 0.0
        self._excluded = excluded

    def open_streams(self) -> None:
        connections = self._connections
        for is_witness in (False,) if has_one_voter(connections) else (False, True):
            source = self.streams[0].replica if is_witness else None
            replica = self.suspect = connections.select_replica(self._excluded, source)
            if replica == source:
                raise UnavailableError("the feed has no second replica")
            method = connections.get_method(replica, "unary_stream", "Follow", ledger_pb2.FollowResponse)
            request = ledger_pb2.FollowRequest(feed=self._feed, indexes_only=is_witness)
            call = connections.start_call(method, request, None, connections.get_metadata())
            self.streams.append(_Stream(replica, call, self._responses))

    def read_page(self, cursor_index: int) -> TransferPage | None:
        """Returns None if the streams start after `cursor_index`. Raises a LemarkError if they fail."""
        self.is_idle = False
        while self._get_end_index() < 0:
            if not self._receive_response(0):
                if time.monotonic() > self.open_time + _PROGRESS_SECONDS:
                    raise self._create_timeout_error()
                return None
        if cursor_index < self._start_index:
            return None
        deadline = time.monotonic() + _PROGRESS_SECONDS
        while True:
            receipts = self._take_confirmed_receipts(cursor_index)
            end_index = self._get_end_index()
            if end_index > cursor_index:
                return TransferPage(receipts, self.codec.encode_index(end_index), False)
            for stream in self.streams:
                if stream.indexes:
                    unconfirmed_seconds = self._wait_seconds - stream.indexes[0][1]
                    deadline = min(deadline, time.monotonic() + _CONFIRMATION_SECONDS - unconfirmed_seconds)
            if time.monotonic() > deadline or not self._receive_response(deadline - time.monotonic()):
                if end_index < cursor_index or any(stream.indexes for stream in self.streams):
                    raise self._create_timeout_error()
                # Only a read barrier tells an idle ledger from isolated replicas.
                self.is_idle = True
                return None

    def _get_end_index(self) -> int:
        return min(stream.end_index for stream in self.streams)

    def _create_timeout_error(self) -> UnavailableError:
        self.suspect = min(self.streams, key=lambda stream: stream.end_index).replica
        return UnavailableError(f"the stream of {self.suspect.name} is behind")

    def _receive_response(self, timeout: float) -> bool:
        start_time = time.monotonic()
        try:
            stream, response = self._responses.get(timeout=max(timeout, 0))
        except Empty:
            return False
        self._wait_seconds += time.monotonic() - start_time
        self.suspect = stream.replica
        if response is None or response.page.next_cursor < stream.end_index:
            raise UnavailableError(f"the stream of {stream.replica.name} has ended or gone back")
        if stream.end_index < 0:
            self._start_index = max(self._start_index, response.page.next_cursor)
        elif stream is self.streams[0]:
            for message in response.page.receipts:
                message.certificate.CopyFrom(response.certificate)
            page = verify_page(
                self._connections, stream.replica, self._feed, stream.end_index, response.page, self.codec
            )
            self._receipts.extend(page.receipts)
            stream.indexes.extend((receipt.index, self._wait_seconds) for receipt in page.receipts)
        else:
            stream.indexes.extend((index, self._wait_seconds) for index in response.indexes)
        stream.end_index = response.page.next_cursor
        return True

    def _take_confirmed_receipts(self, cursor_index: int) -> list[Receipt]:
        """Drops the entries through `cursor_index`, since the streams can start at different indexes."""
        end_index = self._get_end_index()
        confirmed_indexes = []
        for stream in self.streams:
            indexes = []
            while stream.indexes and stream.indexes[0][0] <= end_index:
                indexes.append(stream.indexes.popleft()[0])
            confirmed_indexes.append([index for index in indexes if index > cursor_index])
        if confirmed_indexes[0] != confirmed_indexes[-1]:
            raise UnavailableError(f"two replicas have pushed different entries after index {cursor_index}")
        receipts = []
        while self._receipts and self._receipts[0].index <= end_index:
            receipts.append(self._receipts.popleft())
        return [receipt for receipt in receipts if receipt.index > cursor_index]


class FeedSubscription:
    """Serves one reader whose cursor only advances. It only makes pages sooner and cheaper.

    Watch calls handle backlogs, failover, refusals, disaster recoveries and the replicas of release 1.2.0.
    """

    def __init__(self, connections: Connections, feed: ledger_pb2.WatchRequest) -> None:
        self._connections = connections
        self._feed = feed
        self._pair: _StreamPair | None = None
        self._excluded: set[Replica] = set()
        self._next_open_time = 0.0

    @property
    def is_idle(self) -> bool:
        """If so, the Watch call must not wait, since the streams would have the next entry sooner."""
        return self._pair is not None and self._pair.is_idle

    def read_page(self, cursor: int) -> TransferPage | None:
        """Returns None if the caller must read this page with Watch."""
        self._connections.reload_history_file()
        verifier = self._connections.verifier
        if self._pair and self._pair.codec != verifier.cursor_codec:
            self.close_streams()
        # The nearest replicas may have recovered.
        if self._pair and self._excluded:
            if time.monotonic() > self._pair.open_time + _STREAM_LIFETIME_AFTER_FAILURE_SECONDS:
                self._excluded.clear()
                self.close_streams()
        if not self._pair and time.monotonic() < self._next_open_time:
            return None
        pair = self._pair or _StreamPair(self._connections, self._feed, self._excluded)
        try:
            if not self._pair:
                self._pair = pair
                pair.open_streams()
            return pair.read_page(pair.codec.decode_cursor(cursor))
        except LemarkError:
            if len(self._excluded) + 2 >= len(verifier.configuration.replicas):
                self._excluded.clear()
            if pair.suspect:
                self._excluded.add(pair.suspect)
            self._next_open_time = time.monotonic() + _REOPEN_SECONDS
            self.close_streams()
            return None

    def close_streams(self) -> None:
        for stream in self._pair.streams if self._pair else ():
            stream.cancel_call()
        self._pair = None
