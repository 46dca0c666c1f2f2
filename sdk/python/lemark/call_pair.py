"""Overlaps the read barriers of an answer and of its confirmation."""

import time
from typing import Any, TypeVar

from .configuration import Replica
from .connections import Connections

Response = TypeVar("Response")


class CallPair:
    """Sends the first request of one read to a second replica too, and keeps that call for the next attempt.

    Both calls start during the read, so either answer is linearizable. The requests of all attempts must be
    equal, except for min_commit_index.
    """

    def __init__(self, connections: Connections, is_enabled: bool = True) -> None:
        self.second_replica: Replica | None = None  # Its call has started, and has not been used.
        self._connections = connections
        self._is_first_attempt = is_enabled
        self._second_call: Any = None
        self._start_time = 0.0
        self._min_commit_index = 0

    def __enter__(self) -> "CallPair":
        return self

    def __exit__(self, *exception_details: object) -> None:
        if self.second_replica is not None:
            self._second_call.cancel()

    def call_replica(
        self, replica: Replica, method: str, request: Any, response_type: type[Response], timeout: float
    ) -> Response:
        """Sets request.min_commit_index to that of the call whose response it returns."""
        connections = self._connections
        if replica == self.second_replica:
            self.second_replica, request.min_commit_index = None, self._min_commit_index
            response: Response = connections.wait_for_response(replica, self._second_call, self._start_time)
            return response
        request.min_commit_index = connections.commit_index
        if not self._is_first_attempt:
            return connections.call_replica(replica, method, request, response_type, timeout)
        self._is_first_attempt = False
        self._start_time, self._min_commit_index = time.monotonic(), request.min_commit_index
        call = connections.start_unary_call(replica, method, request, response_type, timeout)
        second = connections.tracker.find_nearest_replica((replica,))
        if second is not None and second in connections.verifier.configuration.replicas:
            self._second_call = connections.start_unary_call(second, method, request, response_type, timeout)
            self.second_replica = second
        response = connections.wait_for_response(replica, call, self._start_time)
        return response
