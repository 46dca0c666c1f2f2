"""Authenticated channels to the replicas, with retries and verification of the receipts they return."""

import itertools
import os
import random
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from typing import Any, TypeVar

import grpc
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .certificate import Certificate, Checkpoint
from .configuration import Replica
from .encoding import DIGEST_SIZE
from .errors import (
    InvalidArgumentError,
    LemarkError,
    LostEntriesError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
    VerificationError,
)
from .external_signer import renew_session_certificates
from .fork_detector import ForkDetector, verify_certificate_message
from .keys import Signer, TlsIdentity, create_tls_identity, create_trust_anchor
from .merkle import RangeTree, hash_leaves
from .receipt import Receipt
from .replica_tracker import PollResult, ReplicaTracker
from .transfer import FORMAT_VERSION_4, SALTED_FORMAT_VERSION
from .v1 import ledger_pb2
from .verifier import Verifier

Response = TypeVar("Response")

# gRPC's default resolver also asks DNS about a name that /etc/hosts defines, which takes seconds where no
# DNS server answers. gRPC reads this variable when the process creates its first channel.
os.environ.setdefault("GRPC_DNS_RESOLVER", "native")

_CHANNEL_OPTIONS = (
    ("grpc.ssl_target_name_override", "server.lemark.invalid"),
    ("grpc.max_receive_message_length", 12 << 20),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # These close a half-open connection. Between calls, gRPC reads the answer to a ping only every 5 s.
    ("grpc.keepalive_time_ms", 1000),
    ("grpc.keepalive_timeout_ms", 6000),
    ("grpc.http2.ping_timeout_ms", 6000),  # Current versions of grpcio use it instead, and default to 60 s.
    ("grpc.http2.max_pings_without_data", 0),
)
_PERMANENT_ERRORS = {
    grpc.StatusCode.INVALID_ARGUMENT: InvalidArgumentError,
    grpc.StatusCode.NOT_FOUND: NotFoundError,
    grpc.StatusCode.PERMISSION_DENIED: PermissionDeniedError,
    grpc.StatusCode.UNAUTHENTICATED: PermissionDeniedError,
}
_LOST_ENTRIES_SUFFIX = " were lost in a disaster recovery"
_INITIAL_ATTEMPT_SECONDS = 1.0
_MIN_STATUS_TIMEOUT_SECONDS = 0.25
_MAX_STATUS_TIMEOUT_SECONDS = 2.0
_MIN_BACKOFF_SECONDS = 0.002
_MAX_BACKOFF_SECONDS = 0.1
_MAX_CACHED_CERTIFICATE_COUNT = 256
# A poll that expires unsent can fail the whole connection, so one that waits behind an upload gets this long.
_QUEUED_POLL_TIMEOUT_SECONDS = 600.0
# A poll waits behind an upload if it takes this much longer than one on the secondary channel.
_MIN_QUEUEING_SECONDS = 0.04
_HANDSHAKE_TIMEOUT_FACTOR = 3


def _is_denial(call: Any) -> bool:
    return _PERMANENT_ERRORS.get(call.code()) is PermissionDeniedError


class AttemptTimeoutError(UnavailableError):
    """Internal: one attempt has had no answer in time."""


class RetrySchedule:
    """Iterating yields the timeout of each attempt, and raises UnavailableError at `deadline`."""

    def __init__(self, deadline: float, is_closed: threading.Event) -> None:
        self._deadline = deadline
        self._is_closed = is_closed
        self._attempt_seconds = _INITIAL_ATTEMPT_SECONDS
        self.last_failure = "no attempt was made"

    def __iter__(self) -> Iterator[float]:
        backoff_seconds = _MIN_BACKOFF_SECONDS
        while (remaining_seconds := self._deadline - time.monotonic()) > 0:
            if self._is_closed.is_set():
                raise UnavailableError("the client is closed")
            yield min(self._attempt_seconds, remaining_seconds)
            self._is_closed.wait(backoff_seconds)
            backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)
        raise UnavailableError(f"the request timed out; last failure: {self.last_failure}")

    def record_failure(self, replica: Replica, error: Any) -> None:
        """Takes a grpc.RpcError or a LemarkError. Raises if a retry would fail in the same way."""
        if isinstance(error, LostEntriesError):
            raise error
        if isinstance(error, AttemptTimeoutError):
            self._attempt_seconds *= 2
        if isinstance(error, LemarkError):
            self.last_failure = f"{replica.name}: {error}"
            return
        if error_type := _PERMANENT_ERRORS.get(error.code()):
            raise error_type(error.details()) from None
        if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
            self._attempt_seconds *= 2
        self.last_failure = f"{replica.name}: {error.details()}"


class Connections:
    """Thread-safe."""

    def __init__(self, verifier: Verifier, key: Signer, history_path: Path | None = None) -> None:
        self.verifier = verifier
        self.format_versions: dict[Replica, int] = {}  # As each last reported it. 0 after a failed poll.
        self.is_closed = threading.Event()
        # The highest index that a verified certificate covers. Every read is at least this fresh.
        self.commit_index = 0
        self.fork_detector = ForkDetector()
        self.tracker = ReplicaTracker(self._poll_statuses, lambda: len(self.verifier.configuration.members))
        self._identity = create_tls_identity(key)
        self._lock = threading.Lock()
        self._history_lock = threading.Lock()
        self._history_file_lock = threading.Lock()
        self._channels: dict[Replica, grpc.Channel] = {}
        # Only for status polls, while an upload occupies the replica's first channel.
        self._secondary_channels: dict[Replica, grpc.Channel] = {}
        self._retired_channels: list[grpc.Channel] = []  # They have the previous session certificate.
        self._secondary_responders: set[Replica] = set()
        self._queued_polls: dict[Replica, tuple[Any, float]] = {}  # With their start times.
        self._certificates: dict[Checkpoint, Certificate] = {}
        self._fork_calls: dict[Replica, Any] = {}
        self._history_path = history_path
        self._history_file_version = (0, 0)
        self._status_timeout = _MIN_STATUS_TIMEOUT_SECONDS
        if not isinstance(key, Ed25519PrivateKey):
            arguments = (key, self.is_closed, self._replace_identity)
            threading.Thread(target=renew_session_certificates, args=arguments, daemon=True).start()

    def close_channels(self) -> None:
        self.is_closed.set()
        with self._lock:
            for channel in (*self._channels.values(), *self._secondary_channels.values()):
                channel.close()
            self._close_retired_channels()

    def _close_retired_channels(self) -> None:
        while self._retired_channels:
            self._retired_channels.pop().close()

    def _replace_identity(self, identity: TlsIdentity) -> None:
        """A channel reconnects with its first certificate, so later calls get new channels."""
        with self._lock:
            self._close_retired_channels()
            self._retired_channels = [*self._channels.values(), *self._secondary_channels.values()]
            self._identity, self._channels, self._secondary_channels = identity, {}, {}

    def raise_commit_index(self, index: int) -> None:
        with self._lock:
            self.commit_index = max(self.commit_index, index)

    def reload_history_file(self) -> None:
        """Adopts a disaster recovery, which no replica can report, or configurations with other replicas."""
        if self._history_path is None:
            return
        try:
            file_status = self._history_path.stat()
            if (version := (file_status.st_mtime_ns, file_status.st_size)) == self._history_file_version:
                return
            # One thread verifies each version, and the others wait for it.
            with self._history_file_lock:
                if version != self._history_file_version:
                    self._adopt_history(self._history_path.read_text("utf-8", errors="replace"))
                    self._history_file_version = version
        except OSError:  # The file may be missing.
            return

    def _adopt_history(self, text: str) -> None:
        verifier = Verifier(self.verifier.configurations[0])
        try:
            verifier.add_history(text)
        except LemarkError:  # An incomplete file gets another version when it is complete.
            return
        with self._history_lock, self._lock:
            if verifier.has_new_recovery(self.verifier):
                self.verifier, self.commit_index, self._certificates = verifier, 0, {}
                self.fork_detector = ForkDetector()
            elif verifier.configuration.number > self.verifier.configuration.number:
                if not self.verifier.has_new_recovery(verifier):
                    self.verifier = verifier

    def poll_configuration(self) -> None:
        """Learns the latest configuration of a majority, or of the replicas that answer within a second."""
        self.reload_history_file()
        majority_count = len(self.verifier.configuration.replicas) // 2 + 1
        statuses = (status for _, status, _ in self._poll_statuses(_INITIAL_ATTEMPT_SECONDS) if status)
        with suppress(UnavailableError):  # The client is closed.
            list(itertools.islice(statuses, majority_count))

    def get_method(
        self, replica: Replica, call_type: str, method: str, response_type: Any, is_secondary: bool = False
    ) -> Any:
        """`call_type` names a method of grpc.Channel, such as "unary_unary"."""
        with self._lock:
            if self.is_closed.is_set():
                raise UnavailableError("the client is closed")
            channels = self._secondary_channels if is_secondary else self._channels
            if replica not in channels:
                credentials = grpc.ssl_channel_credentials(
                    create_trust_anchor(replica.public_key), *self._identity
                )
                channels[replica] = grpc.secure_channel(replica.client_address, credentials, _CHANNEL_OPTIONS)
            return getattr(channels[replica], call_type)(
                f"/lemark.v1.Ledger/{method}",
                lambda request: request.SerializeToString(),
                response_type.FromString,
            )

    def start_call(self, method: Callable[..., Any], *arguments: object, **options: object) -> Any:
        """Calls a result of get_method, whose channel another thread may have closed since."""
        try:
            return method(*arguments, **options)
        except ValueError as error:
            if self.is_closed.is_set():
                raise UnavailableError("the client is closed") from None
            if self._retired_channels:
                raise UnavailableError(f"the session certificate has changed: {error}") from None
            raise

    def call_replica(
        self,
        replica: Replica,
        method: str,
        request: object,
        response_type: type[Response],
        timeout: float,
        response_bytes: int = 0,
        work_seconds: float = 0,
    ) -> Response:
        """`response_bytes` is the size to allow for, and `work_seconds` the replica's time."""
        call = self.start_unary_call(
            replica, method, request, response_type, timeout + work_seconds, response_bytes
        )
        wait_seconds = work_seconds + getattr(request, "wait_ms", 0) / 1000
        response: Response = self.wait_for_response(replica, call, None, wait_seconds, response_bytes)
        return response

    def start_unary_call(
        self,
        replica: Replica,
        method: str,
        request: object,
        response_type: Any,
        timeout: float,
        response_bytes: int = 0,
    ) -> Any:
        # Unlike a blocking unary call, this one can be cancelled.
        stream_method = self.get_method(replica, "unary_stream", method, response_type)
        timeout += self.tracker.estimate_transfer_seconds(response_bytes)
        return self.start_call(stream_method, request, timeout, self.get_metadata())

    def wait_for_response(
        self,
        replica: Replica,
        call: Any,
        start_time: float | None,
        wait_seconds: float = 0,
        response_bytes: int = 0,
    ) -> Any:
        """`call` is a result of start_unary_call. The other arguments are those of track_call."""
        with self.tracker.track_call(replica, call, wait_seconds, response_bytes, start_time=start_time):
            responses = list(itertools.islice(call, 2))
        if len(responses) != 1:
            raise UnavailableError("the call did not return exactly one response")
        return responses[0]

    def get_metadata(self) -> tuple[tuple[str, str]]:
        """Tells a lagging replica that it may not know this party's key yet."""
        return (("lemark-configuration", str(self.verifier.configuration.number)),)

    def select_replica(self, failed_replicas: Collection[Replica], excluded: Replica | None) -> Replica:
        """The nearest healthy replica, or else a random one. `excluded` only if there is no other."""
        replicas = self.verifier.configuration.replicas
        nearest = self.tracker.find_nearest_replica((excluded, *failed_replicas))
        if nearest is not None and nearest in replicas:
            return nearest
        allowed = [replica for replica in replicas if replica != excluded] or list(replicas)
        return random.choice([replica for replica in allowed if replica not in failed_replicas] or allowed)

    def _poll_statuses(self, timeout: float) -> Iterator[PollResult]:
        for replica, call, seconds in self._poll_replicas(timeout):
            yield replica, call.result() if call.code() == grpc.StatusCode.OK else None, seconds

    def _start_poll(self, replica: Replica, timeout: float, is_secondary: bool = False) -> Any:
        response_type = ledger_pb2.GetReplicaStatusResponse
        method = self.get_method(replica, "unary_unary", "GetReplicaStatus", response_type, is_secondary)
        # gRPC reconnects a failed channel promptly only while a call waits on it.
        request = ledger_pb2.GetReplicaStatusRequest()
        return self.start_call(method.future, request, timeout, wait_for_ready=True)

    def _poll_during_upload(
        self, replica: Replica, timeout: float, report_call: Callable[[Any], None]
    ) -> None:
        """Polls on both channels, and reports one call.

        If only the secondary channel answers, the replica runs, and the first is still carrying bytes.
        """
        start_time = time.monotonic()
        report_lock = threading.Lock()

        def finish_queued_poll(call: Any) -> None:
            if call.code() == grpc.StatusCode.OK and report_lock.acquire(blocking=False):
                report_call(call)

        def finish_secondary_poll(call: Any) -> None:
            if call.code() == grpc.StatusCode.OK:
                self._secondary_responders.add(replica)
                if not queued_poll.done() and start_time - queue_time >= _MIN_QUEUEING_SECONDS:
                    self.tracker.record_link_activity(replica)
            if report_lock.acquire(blocking=False):
                report_call(call)

        queued_poll: Any
        queued_poll, queue_time = self._queued_polls.get(replica, (None, start_time))
        if queued_poll is None or queued_poll.done():
            queued_poll, queue_time = self._start_poll(replica, _QUEUED_POLL_TIMEOUT_SECONDS), start_time
            self._queued_polls[replica] = queued_poll, queue_time
            queued_poll.add_done_callback(finish_queued_poll)
        if replica not in self._secondary_responders:
            timeout *= _HANDSHAKE_TIMEOUT_FACTOR
        self._start_poll(replica, timeout, True).add_done_callback(finish_secondary_poll)

    def _poll_replicas(self, timeout: float) -> Iterator[tuple[Replica, Any, float]]:
        """Asks all replicas for their status at once, and yields each finished call with its duration."""
        replicas = self.verifier.configuration.replicas
        finished_calls: SimpleQueue[tuple[Replica, Any, float]] = SimpleQueue()

        def start_call(replica: Replica) -> None:
            start_time = time.monotonic()

            def report_call(finished: Any) -> None:
                finished_calls.put((replica, finished, time.monotonic() - start_time))

            # The poll waits behind a large call. If it expires unsent, the whole connection can fail.
            call_timeout = timeout + self.tracker.get_busy_seconds(replica)
            if self.tracker.has_large_upload(replica):
                self._poll_during_upload(replica, call_timeout, report_call)
            else:
                self._start_poll(replica, call_timeout).add_done_callback(report_call)

        for replica in random.sample(replicas, len(replicas)):  # A fixed order would bias the durations.
            start_call(replica)
        for _ in replicas:
            replica, call, seconds = finished_calls.get()
            status = call.result() if call.code() == grpc.StatusCode.OK else None
            self.format_versions[replica] = max(status.format_version, 1) if status else 0
            if status:
                self._update_history(replica, status.configuration_number)
            yield replica, call, seconds

    def find_writable_replica(self, deadline: float) -> Replica | None:
        """Returns the first replica to answer that is healthy or leads."""
        configuration = self.verifier.configuration
        denials = []
        timeout, answer_count = self._status_timeout, 0
        for replica, call, seconds in self._poll_replicas(min(timeout, max(deadline - time.monotonic(), 0))):
            status = call.result() if call.code() == grpc.StatusCode.OK else None
            if status or _is_denial(call):
                answer_count += 1
                if answer_count == len(configuration.replicas) // 2 + 1:
                    self._status_timeout = max(_MIN_STATUS_TIMEOUT_SECONDS, 2 * seconds)
            if status and (status.role == "leader" or status.is_healthy):
                return replica
            if _is_denial(call):
                denials.append(call.details())
        if 2 * answer_count <= len(configuration.replicas):  # The round trip may exceed the timeout.
            self._status_timeout = min(2 * timeout, _MAX_STATUS_TIMEOUT_SECONDS)
        if 2 * len(denials) > len(configuration.replicas) and configuration is self.verifier.configuration:
            raise PermissionDeniedError(denials[0])
        return None

    def confirm_format_version(self, origin: Replica, min_version: int, timeout: float) -> int:
        """The version to sign batches for `origin` in, or 0. Polls while that is below `min_version`."""
        version = self._combine_format_versions(origin)
        if version < min_version:
            for _ in self._poll_replicas(timeout):
                if (version := self._combine_format_versions(origin)) >= min_version:
                    break
        return version

    def _combine_format_versions(self, origin: Replica) -> int:
        """A batch before version 4 has no signed order, so it needs the report of a second voter."""
        if self.format_versions.get(origin, 0) >= FORMAT_VERSION_4:
            return FORMAT_VERSION_4
        voters = [replica for replica in self.verifier.configuration.replicas if replica.is_voter]
        versions = [self.format_versions.get(voter, 0) for voter in voters]
        if sum(version >= FORMAT_VERSION_4 for version in versions) >= 2:
            return FORMAT_VERSION_4
        old_count = sum(0 < version < FORMAT_VERSION_4 for version in versions)
        return SALTED_FORMAT_VERSION if old_count >= min(2, len(voters)) else 0

    def reports_lost_entries(self, message: str, max_index: int = sys.maxsize) -> bool:
        """True if a replica's `message` reports a loss, and governors have signed one up to `max_index`."""
        return message.endswith(_LOST_ENTRIES_SUFFIX) and any(
            lost_range.start <= max_index
            for recovery in self.verifier.list_recoveries()
            for lost_range in recovery.lost_ranges
        )

    def review_error(self, error: Any, configuration_number: int, max_index: int = sys.maxsize) -> Any:
        """Returns `error`, or a retryable one instead of a denial that may be a lagging replica's.

        A loss of entries up to `max_index` becomes a LostEntriesError.
        """
        if isinstance(error, LemarkError):
            return error
        if self.reports_lost_entries(error.details() or "", max_index):
            return LostEntriesError(error.details())
        if not _is_denial(error):
            return error
        return error if self.confirm_denial(configuration_number) else UnavailableError(error.details())

    def confirm_denial(self, configuration_number: int) -> bool:
        """True if most voters answer, and no replica reports a configuration after `configuration_number`."""
        answer_count = 0
        for replica, call, _ in self._poll_replicas(_INITIAL_ATTEMPT_SECONDS):
            if self.verifier.configuration.number > configuration_number:
                return False
            answer_count += replica.is_voter and (call.code() == grpc.StatusCode.OK or _is_denial(call))
        return 2 * answer_count > sum(replica.is_voter for replica in self.verifier.configuration.replicas)

    def verify_range(
        self, source: Replica, message: ledger_pb2.ReceiptRange, verified_receipts: Sequence[Receipt] = ()
    ) -> list[Receipt]:
        """Verifies the receipts that the replica `source` returned.

        Returns `verified_receipts`, which start at the same index, if they have the same leaves.
        """
        cursor_codec = self.verifier.cursor_codec
        certificate = self._verify_certificate(source, message.certificate)
        self._exchange_fork_reports()
        self.fork_detector.require_no_fork()
        checkpoint = certificate.checkpoint
        leaves, proof = list(message.leaves), message.range_proof
        if verified_receipts and leaves == [receipt.leaf_bytes for receipt in verified_receipts]:
            return list(verified_receipts)
        tree = RangeTree(
            hash_leaves(leaves),
            message.first_index,
            checkpoint.tree_size,
            [proof[offset : offset + DIGEST_SIZE] for offset in range(0, len(proof), DIGEST_SIZE)],
        )
        if len(proof) % DIGEST_SIZE or tree.root != checkpoint.root:
            raise VerificationError(
                f"the range proof gives the root {tree.root.hex()}, expected {checkpoint.root.hex()}"
            )
        build_proof = tree.build_inclusion_proof
        return [
            Receipt(leaf, index, certificate, build_proof, cursor_codec)
            for index, leaf in enumerate(leaves, message.first_index)
        ]

    def _verify_certificate(self, source: Replica, message: ledger_pb2.Certificate) -> Certificate:
        checkpoint = Checkpoint(message.tree_size, message.root, message.term, message.configuration_number)
        self._update_history(source, checkpoint.configuration_number)
        verifier = self.verifier
        verifier.get_signing_configuration(checkpoint)
        if certificate := self._certificates.get(checkpoint):
            return certificate
        certificate = verify_certificate_message(verifier, message)
        self.fork_detector.add_certificate(verifier, message)
        with self._lock:
            if verifier is not self.verifier:
                raise UnavailableError("a disaster recovery has replaced the history")
            self.commit_index = max(self.commit_index, checkpoint.tree_size - 1)
            if len(self._certificates) >= _MAX_CACHED_CERTIFICATE_COUNT:
                self._certificates.clear()
            self._certificates[checkpoint] = certificate
        return certificate

    def _exchange_fork_reports(self) -> None:
        def add_proof(call: Any) -> None:
            if call.code() == grpc.StatusCode.OK and call.result().HasField("proof"):
                self.fork_detector.add_proof(self.verifier, call.result().proof)

        for replica, report in self.fork_detector.take_reports(self.verifier.configuration.replicas).items():
            method = self.get_method(replica, "unary_unary", "ExchangeForkReport", ledger_pb2.ForkReport)
            # As with a poll, a call that expires behind an upload could fail the whole connection.
            if replica not in self._fork_calls or self._fork_calls[replica].done():
                call = self.start_call(method.future, report, _QUEUED_POLL_TIMEOUT_SECONDS)
                call.add_done_callback(add_proof)
                self._fork_calls[replica] = call

    def _update_history(self, source: Replica, configuration_number: int) -> None:
        """Fetches the links up to `configuration_number`. If that fails, the history stays as it is."""
        with self._history_lock:
            while (first_number := self.verifier.configuration.number + 1) <= configuration_number:
                try:
                    links = self.call_replica(
                        source,
                        "GetHistory",
                        ledger_pb2.GetHistoryRequest(first_number=first_number),
                        ledger_pb2.GetHistoryResponse,
                        _INITIAL_ATTEMPT_SECONDS,
                    ).links
                    for link in links:
                        self.verifier.add_link(link)
                except (grpc.RpcError, LemarkError):
                    return
                if not links:
                    return
