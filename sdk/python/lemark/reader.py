"""Linearizable reads, which go to the nearest replica and fail over.

At most one replica is bad, so whatever no receipt proves must come from two.
"""

import secrets
import sys
import threading
import time
from collections.abc import Callable, Sequence
from contextvars import copy_context
from dataclasses import replace
from datetime import datetime
from typing import TypeVar

import grpc

from .answers import Answer, Status
from .call_pair import CallPair
from .configuration import Replica
from .connections import AttemptTimeoutError, Connections, RetrySchedule
from .encoding import to_microseconds
from .errors import LemarkError, LostEntriesError, UnavailableError, VerificationError
from .leaf import ExecutedTransfer, Outcome, TransactionId
from .queue_options import PaymentState
from .receipt import Receipt
from .replica_tracker import exclude_alternative
from .transfer import is_uuid, is_valid_name, normalize_reference
from .v1 import ledger_pb2

Value = TypeVar("Value")

# A reference, and optionally a created_at.
ReferenceKey = tuple[str, datetime | None]

MAX_QUERY_COUNT = 256
_CONFIRMATION_RETRY_SECONDS = 0.02
_EXPECTED_ANSWER_BYTES = 1024
# The time for such an answer on the slowest supported link. It limits the delay that a bad replica can cause.
_MAX_ANSWER_SECONDS = 0.064
# A replica's error with this text replaces EXPIRED while that status is not final.
_EARLY_EXPIRY_TEXT = "created_at precedes the duplicate window"


def read_with_retries(
    connections: Connections,
    deadline: float,
    read_replica: Callable[[Replica, float], Value],
    unconfirmed_replicas: Sequence[Replica] = (),
    pair: CallPair | None = None,
    max_index: int = sys.maxsize,
) -> Value:
    """Calls `read_replica(replica, timeout)` until it succeeds, or two replicas refuse it for one reason.

    It avoids `unconfirmed_replicas` while another replica is healthy, and always the last of them.
    It prefers the replica that `pair` has already called. The read needs no entry after `max_index`.
    """
    schedule = RetrySchedule(deadline, connections.is_closed)
    excluded = unconfirmed_replicas[-1] if unconfirmed_replicas else None
    if excluded:
        schedule.last_failure = f"no other replica has confirmed the answer from {excluded.name}"
    failed_replicas: set[Replica] = set()
    if unconfirmed_replicas and connections.tracker.find_nearest_replica(unconfirmed_replicas):
        failed_replicas.update(unconfirmed_replicas)
    refusing_replicas: dict[type, Replica] = {}
    for attempt_count, timeout in enumerate(schedule, 1):
        connections.reload_history_file()
        replica = pair.second_replica if pair else None
        if replica is None or replica not in connections.verifier.configuration.replicas:
            replica = connections.select_replica(failed_replicas, excluded)
        configuration_number = connections.verifier.configuration.number
        try:
            with exclude_alternative(excluded):
                return read_replica(replica, timeout)
        except (grpc.RpcError, LemarkError) as error:
            failure = connections.review_error(error, configuration_number, max_index)
        try:
            schedule.record_failure(replica, failure)
        except LemarkError as refusal:
            if refusing_replicas.setdefault(type(refusal), replica) != replica or has_one_voter(connections):
                raise
            schedule.last_failure = f"{replica.name}: {refusal}"
            excluded = replica
        failed_replicas.add(replica)
        if attempt_count % len(connections.verifier.configuration.replicas) == 0:
            failed_replicas.clear()
            connections.find_writable_replica(deadline)  # Reconnects, and learns of new replicas.
    raise AssertionError("RetrySchedule ends only by raising")


def has_one_voter(connections: Connections) -> bool:
    return sum(replica.is_voter for replica in connections.verifier.configuration.replicas) == 1


def read_with_confirmation(
    connections: Connections,
    deadline: float,
    read_replica: Callable[[Replica, float], Value],
    confirm_answer: Callable[[Replica, Value], Value | None],
    first_source: Replica | None = None,
    pair: CallPair | None = None,
    max_index: int = sys.maxsize,
) -> Value:
    """Asks one replica after another, until `confirm_answer` returns a value. `first_source` has answered."""

    def read_with_source(replica: Replica, timeout: float) -> tuple[Replica, Value]:
        return replica, read_replica(replica, timeout)

    sources = [first_source] if first_source else []
    while True:
        source, answer = read_with_retries(connections, deadline, read_with_source, sources, pair, max_index)
        confirmed = answer if has_one_voter(connections) else confirm_answer(source, answer)
        if confirmed is not None:
            return confirmed
        if source in sources:  # A new round begins.
            sources.clear()
            connections.is_closed.wait(_CONFIRMATION_RETRY_SECONDS)
        sources.append(source)


def _matches_request(receipt: Receipt, request: ledger_pb2.GetStatusRequest) -> bool:
    if request.HasField("transaction_id"):
        return receipt.leaf.transaction_id == TransactionId(
            request.transaction_id.term, request.transaction_id.index
        )
    transfer = receipt.leaf.body
    return (
        isinstance(transfer, ExecutedTransfer)
        and transfer.member == request.reference.member
        and normalize_reference(transfer.reference) == normalize_reference(request.reference.reference)
    )


def _verify_status(
    connections: Connections,
    replica: Replica,
    request: ledger_pb2.GetStatusRequest,
    response: ledger_pb2.GetStatusResponse,
) -> Answer:
    if response.status not in range(len(Status)) or response.commit_index < request.min_commit_index:
        raise UnavailableError(
            f"status {response.status} at commit_index {response.commit_index} is unusable"
        )
    answer = Answer(Status(response.status), commit_index=response.commit_index)
    is_by_reference = request.HasField("reference")
    if state := int(response.payment_state):
        if state not in set(PaymentState) or answer.status != Status.PENDING or not is_by_reference:
            raise VerificationError(f"payment_state {state} does not apply to the status or the query")
        answer.payment_state = PaymentState(state)
    if answer.status == Status.COMMITTED or answer.is_open:
        answer.receipt = connections.verify_range(replica, response.receipt)[0]
        if not _matches_request(answer.receipt, request):
            raise VerificationError(f"the receipt of entry {answer.receipt.index} is for another transfer")
        if is_by_reference and not request.first_use and answer.receipt.is_opening_event != answer.is_open:
            raise VerificationError("exactly an open payment has the receipt of an opening event")
    elif answer.status == Status.PENDING:
        answer.pending_id = TransactionId(response.transaction_id.term, response.transaction_id.index)
    return answer


def _is_status_proved(request: ledger_pb2.GetStatusRequest, answer: Answer) -> bool:
    """A receipt alone could be that of an earlier use of the reference, or of a rejected duplicate."""
    if answer.is_open:  # The payment may have ended since its opening event.
        return False
    if answer.receipt is None or request.HasField("transaction_id"):
        return answer.receipt is not None
    transfer = answer.receipt.transfer
    if request.reference.HasField("created_at"):
        is_same_use = to_microseconds(transfer.created_at) == request.reference.created_at
        return is_same_use and transfer.outcome != Outcome.DUPLICATE
    return answer.is_settled and is_uuid(normalize_reference(transfer.reference))


def _can_prove_status(request: ledger_pb2.GetStatusRequest) -> bool:
    """False if _is_status_proved holds for no answer to `request`."""
    if request.HasField("transaction_id") or request.reference.HasField("created_at"):
        return True
    return is_uuid(normalize_reference(request.reference.reference))


def _confirm_status(
    answers: dict[Replica, Answer], request: ledger_pb2.GetStatusRequest, replica: Replica, answer: Answer
) -> Answer | None:
    """Adds to `answers`. A confirmed answer has the lower commit index of the two replicas."""
    if _is_status_proved(request, answer):
        return answer

    def get_claim(item: Answer) -> tuple[Status, TransactionId | None, PaymentState | None]:
        transaction_id = item.receipt.leaf.transaction_id if item.receipt else item.pending_id
        return item.status, transaction_id, item.payment_state

    for other_replica, other in answers.items():
        if other_replica != replica and get_claim(other) == get_claim(answer):
            return replace(answer, commit_index=min(answer.commit_index, other.commit_index))
    answers[replica] = answer
    return None


def _query_replica(
    connections: Connections,
    replica: Replica,
    request: ledger_pb2.ReadRequest,
    timeout: float,
    deadline: float,
) -> dict[int, ledger_pb2.GetStatusResponse | LostEntriesError]:
    """Returns the statuses and the reported losses by query ID, even of a failed call.

    `timeout` restarts while they arrive, unless the tracker expects another replica to be faster.
    """
    tracker = connections.tracker
    query_count = len(request.queries)
    progress_time = time.monotonic()
    spare_seconds = max(deadline - progress_time - timeout, 0)
    max_timeout = timeout + min(query_count * _MAX_ANSWER_SECONDS, spare_seconds / 2)
    read = connections.get_method(replica, "stream_stream", "Read", ledger_pb2.ReadResponse)
    responses = connections.start_call(read, iter([request]), max_timeout, connections.get_metadata())
    is_finished, is_timed_out = threading.Event(), threading.Event()

    def get_remaining_seconds() -> float:
        return max(progress_time, tracker.get_link_activity_time(replica)) + timeout - time.monotonic()

    def cancel_after_timeout() -> None:
        if is_finished.wait(timeout):
            return
        if get_remaining_seconds() <= 0:
            tracker.record_silent_download(replica)
        elif not tracker.record_slow_download(replica):
            while (seconds := get_remaining_seconds()) > 0:
                if is_finished.wait(seconds):
                    return
        is_timed_out.set()
        responses.cancel()

    context = copy_context()  # It holds the argument of exclude_alternative.
    threading.Thread(
        target=context.run, args=[cancel_after_timeout], name="lemark-timeout", daemon=True
    ).start()
    statuses: dict[int, ledger_pb2.GetStatusResponse | LostEntriesError] = {}
    try:
        with tracker.track_call(replica, responses, 0, query_count * _EXPECTED_ANSWER_BYTES, is_upload=True):
            for response in responses:
                progress_time = time.monotonic()
                for message in response.answers:
                    if message.query_id >= query_count:
                        continue
                    if message.HasField("status"):
                        statuses[message.query_id] = message.status
                    elif connections.reports_lost_entries(message.failure.message):
                        statuses[message.query_id] = LostEntriesError(message.failure.message)
    except grpc.RpcError as error:
        if statuses:
            return statuses
        if error.code() == grpc.StatusCode.CANCELLED and is_timed_out.is_set():
            raise AttemptTimeoutError("Deadline Exceeded") from None
        raise
    finally:
        is_finished.set()
    return statuses


def _create_first_answers(expiry_source: Replica | None) -> dict[Replica, Answer]:
    return {expiry_source: Answer(Status.EXPIRED, commit_index=sys.maxsize)} if expiry_source else {}


def _create_reference_request(member: str, key: ReferenceKey) -> ledger_pb2.GetStatusRequest:
    reference, created_at = key
    return ledger_pb2.GetStatusRequest(
        reference=ledger_pb2.GetStatusRequest.Reference(
            member=member,
            # Replicas prefer the caller's own spelling, but refuse one that they cannot have stored.
            reference=reference if is_valid_name(reference) else normalize_reference(reference),
            created_at=to_microseconds(created_at) if created_at else None,
        ),
        include_receipt=True,
        any_spelling=True,
    )


def read_is_expired(connections: Connections, member: str, created_at: datetime, deadline: float) -> bool:
    """Returns whether `created_at` precedes the duplicate window, as two replicas report it."""
    # A replica answers for an unused reference without a search of its history.
    request = _create_reference_request(member, (secrets.token_hex(16), created_at))
    first_sources: dict[bool, Replica] = {}

    def read_replica(replica: Replica, timeout: float) -> bool:
        request.min_commit_index = connections.commit_index
        try:
            response = connections.call_replica(
                replica, "GetStatus", request, ledger_pb2.GetStatusResponse, timeout
            )
        except grpc.RpcError as error:
            if _EARLY_EXPIRY_TEXT in (error.details() or ""):
                return True
            raise
        return _verify_status(connections, replica, request, response).status == Status.EXPIRED

    def confirm_answer(replica: Replica, is_expired: bool) -> bool | None:
        return is_expired if first_sources.setdefault(is_expired, replica) != replica else None

    return read_with_confirmation(connections, deadline, read_replica, confirm_answer)


def read_references(
    connections: Connections,
    member: str,
    keys: Sequence[ReferenceKey],
    lookup_timeout: float,
    first_source: Replica | None = None,
) -> list[Answer | LostEntriesError]:
    """Reads the status of up to MAX_QUERY_COUNT `keys`, in one call per replica.

    It fails once a whole `lookup_timeout` has passed without a confirmed answer. `first_source` has already
    answered EXPIRED for each key.
    """
    Results = dict[ReferenceKey, Answer | LostEntriesError]
    queries = {key: _create_reference_request(member, key) for key in keys}
    unconfirmed_answers = {key: _create_first_answers(first_source) for key in queries}
    loss_reporters: dict[ReferenceKey, Replica] = {}
    confirmed_answers: Results = {}

    def read_replica(replica: Replica, timeout: float) -> Results:
        request = ledger_pb2.ReadRequest()
        for key in unconfirmed_answers:
            queries[key].min_commit_index = connections.commit_index
            request.queries.add(status=queries[key])
        statuses = _query_replica(connections, replica, request, timeout, deadline)
        answers: Results = {}
        for query_id, key in enumerate(unconfirmed_answers):
            if query_id in statuses:
                status = statuses[query_id]
            elif statuses:  # The next replica gets the rest.
                continue
            else:  # If the query fails again, the call raises its error.
                status = connections.call_replica(
                    replica, "GetStatus", queries[key], ledger_pb2.GetStatusResponse, timeout
                )
            if isinstance(status, LostEntriesError):
                answers[key] = status
            else:
                answers[key] = _verify_status(connections, replica, queries[key], status)
        return answers

    def confirm_answers(replica: Replica, answers: Results) -> Results | None:
        for key, answer in answers.items():
            result: Answer | LostEntriesError | None
            if isinstance(answer, Answer):
                result = _confirm_status(unconfirmed_answers[key], queries[key], replica, answer)
            else:
                result = answer if loss_reporters.setdefault(key, replica) != replica else None
            if result:
                confirmed_answers[key] = result
                del unconfirmed_answers[key]
        return None if unconfirmed_answers else confirmed_answers

    while unconfirmed_count := len(unconfirmed_answers):
        deadline = time.monotonic() + lookup_timeout
        try:
            answers = read_with_confirmation(
                connections, deadline, read_replica, confirm_answers, first_source
            )
        except UnavailableError:
            if len(unconfirmed_answers) == unconfirmed_count:
                raise
            continue
        confirmed_answers.update(answers)  # A single voter's answers need no confirmation.
        for key in answers:
            unconfirmed_answers.pop(key, None)
    return [confirmed_answers[key] for key in keys]


def read_status(connections: Connections, request: ledger_pb2.GetStatusRequest, deadline: float) -> Answer:
    request.include_receipt = True
    request.any_spelling = request.HasField("reference")
    pair = CallPair(connections, is_enabled=not _can_prove_status(request))

    def read_replica(replica: Replica, timeout: float) -> Answer:
        response = pair.call_replica(replica, "GetStatus", request, ledger_pb2.GetStatusResponse, timeout)
        answer = _verify_status(connections, replica, request, response)
        key = request.transaction_id
        is_discarded = connections.verifier.is_resume_checkpoint_id(key.term, key.index)
        return Answer(Status.INVALID) if is_discarded else answer

    answers: dict[Replica, Answer] = {}

    def confirm_answer(replica: Replica, answer: Answer) -> Answer | None:
        return _confirm_status(answers, request, replica, answer)

    with pair:
        return read_with_confirmation(connections, deadline, read_replica, confirm_answer, pair=pair)


def read_reference(
    connections: Connections, member: str, reference: str, created_at: datetime | None, deadline: float
) -> Answer:
    return read_status(connections, _create_reference_request(member, (reference, created_at)), deadline)
