"""Batches transfers, sends them to a nearby replica, and retries until each has a verified answer.

A batch stays in the StreamOrder until a receipt proves that it has executed, or it has failed, or two
replicas report that execution has skipped it. So no single replica can make a later batch pass it. After
a failure, no transfer of the same TransferSequence is signed again.
"""

import random
import threading
import time
from copy import deepcopy

import grpc

from .batch_answers import BatchAnswers, Skips
from .configuration import Replica
from .connections import Connections, RetrySchedule
from .errors import InvalidArgumentError, LemarkError, PermissionDeniedError, UnavailableError
from .external_signer import SigningError
from .identity import UNCHECKED_CONDITION
from .keys import Signer
from .originals import OriginalResolver
from .reader import has_one_voter, read_is_expired, read_with_retries
from .stream_order import Stage, StreamOrder
from .submission import ResultThread
from .submission_queue import SubmissionQueue
from .submit_stream import Exchange, SubmitStream
from .transfer import FORMAT_VERSION_4, SALTED_FORMAT_VERSION, StreamCondition, sign_batch
from .transfer_batch import TransferBatch
from .v1 import ledger_pb2

_MAX_IN_FLIGHT_BATCH_COUNT = 4
_MAX_CLOCK_SKEW_SECONDS = 5
# After this long without an answer, batches avoid the replica, and for that long.
_STALL_SECONDS = 3.0
_BYPASS_SECONDS = 10.0
# Bounds the effect of one replica's retry_delay_ms.
_MAX_RETRY_DELAY_SECONDS = 1.0
_SUCCESSOR_PROBE_INTERVAL_SECONDS = 0.5
_MAX_MILLISECONDS = (1 << 32) - 1
_PERMANENT_ERRORS: dict[int, type[LemarkError]] = {
    ledger_pb2.SubmitError.INVALID_ARGUMENT: InvalidArgumentError,
    ledger_pb2.SubmitError.BAD_SIGNATURE: PermissionDeniedError,
    ledger_pb2.SubmitError.PERMISSION_DENIED: PermissionDeniedError,
}
_INACTIVE_VERSION_MESSAGE = (
    "the ledger has not activated format version 4, which a transfer with a UUID, with an identity or "
    "without created_at requires; finish the upgrade of all replicas"
)


class Submitter:
    """Each worker thread takes whatever is waiting, and sends it as one batch."""

    def __init__(self, connections: Connections, member: str, key: Signer, timeout: float) -> None:
        self._connections = connections
        self._member = member
        self._key = key
        self._writable_replica: Replica | None = None
        self._bypassed_replica: Replica | None = None
        self._bypass_deadline = 0.0
        self._progress_time = 0.0  # Of the latest batch that was answered in full.
        self._stream: SubmitStream | None = None
        self._queue = SubmissionQueue(timeout, connections.is_closed, self._create_timeout_error)
        self.add_submissions = self._queue.add_submissions
        self._send_lock = threading.Lock()
        self._order = StreamOrder()
        self._last_failure = ""  # A batch that times out unsent reports that of the batch before it.
        self._resolver = OriginalResolver(connections, member, self.add_submissions)
        self._answers = BatchAnswers(connections, member, self._order, self._queue, self._resolver)
        self._workers = [
            ResultThread(target=self._run_worker, name="lemark-submitter", daemon=True)
            for _ in range(_MAX_IN_FLIGHT_BATCH_COUNT)
        ]
        for worker in self._workers:
            worker.start()

    def join_workers(self) -> None:
        """Requires that the connections are closed. The remaining submissions fail."""
        self._queue.wake_workers()
        for worker in self._workers:
            worker.join()
        self._resolver.join_workers()

    def _create_timeout_error(self) -> UnavailableError:
        failure = self._last_failure or "no attempt has had an answer"
        return UnavailableError(f"the request timed out; last failure: {failure}")

    def _run_worker(self) -> None:
        while True:
            with self._send_lock:
                # A full batch is signed while the previous one is in flight. A smaller one can still grow.
                if not self._queue.has_full_batch():
                    self._order.wait_until_sent()
                if not (submissions := self._queue.take_batch()):
                    return
                batch = TransferBatch(
                    submissions, max(item.deadline for item in submissions), self._order.add_batch()
                )
            try:
                try:
                    self._submit_batch(batch)
                except PermissionDeniedError as denial:
                    raise self._answers.answer_denied_batch(batch, denial) from None
            except Exception as error:  # A caller waits for each result, so no error may end the thread.
                for submission in submissions:
                    submission.fail_sequence(error)
            finally:
                self._order.remove_batch(batch.open_batch)
                self._queue.release_batch(submissions)

    def _select_origin(self, excluded: Replica | None, deadline: float) -> Replica | None:
        connections = self._connections
        if excluded is None and time.monotonic() < self._bypass_deadline:
            excluded = self._bypassed_replica
        origin = connections.tracker.find_nearest_replica()
        if origin not in connections.verifier.configuration.replicas:
            origin = self._writable_replica or connections.find_writable_replica(deadline)
            self._writable_replica = origin
        if origin is not None and origin == excluded:
            return connections.select_replica((), excluded)
        return origin

    def _submit_batch(self, batch: TransferBatch) -> None:
        schedule = RetrySchedule(batch.deadline, self._connections.is_closed)
        schedule.last_failure = self._last_failure or schedule.last_failure
        start_time = time.monotonic()
        next_probe_time = start_time + _SUCCESSOR_PROBE_INTERVAL_SECONDS
        refusing_replica = None
        if not batch.remove_ended_submissions():
            return
        for timeout in schedule:
            if self._order.contains_batch(batch.open_batch) and self._has_expired(batch, timeout):
                self._order.remove_batch(batch.open_batch)  # It creates no entry, and may need an archive.
            self._connections.reload_history_file()
            target = self._select_origin(refusing_replica, batch.deadline)
            if target is None:
                schedule.last_failure = "no reachable replica is the leader, or follows one"
                self._last_failure = schedule.last_failure
                start_time = time.monotonic()
                continue
            configuration_number = self._connections.verifier.configuration.number
            try:
                refusal = self._run_attempt(target, batch, timeout)
            except SigningError:
                raise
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
                    batch.has_open_attempt |= bool(batch.attempts.commitments)
            else:
                batch.has_open_attempt |= refusal.code == ledger_pb2.SubmitError.UNAVAILABLE
                if error_type := _PERMANENT_ERRORS.get(refusal.code):
                    # One replica's word does not end a submission.
                    if refusing_replica is not None:
                        is_denial = refusal.code == ledger_pb2.SubmitError.PERMISSION_DENIED
                        if not is_denial or self._connections.confirm_denial(configuration_number):
                            raise error_type(refusal.message)
                        self._record_failure(target)
                    refusing_replica = target
                if refusal.code == ledger_pb2.SubmitError.NOT_LEADER:
                    self._record_failure(target)
                if refusal.code == ledger_pb2.SubmitError.UNAVAILABLE and time.monotonic() >= next_probe_time:
                    # It may be a retry that has advanced the stream, and lacks only an archived receipt. Then
                    # a successor of this attempt executes, and otherwise it is out of order.
                    self._order.set_stage(batch.open_batch, Stage.ORDERED)
                    next_probe_time = time.monotonic() + _SUCCESSOR_PROBE_INTERVAL_SECONDS
                if refusal.message:
                    schedule.last_failure = f"{target.name}: {refusal.message}"
                # The later batches wait for this one. The jitter keeps clients from resuming together.
                delay_seconds = min(refusal.retry_delay_ms / 1000, _MAX_RETRY_DELAY_SECONDS, timeout)
                self._connections.is_closed.wait(delay_seconds * random.uniform(1, 1.25))
            self._last_failure = schedule.last_failure if batch.remove_ended_submissions() else ""
            if not batch.submissions:
                return
            if time.monotonic() >= max(start_time, self._progress_time) + _STALL_SECONDS:
                start_time = time.monotonic()
                self._bypassed_replica, self._bypass_deadline = target, start_time + _BYPASS_SECONDS

    def _has_expired(self, batch: TransferBatch, timeout: float) -> bool:
        """Only the ledger can tell, since this host's clock and its duplicate window may be wrong."""
        connections = self._connections
        window_seconds = connections.verifier.configuration.duplicate_window_seconds
        created_at = max(item.created_at for item in batch.submissions)
        if created_at.timestamp() >= time.time() - window_seconds - _MAX_CLOCK_SKEW_SECONDS:
            return False
        try:
            return read_is_expired(connections, self._member, created_at, time.monotonic() + timeout)
        except LemarkError:
            return False

    def _record_failure(self, replica: Replica) -> None:
        self._writable_replica = None
        self._connections.tracker.record_failure(replica)

    def _run_attempt(self, origin: Replica, batch: TransferBatch, timeout: float) -> ledger_pb2.SubmitError:
        """Returns why transfers are unanswered. That is empty if they only need another position."""
        is_checked = any(item.condition != UNCHECKED_CONDITION for item in batch.submissions)
        min_version = FORMAT_VERSION_4 if is_checked else SALTED_FORMAT_VERSION
        version = self._connections.confirm_format_version(origin, min_version, timeout)
        if version == 0:
            raise UnavailableError("no second replica has confirmed the format version")
        if version < min_version:
            return ledger_pb2.SubmitError(message=_INACTIVE_VERSION_MESSAGE)
        position = self._order.assign_position(batch.open_batch)
        try:
            # The batch that this one has waited for may have failed.
            if not batch.remove_ended_submissions():
                return ledger_pb2.SubmitError()
            conditions = [item.condition for item in batch.submissions]
            request = ledger_pb2.SubmitRequest(forward=True, compact_receipts=True)
            request.batch = sign_batch(
                self._connections.verifier.configuration.origin,
                self._member,
                self._key,
                [(item.record, item.fields) for item in batch.submissions],
                version,
                batch.attempts.commitments,
                StreamCondition(conditions, position) if version >= FORMAT_VERSION_4 else None,
            )
            if version < FORMAT_VERSION_4:  # Execution takes another spelling for another reference.
                request.reference_checks.extend([request.SPELLINGS] * len(conditions))
            if (response := self._send_batch(origin, batch, request, timeout)) is None:
                return ledger_pb2.SubmitError()
            skips = self._answers.deliver_receipts(origin, batch, response)
            if skips and self._needs_confirmation(batch):
                other_skips = self._confirm_skips(origin, batch, request)
                skips = {offset: reason for offset, reason in skips.items() if offset in other_skips}
            self._answers.deliver_skips(origin, batch, skips)
            if self._connections.reports_lost_entries(response.error.message):
                self._answers.end_lost_submissions(batch)
            return response.error
        finally:
            if all(item.is_answered for item in batch.submissions):
                self._progress_time = time.monotonic()
                self._order.remove_batch(batch.open_batch)
            self._order.set_stage(batch.open_batch, Stage.WAITING)

    def _send_batch(
        self, replica: Replica, batch: TransferBatch, request: ledger_pb2.SubmitRequest, timeout: float
    ) -> ledger_pb2.SubmitResponse | None:
        """Returns the final response, or None without sending if the previous batch's attempt has failed."""
        order, open_batch = self._order, batch.open_batch
        if not order.wait_for_predecessor(open_batch, Stage.JOINED):
            return None
        timeout = self._set_times(request, timeout, batch)
        if self._stream and (exchange := self._stream.try_send(replica, request)):
            order.set_stage(open_batch, Stage.JOINED)
        elif order.wait_for_predecessor(open_batch, Stage.ORDERED):
            stream = self._stream = SubmitStream(self._connections, replica, request, timeout)
            exchange = stream.first_exchange
        else:
            return None
        return self._read_responses(replica, batch, exchange, len(request.batch), timeout)

    def _set_times(self, request: ledger_pb2.SubmitRequest, timeout: float, batch: TransferBatch) -> float:
        """Returns `timeout` with an allowance for the upload."""
        timeout += self._connections.tracker.estimate_transfer_seconds(len(request.batch))
        now = time.monotonic()
        timeout = min(timeout, max(batch.deadline - now, 0))
        request.age_ms = min(int(1000 * (now - batch.start_time)), _MAX_MILLISECONDS)
        # A refusal at the attempt's timeout would keep that from growing. Cancelling the stream abandons it.
        request.timeout_ms = min(int(1000 * max(batch.deadline - now, 0)) + 1, _MAX_MILLISECONDS)
        return timeout

    def _read_responses(
        self, replica: Replica, batch: TransferBatch, exchange: Exchange, byte_count: int, timeout: float
    ) -> ledger_pb2.SubmitResponse:
        """Returns the final one. `timeout` does not run while the link carries the batch."""
        tracker, start_time = self._connections.tracker, time.monotonic()

        def get_attempt_deadline() -> float:
            return min(max(start_time, tracker.get_link_activity_time(replica)) + timeout, batch.deadline)

        with tracker.track_call(replica, exchange, 0, byte_count, is_upload=True):
            for response in exchange.read_responses(get_attempt_deadline):
                self._connections.format_versions[replica] = max(response.format_version, 1)
                if not response.HasField("error"):
                    self._order.set_stage(batch.open_batch, Stage.ORDERED)
        return response

    def _needs_confirmation(self, batch: TransferBatch) -> bool:
        return self._order.contains_batch(batch.open_batch) and not has_one_voter(self._connections)

    def _confirm_skips(
        self, origin: Replica, batch: TransferBatch, request: ledger_pb2.SubmitRequest
    ) -> Skips:
        """Sends the attempt to another replica, which executes it if `origin` has only claimed a skip."""

        def send_copy(replica: Replica, timeout: float) -> Skips:
            copy = deepcopy(request)
            timeout = self._set_times(copy, timeout, batch)
            exchange = SubmitStream(self._connections, replica, copy, timeout).first_exchange
            response = self._read_responses(replica, batch, exchange, len(copy.batch), timeout)
            skips = self._answers.deliver_receipts(replica, batch, response)
            if not skips and response.HasField("error"):
                raise UnavailableError(response.error.message)
            return skips

        return read_with_retries(self._connections, batch.deadline, send_copy, [origin])
