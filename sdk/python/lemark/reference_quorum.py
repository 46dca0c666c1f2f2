"""Has replicas check the references of one batch, so that no single replica decides that one is unused.

It asks two replicas, and one more whenever a call fails, is slow, or the answers disagree.
"""

import struct
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from queue import Empty, SimpleQueue
from typing import Any

import grpc

from .configuration import Replica
from .connections import Connections, RetrySchedule
from .errors import UnavailableError
from .transfer import CONDITIONAL_FORMAT_VERSION, compute_transfer_digest
from .v1.ledger_pb2 import CheckReferencesRequest, CheckReferencesResponse

# One replica may be compromised.
_REQUIRED_VOTE_COUNT = 2
_MIN_TIMEOUT_SECONDS = 0.08
_MAX_TIMEOUT_SECONDS = 2.0
# gRPC treats a very long timeout as expired.
_MAX_CALL_SECONDS = 600.0
# Until the first answer, the timeout allows for an upload of 1 Mbit/s.
_UPLOAD_SECONDS_PER_BYTE = 8e-6
_DENIAL_CODES = (grpc.StatusCode.PERMISSION_DENIED, grpc.StatusCode.UNAUTHENTICATED)
_pack_lookup_index = struct.Struct("<?Q").pack

# A reference, its transfer's encoded fields, and a commit index at which two replicas have found it unused.
ReferenceItem = tuple[str, bytes, int | None]


@dataclass(slots=True)
class ReferenceAnswer:
    # No entry with an earlier ledger time has used another reference. None below format version 3.
    check_time: int | None = None
    used_spellings: dict[int, str] = field(default_factory=dict)  # By offset. "" is the transfer's own.


def _encode_request(items: Sequence[ReferenceItem]) -> CheckReferencesRequest:
    parts = [len(items).to_bytes(4, "little")]
    for reference, fields, lookup_index in items:
        parts += (
            bytes((len(reference),)),
            reference.encode(),
            compute_transfer_digest(fields)[16:24],
            b"\0" if lookup_index is None else _pack_lookup_index(True, lookup_index),
        )
    return CheckReferencesRequest(transfers=b"".join(parts))


class ReferenceQuorum:
    def __init__(self, connections: Connections, items: Sequence[ReferenceItem], deadline: float) -> None:
        self._connections = connections
        self._request = _encode_request(items)
        self._item_count = len(items)
        self._deadline = deadline
        self._schedule = RetrySchedule(deadline, connections.is_closed)
        self._open_calls: dict[Replica, Any] = {}
        self._overdue_replicas: set[Replica] = set()
        self._finished_calls: SimpleQueue[Replica] = SimpleQueue()
        self._answers: dict[int, ReferenceAnswer] = {}  # By replica ID, whose record can change.
        self._denying_replicas: set[Replica] = set()
        self._start_time = time.monotonic()
        self._timeout = _MIN_TIMEOUT_SECONDS + _UPLOAD_SECONDS_PER_BYTE * self._request.ByteSize()

    def check_references(self) -> ReferenceAnswer:
        """Two replicas have confirmed each reference that the result does not list, or an earlier version."""
        try:
            for _ in self._schedule:
                self._connections.reload_history_file()
                if answer := self._run_round():
                    return answer
                self._connections.find_writable_replica(self._deadline)  # Reconnects, and learns of replicas.
            raise AssertionError("RetrySchedule ends only by raising")
        finally:
            for call in self._open_calls.values():
                call.cancel()

    def _list_voters(self) -> list[Replica]:
        return [replica for replica in self._connections.verifier.configuration.replicas if replica.is_voter]

    def _get_required_count(self) -> int:
        return min(_REQUIRED_VOTE_COUNT, len(self._list_voters()))

    def _run_round(self) -> ReferenceAnswer | None:
        """Calls each voter at most once."""
        # A replica that reported an earlier version may have activated version 3 since.
        self._answers = {
            number: answer for number, answer in self._answers.items() if answer.check_time is not None
        }
        voters = {voter for voter in self._list_voters() if voter.id not in self._answers}
        candidates = self._connections.tracker.sort_by_distance(voters.difference(self._open_calls))
        configuration_number = self._connections.verifier.configuration.number
        while not (answer := self._combine_answers(accepts_disagreement=False)):
            expected_count = max(self._get_required_count() - len(self._answers), 1)
            while candidates and len(self._open_calls) - len(self._overdue_replicas) < expected_count:
                self._start_call(candidates.pop(0))
            if self._finished_calls.empty() and len(self._open_calls) == len(self._overdue_replicas):
                return self._combine_answers(accepts_disagreement=True)
            if time.monotonic() >= self._deadline:
                return None
            self._wait_for_call(configuration_number)
        return answer

    def _start_call(self, replica: Replica) -> None:
        connections = self._connections
        method = connections.get_method(replica, "unary_unary", "CheckReferences", CheckReferencesResponse)
        timeout = min(self._deadline - time.monotonic(), _MAX_CALL_SECONDS)
        call = connections.start_call(method.future, self._request, timeout, connections.get_metadata())
        self._open_calls[replica] = call
        call.add_done_callback(lambda _: self._finished_calls.put(replica))

    def _wait_for_call(self, configuration_number: int) -> None:
        with suppress(Empty):
            timeout = min(self._timeout, max(self._deadline - time.monotonic(), 0))
            return self._finish_call(self._finished_calls.get(timeout=timeout), configuration_number)
        # One further call at a time, in case the link is only slow.
        replica = next(replica for replica in self._open_calls if replica not in self._overdue_replicas)
        self._overdue_replicas.add(replica)
        self._timeout = min(2 * self._timeout, max(self._timeout, _MAX_TIMEOUT_SECONDS))
        self._record_failure(replica, UnavailableError("no response"))

    def _record_failure(self, replica: Replica, error: Any) -> None:
        """Raises if the error is permanent."""
        self._connections.tracker.record_check_failure(replica)
        self._schedule.record_failure(replica, error)
        self._schedule.last_failure = (
            f"{len(self._answers)} of {self._get_required_count()} replicas have checked the references; "
            + self._schedule.last_failure
        )

    def _finish_call(self, replica: Replica, configuration_number: int) -> None:
        call = self._open_calls.pop(replica)
        self._overdue_replicas.discard(replica)
        if call.code() not in (grpc.StatusCode.OK, grpc.StatusCode.UNIMPLEMENTED):
            if call.code() in _DENIAL_CODES:
                self._denying_replicas.add(replica)
                if len(self._denying_replicas) >= self._get_required_count():
                    error = self._connections.review_error(call, configuration_number)
                    return self._record_failure(replica, error)
            return self._record_failure(replica, UnavailableError(call.details()))
        if not self._answers:
            self._timeout = max(_MIN_TIMEOUT_SECONDS, time.monotonic() - self._start_time)
        response = call.result() if call.code() == grpc.StatusCode.OK else CheckReferencesResponse()
        self._answers[replica.id] = ReferenceAnswer(
            response.check_time if response.format_version >= CONDITIONAL_FORMAT_VERSION else None,
            {used.offset: used.spelling for used in response.used_references},
        )

    def _combine_answers(self, accepts_disagreement: bool) -> ReferenceAnswer | None:
        """Returns None while another answer could change the result, unless `accepts_disagreement`."""
        required_count = self._get_required_count()
        votes = [
            (answer.check_time, answer.used_spellings)
            for answer in self._answers.values()
            if answer.check_time is not None
        ]
        if len(votes) < required_count:
            return ReferenceAnswer() if len(self._answers) - len(votes) >= required_count else None
        offsets = {offset for _, spellings in votes for offset in spellings if offset < self._item_count}
        # One offset stands for all that no replica lists.
        if len(offsets) < self._item_count:
            offsets.add(next(offset for offset in range(self._item_count) if offset not in offsets))
        max_spread = self._connections.verifier.configuration.duplicate_window_seconds * 1_000_000 // 2
        check_times, used_spellings = [], {}
        for offset in offsets:
            times = sorted((when for when, spellings in votes if offset not in spellings), reverse=True)
            if len(times) < required_count:
                is_decided = len(votes) - len(times) >= required_count
                used_spellings[offset] = max(spellings.get(offset, "") for _, spellings in votes)
            else:
                # One replica's early time would let the batch expire.
                is_decided = len(times) > required_count or times[0] - times[-1] <= max_spread
                check_times.append(times[required_count - 1])
            if not is_decided and not accepts_disagreement:
                return None
        return ReferenceAnswer(min(check_times, default=0), used_spellings)
