"""Batches transfers, sends them to a nearby replica, and retries until each has a verified answer."""

import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass
from datetime import datetime
from typing import Any

import grpc
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .answers import Answer, Status, UnsentTransfer
from .batch_attempts import BatchAttempts
from .configuration import Replica
from .connections import Connections, RetrySchedule
from .encoding import DIGEST_SIZE, to_microseconds
from .errors import (
    InvalidArgumentError,
    LemarkError,
    PermissionDeniedError,
    UnavailableError,
    VerificationError,
)
from .leaf import BODY_OFFSET, LEAF_TAG, OUTCOME_OFFSET, EntryKind, Outcome
from .reader import read_status
from .receipt import Receipt
from .reference_quorum import ReferenceQuorum
from .references import create_other_content_error, has_same_content
from .resend_order import OpenBatch, ResendOrder
from .submit_stream import SubmitStream
from .transfer import (
    MAX_BATCH_BYTES,
    MAX_BATCH_TRANSFER_COUNT,
    BatchCondition,
    decode_transfer,
    normalize_reference,
    sign_batch,
)
from .v1 import ledger_pb2

# Called once per submission, with its `key`, on a thread of the submitter. One callback serves many
# submissions, because a closure for each would add to the garbage collector's work.
ResultCallback = Callable[[Any, Answer | Exception], object]

_MAX_IN_FLIGHT_BATCH_COUNT = 4
_MAX_QUEUE_BYTES = 16 << 20
_BATCH_OVERHEAD_BYTES = 256 + MAX_BATCH_TRANSFER_COUNT
# After this long without an answer, batches avoid the replica, and for that long.
_STALL_SECONDS = 3.0
_BYPASS_SECONDS = 10.0
_TRANSFER_LEAF_PREFIX = LEAF_TAG + bytes([EntryKind.TRANSFER])
_PREFIX_END = len(_TRANSFER_LEAF_PREFIX)
_FIELDS_END = OUTCOME_OFFSET - DIGEST_SIZE
# Reading a member of an enumeration is slow.
_COMMITTED = Status.COMMITTED
_DUPLICATE_OUTCOME = Outcome.DUPLICATE.value
_PERMANENT_ERRORS: dict[int, type[LemarkError]] = {
    ledger_pb2.SubmitError.INVALID_ARGUMENT: InvalidArgumentError,
    ledger_pb2.SubmitError.BAD_SIGNATURE: PermissionDeniedError,
    ledger_pb2.SubmitError.PERMISSION_DENIED: PermissionDeniedError,
}


@dataclass(slots=True)
class Submission:
    reference: str
    created_at: datetime
    record: bytes
    fields: bytes
    deliver_result: ResultCallback
    key: object
    # If either of these two finds a possible use of the reference, the result is an UnsentTransfer.
    reference_check: int
    lookup_index: int | None  # The commit index at which the reference was unused.
    expiry_error: LemarkError | None = None  # Replaces the result EXPIRED.
    deadline: float = 0.0
    is_answered: bool = False

    def set_result(self, result: Answer | Exception) -> None:
        if not self.is_answered:
            self.is_answered = True
            self.deliver_result(self.key, result)

    def return_transfer(self, attempts: BatchAttempts, spelling: str = "") -> None:
        transfer = decode_transfer(self.record)
        if normalize_reference(spelling) == transfer.reference:
            transfer.reference = spelling
        self.set_result(UnsentTransfer(Status.UNKNOWN, transfer=transfer, attempts=attempts))

    def requires_unused_reference(self) -> bool:
        return self.lookup_index is not None or self.reference_check == ledger_pb2.SubmitRequest.ANY_AGE

    def matches_receipt(self, receipt: Receipt) -> bool:
        leaf = receipt.leaf_bytes
        return leaf[BODY_OFFSET:_FIELDS_END] == self.fields and leaf[:_PREFIX_END] == _TRANSFER_LEAF_PREFIX

    def matches_in_any_spelling(self, receipt: Receipt) -> bool:
        transfer = decode_transfer(self.record)
        return receipt.transfer.created_at == self.created_at and has_same_content(transfer, receipt)


def _refuse_unchecked_submissions(batch: list[Submission], attempts: BatchAttempts) -> list[Submission]:
    """For format version 1, whose replicas may ignore reference_checks. Returns the other submissions."""
    for submission in batch:
        if submission.reference_check == ledger_pb2.SubmitRequest.ANY_AGE:
            submission.return_transfer(attempts)
    return [submission for submission in batch if not submission.is_answered]


def _report_used_references(
    batch: list[Submission], response: ledger_pb2.SubmitResponse, attempts: BatchAttempts
) -> None:
    for used in response.used_references:
        if used.offset < len(batch):
            batch[used.offset].return_transfer(attempts, used.spelling)
    if response.is_lookup_stale:
        for submission in batch:
            if submission.lookup_index is not None:
                submission.return_transfer(attempts)


class _SendTurn:
    """Keeps batches in order: each waits until the previous one is ordered, or has joined a stream."""

    def __init__(self, previous_end: threading.Event, open_batch: OpenBatch) -> None:
        self.previous_end = previous_end
        self.open_batch = open_batch
        self.end = threading.Event()

    def wait_for_turn(self) -> None:
        self.previous_end.wait()

    def end_turn(self) -> None:
        self.wait_for_turn()
        self.end.set()


class Submitter:
    """Each worker thread takes whatever is waiting, and sends it as one batch."""

    def __init__(self, connections: Connections, member: str, key: Ed25519PrivateKey, timeout: float) -> None:
        self._connections = connections
        self._member = member
        self._key = key
        self._timeout = timeout
        self._writable_replica: Replica | None = None
        self._bypassed_replica: Replica | None = None
        self._bypass_deadline = 0.0
        self._stream: SubmitStream | None = None
        self._queue: deque[Submission] = deque()
        self._queue_bytes = 0
        self._queue_lock = threading.Lock()
        self._queue_changed = threading.Condition(self._queue_lock)
        self._send_lock = threading.Lock()
        self._resend_order = ResendOrder()
        self._last_turn_end = threading.Event()
        self._last_turn_end.set()
        self._workers = [
            threading.Thread(target=self._run_worker, name="lemark-submitter", daemon=True)
            for _ in range(_MAX_IN_FLIGHT_BATCH_COUNT)
        ]
        for worker in self._workers:
            worker.start()

    def add_submissions(self, submissions: list[Submission]) -> None:
        """Blocks while the queue is full."""
        with self._queue_lock:
            while self._queue_bytes >= _MAX_QUEUE_BYTES:
                self._queue_changed.wait()
            if self._connections.is_closed.is_set():
                raise UnavailableError("the client is closed")
            if not self._queue:
                self._queue_changed.notify_all()
            deadline = time.monotonic() + self._timeout
            for submission in submissions:
                submission.deadline = deadline
                self._queue.append(submission)
                self._queue_bytes += len(submission.record)

    def join_workers(self) -> None:
        """Requires that the connections are closed. The remaining submissions fail."""
        with self._queue_lock:
            self._queue_changed.notify_all()
        for worker in self._workers:
            worker.join()

    def _take_batch(self) -> list[Submission]:
        """The batch is empty once the client is closed."""
        batch: list[Submission] = []
        record_bytes = 0
        with self._queue_lock:
            self._queue_changed.wait_for(lambda: self._queue or self._connections.is_closed.is_set())
            for _ in range(min(len(self._queue), MAX_BATCH_TRANSFER_COUNT)):
                if record_bytes + len(self._queue[0].record) > MAX_BATCH_BYTES - _BATCH_OVERHEAD_BYTES:
                    break
                record_bytes += len(self._queue[0].record)
                batch.append(self._queue.popleft())
            self._queue_bytes -= record_bytes
            self._queue_changed.notify_all()
        return batch

    def _run_worker(self) -> None:
        while True:
            with self._send_lock:
                turn = _SendTurn(self._last_turn_end, self._resend_order.add_batch())
                self._last_turn_end = turn.end
                # A full batch is signed while the previous one is in flight. A smaller one can still grow.
                if len(self._queue) < MAX_BATCH_TRANSFER_COUNT:
                    turn.wait_for_turn()
                batch = self._take_batch()
            try:
                if not batch:
                    return
                self._submit_batch(batch, batch[-1].deadline, turn)
            except Exception as error:  # A caller waits for each result, so no error may end the thread.
                for submission in batch:
                    submission.set_result(error)
            finally:
                self._resend_order.remove_batch(turn.open_batch)
                turn.end_turn()

    def _select_origin(self, excluded: Replica | None, deadline: float) -> tuple[Replica | None, bool]:
        """Also returns whether to set `forward`. At format version 1, only the leader is fast."""
        connections = self._connections
        if excluded is None and time.monotonic() < self._bypass_deadline:
            excluded = self._bypassed_replica
        origin = connections.tracker.find_nearest_replica() if connections.format_version > 1 else None
        if origin not in connections.verifier.configuration.replicas:
            origin = self._writable_replica or connections.find_writable_replica(deadline)
            self._writable_replica = origin
        if origin is not None and origin == excluded:
            return connections.select_replica((), excluded), True
        return origin, connections.format_version > 1

    def _submit_batch(self, batch: list[Submission], deadline: float, turn: _SendTurn) -> None:
        schedule = RetrySchedule(deadline, self._connections.is_closed)
        attempts = BatchAttempts()
        commitments: list[bytes] = []  # The signature commitment of each encoding.
        first_version = self._connections.format_version
        check_time: int | None = None
        checked_version: int | None = None  # The origin's format version at the latest check.
        first_encoding = b""
        # Before the first response, the format version is not known.
        if self._stream and first_version > 1:
            batch, check_time = self._check_references(batch, deadline, attempts)
            if not batch:
                return
            checked_version = first_version
            first_encoding = self._sign_batch(batch, first_version, commitments, check_time)
        transfer_count = len(batch)
        turn.wait_for_turn()
        start_time = time.monotonic()
        refusing_replica = None
        for timeout in schedule:
            attempts.mark_unanswered()
            self._connections.reload_history_file()
            target, should_forward = self._select_origin(refusing_replica, deadline)
            if target is None:
                schedule.last_failure = "no reachable replica is the leader, or follows one"
                start_time = time.monotonic()
                continue
            configuration_number = self._connections.verifier.configuration.number
            version = self._connections.format_version
            if version <= 1 and not (batch := _refuse_unchecked_submissions(batch, attempts)):
                return
            if checked_version != version:
                batch, check_time = self._check_references(batch, deadline, attempts)
                if not batch:
                    return
                checked_version, first_encoding = version, b""
            is_unchanged = first_encoding and len(batch) == transfer_count
            encoded = (
                first_encoding if is_unchanged else self._sign_batch(batch, version, commitments, check_time)
            )
            attempts.add_attempt(commitments[0 if is_unchanged else -1])
            timeout += self._connections.tracker.estimate_transfer_seconds(len(encoded))
            timeout = min(timeout, max(deadline - time.monotonic(), 0))
            try:
                # A later batch must not pass one whose check has expired.
                is_old_check = self._is_old_check(check_time)
                send_turn = _SendTurn(turn.previous_end, turn.open_batch) if is_old_check else turn
                response = self._send_batch(
                    target, batch, encoded, timeout, deadline, send_turn, should_forward
                )
                if response.is_lookup_stale:
                    # The origin also refuses a batch that it has sent, and that the leader can have ordered.
                    attempts.mark_unanswered()
                    checked_version = None
                self._deliver_answers(target, batch, response, deadline, attempts)
            except (grpc.RpcError, LemarkError) as error:
                self._record_failure(target)
                failure = self._connections.review_error(error, configuration_number)
                try:
                    schedule.record_failure(target, failure)
                except LemarkError:
                    if refusing_replica is not None:
                        raise
                    refusing_replica = target
            else:
                if error_type := _PERMANENT_ERRORS.get(response.error.code):
                    # One replica's word does not end a submission.
                    if refusing_replica is not None:
                        is_denial = response.error.code == ledger_pb2.SubmitError.PERMISSION_DENIED
                        if not is_denial or self._connections.confirm_denial(configuration_number):
                            raise error_type(response.error.message)
                        self._record_failure(target)
                    refusing_replica = target
                if response.error.code == ledger_pb2.SubmitError.NOT_LEADER:
                    self._record_failure(target)
                schedule.last_failure = f"{target.name}: {response.error.message}"
                self._connections.is_closed.wait(min(response.error.retry_delay_ms / 1000, timeout))
            if not (batch := [submission for submission in batch if not submission.is_answered]):
                return
            if time.monotonic() >= start_time + _STALL_SECONDS:
                start_time = time.monotonic()
                self._bypass_deadline = start_time + _BYPASS_SECONDS
                if self._connections.format_version > 1 or not should_forward:
                    self._bypassed_replica = target

    def _record_failure(self, replica: Replica) -> None:
        self._writable_replica = None
        if self._connections.format_version > 1:
            self._connections.tracker.record_failure(replica)

    def _check_references(
        self, batch: list[Submission], deadline: float, attempts: BatchAttempts
    ) -> tuple[list[Submission], int | None]:
        """Returns the submissions that may be signed, and the check_time of their condition.

        Any replica can execute a batch that it has seen, so this precedes the first attempt.
        """
        checked = [item for item in batch if item.requires_unused_reference()]
        if not checked:
            return batch, None
        items = [(item.reference, item.fields, item.lookup_index) for item in checked]
        answer = ReferenceQuorum(self._connections, items, deadline).check_references()
        for offset, spelling in sorted(answer.used_spellings.items()):
            checked[offset].return_transfer(attempts, spelling)
        return [item for item in batch if not item.is_answered], answer.check_time

    def _is_old_check(self, check_time: int | None) -> bool:
        """True if the ledger was idle for so long that the check may have expired."""
        window_seconds = self._connections.verifier.configuration.duplicate_window_seconds
        return check_time is not None and check_time / 1e6 + window_seconds / 2 < time.time()

    def _sign_batch(
        self, batch: list[Submission], format_version: int, commitments: list[bytes], check_time: int | None
    ) -> bytes:
        origin = self._connections.verifier.configuration.origin
        transfers = [(item.record, item.fields) for item in batch]
        condition = None
        if check_time is not None and any(flags := [item.requires_unused_reference() for item in batch]):
            condition = BatchCondition(check_time, flags)
        return sign_batch(origin, self._member, self._key, transfers, format_version, commitments, condition)

    def _send_batch(
        self,
        replica: Replica,
        batch: list[Submission],
        encoded: bytes,
        timeout: float,
        deadline: float,
        turn: _SendTurn,
        should_forward: bool,
    ) -> ledger_pb2.SubmitResponse:
        """Returns the final response. `timeout` does not run while the link carries the batch."""
        tracker = self._connections.tracker
        request = ledger_pb2.SubmitRequest(
            forward=should_forward,
            timeout_ms=int(1000 * timeout) + 1,
            lookup_index=min(
                (item.lookup_index for item in batch if item.lookup_index is not None), default=None
            ),
            reference_checks=[item.reference_check for item in batch],  # type: ignore[misc]
            batch=encoded,
        )
        stream, order = self._stream, self._resend_order
        can_join = stream and should_forward and order.can_join_stream(turn.open_batch, stream)
        if stream and can_join and (exchange := stream.try_send(replica, request)):
            order.record_attempt(turn.open_batch, stream)
            turn.end_turn()
        else:
            order.wait_for_predecessors(turn.open_batch)
            stream = self._stream = SubmitStream(self._connections, replica, request, timeout)
            order.record_attempt(turn.open_batch, stream)
            exchange = stream.first_exchange
        start_time = time.monotonic()

        def get_attempt_deadline() -> float:
            return min(max(start_time, tracker.get_link_activity_time(replica)) + timeout, deadline)

        # Without `forward`, no other replica would take the batch.
        tracking = tracker.track_call(replica, exchange, 0, len(encoded), is_upload=True)
        with tracking if should_forward else nullcontext():
            for response in exchange.read_responses(get_attempt_deadline):
                self._connections.format_version = response.format_version
                if response.error.code != ledger_pb2.SubmitError.NOT_LEADER:
                    order.record_response(turn.open_batch, is_refusal=response.HasField("error"))
                if not response.HasField("error"):
                    turn.end_turn()
        return response

    def _deliver_answers(
        self,
        source: Replica,
        batch: list[Submission],
        response: ledger_pb2.SubmitResponse,
        deadline: float,
        attempts: BatchAttempts,
    ) -> None:
        for run in response.receipts:
            for submission, receipt in zip(
                batch[run.first_offset :], self._connections.verify_range(source, run.receipts)
            ):
                is_duplicate = receipt.leaf_bytes[OUTCOME_OFFSET] == _DUPLICATE_OUTCOME
                if is_duplicate and submission.requires_unused_reference():
                    if not run.is_replay:
                        attempts.add_executed_entry(receipt.index)
                    submission.return_transfer(attempts)
                elif submission.matches_receipt(receipt):
                    is_replay = attempts.resolve_replay(receipt, run.is_replay)
                    submission.set_result(Answer(_COMMITTED, receipt, None, is_replay))
                elif receipt.transfer.reference == submission.reference:
                    # A transfer from before the duplicate window gets the original's receipt, not AM05.
                    self._confirm_expiry(source, submission, deadline, attempts)
                else:
                    raise VerificationError(
                        f"the receipt for {submission.reference!r} is that of another transfer"
                    )
        for offset in response.expired_offsets:
            if offset < len(batch):
                self._confirm_expiry(source, batch[offset], deadline, attempts)
        _report_used_references(batch, response, attempts)

    def _confirm_expiry(
        self, source: Replica, submission: Submission, deadline: float, attempts: BatchAttempts
    ) -> None:
        request = ledger_pb2.GetStatusRequest(
            reference=ledger_pb2.GetStatusRequest.Reference(
                member=self._member,
                reference=submission.reference,
                created_at=to_microseconds(submission.created_at),
            )
        )
        answer = read_status(self._connections, request, deadline, source)
        if answer.receipt is None:
            if answer.status == Status.EXPIRED:
                submission.set_result(submission.expiry_error or answer)
        elif submission.requires_unused_reference():
            submission.return_transfer(attempts)
        elif submission.matches_in_any_spelling(answer.receipt):
            answer.is_replay = attempts.resolve_replay(answer.receipt, True)
            submission.set_result(answer)
        else:
            submission.set_result(create_other_content_error(answer.receipt))
