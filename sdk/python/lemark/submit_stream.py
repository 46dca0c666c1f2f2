"""One Submit call that concurrent batches share, so that the replica orders them as they were sent."""

import threading
import time
from collections.abc import Callable, Iterator
from queue import Empty, SimpleQueue

import grpc

from .configuration import Replica
from .connections import AttemptTimeoutError, Connections
from .errors import UnavailableError
from .v1.ledger_pb2 import SubmitRequest, SubmitResponse


class Exchange:
    """One request of a stream, and its responses."""

    def __init__(self, cancel: Callable[[], object]) -> None:
        self.cancel = cancel
        self.responses: SimpleQueue[SubmitResponse | Exception] = SimpleQueue()

    def add_response(self, response: SubmitResponse | Exception) -> None:
        self.responses.put(response)

    def read_responses(self, get_deadline: Callable[[], float]) -> Iterator[SubmitResponse]:
        """Yields them through the final one. Cancels the stream at the deadline, which may move."""
        while True:
            try:
                response = self.responses.get(timeout=max(get_deadline() - time.monotonic(), 0))
            except Empty:
                if time.monotonic() < get_deadline():
                    continue
                self.cancel()
                raise AttemptTimeoutError("Deadline Exceeded") from None
            if isinstance(response, Exception):
                raise response
            yield response
            if response.is_final:
                return


class SubmitStream:
    """It takes no request after a refusal, after a quarter of `timeout`, or once all are answered."""

    def __init__(self, connections: Connections, replica: Replica, request: SubmitRequest, timeout: float):
        self.has_failed = False
        self._replica = replica
        self._requests: SimpleQueue[SubmitRequest | None] = SimpleQueue()
        self._exchanges: dict[int, Exchange] = {}
        self._request_count = 0
        self._lock = threading.Lock()
        self._join_deadline = time.monotonic() + timeout / 4
        submit = connections.get_method(replica, "stream_stream", "Submit", SubmitResponse)
        requests = iter(self._requests.get, None)
        self._call = connections.start_call(submit, requests, None, connections.get_metadata())
        self.first_exchange = self._add_request(request)
        threading.Thread(target=self._read_responses, name="lemark-stream", daemon=True).start()

    def try_send(self, replica: Replica, request: SubmitRequest) -> Exchange | None:
        with self._lock:
            is_open = replica == self._replica and self._exchanges and time.monotonic() < self._join_deadline
            return self._add_request(request) if is_open else None

    def _cancel_call(self) -> None:
        with self._lock:
            self.has_failed, self._join_deadline = True, 0
        self._call.cancel()

    def _add_request(self, request: SubmitRequest) -> Exchange:
        request.request_id = self._request_count = self._request_count + 1
        exchange = self._exchanges[request.request_id] = Exchange(self._cancel_call)
        self._requests.put(request)
        return exchange

    def _read_responses(self) -> None:
        failure: Exception = UnavailableError("the stream ended without a final response")
        try:
            for response in self._call:
                self._dispatch_response(response)
        except grpc.RpcError as error:
            failure = error
        with self._lock:
            self._requests.put(None)
            self.has_failed |= bool(self._exchanges)
            while self._exchanges:
                self._exchanges.popitem()[1].add_response(failure)

    def _dispatch_response(self, response: SubmitResponse) -> None:
        with self._lock:
            if (exchange := self._exchanges.get(response.request_id)) is None:
                return
            if response.HasField("error"):
                self._join_deadline = 0
            if response.is_final:
                del self._exchanges[response.request_id]
            if not self._exchanges:
                self._requests.put(None)
        exchange.add_response(response)
