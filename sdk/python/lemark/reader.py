"""Linearizable reads, which go to the nearest replica and fail over."""

from collections.abc import Callable
from typing import TypeVar

import grpc

from .answers import Answer, Balance, Status
from .configuration import Replica
from .connections import Connections, RetrySchedule
from .errors import LemarkError, UnavailableError, VerificationError
from .leaf import ExecutedTransfer, TransactionId
from .receipt import Receipt
from .transfer import normalize_reference
from .v1 import ledger_pb2

Value = TypeVar("Value")

MAX_QUERY_COUNT = 256


def read_with_retries(
    connections: Connections,
    deadline: float,
    read_replica: Callable[[Replica, float], Value],
    excluded: Replica | None = None,
) -> Value:
    """Calls `read_replica(replica, timeout)` until it succeeds."""
    schedule = RetrySchedule(deadline, connections.is_closed)
    failed_replicas: set[Replica] = set()
    for attempt_count, timeout in enumerate(schedule, 1):
        connections.reload_history_file()
        replica = connections.select_replica(failed_replicas, excluded)
        configuration_number = connections.verifier.configuration.number
        try:
            return read_replica(replica, timeout)
        except (grpc.RpcError, LemarkError) as error:
            schedule.record_failure(replica, connections.review_error(error, configuration_number))
        failed_replicas.add(replica)
        if attempt_count % len(connections.verifier.configuration.replicas) == 0:
            failed_replicas.clear()
            connections.find_writable_replica(deadline)  # Reconnects, and learns of new replicas.
    raise AssertionError("RetrySchedule ends only by raising")


def read_balance(connections: Connections, account: str, currency: str, deadline: float) -> Balance:
    def read_replica(replica: Replica, timeout: float) -> Balance:
        request = ledger_pb2.GetBalanceRequest(
            account=account, currency=currency, min_commit_index=connections.commit_index
        )
        response = connections.call_replica(
            replica, "GetBalance", request, ledger_pb2.GetBalanceResponse, timeout
        )
        if response.commit_index < request.min_commit_index:
            raise UnavailableError(
                f"commit_index {response.commit_index} is below {request.min_commit_index}"
            )
        return Balance(
            response.balance_minor, response.debit_cap_minor, response.sequence, response.commit_index
        )

    return read_with_retries(connections, deadline, read_replica)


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
    if answer.status == Status.COMMITTED:
        answer.receipt = connections.verify_range(replica, response.receipt)[0]
        if not _matches_request(answer.receipt, request):
            raise VerificationError(f"the receipt of entry {answer.receipt.index} is for another transfer")
    elif answer.status == Status.PENDING:
        answer.pending_id = TransactionId(response.transaction_id.term, response.transaction_id.index)
    return answer


def read_references(
    connections: Connections, member: str, references: list[str], deadline: float
) -> list[Answer]:
    """Reads the status of up to MAX_QUERY_COUNT references in one call."""

    def read_replica(replica: Replica, timeout: float) -> list[Answer]:
        request = ledger_pb2.ReadRequest()
        for reference in references:
            query = request.queries.add().status
            query.reference.member, query.reference.reference = member, reference
            query.include_receipt = query.any_spelling = True
            query.min_commit_index = connections.commit_index
        read = connections.get_method(replica, "stream_stream", "Read", ledger_pb2.ReadResponse)
        responses = connections.start_call(read, iter([request]), timeout, connections.get_metadata())
        with connections.tracker.track_call(replica, responses):
            messages = {message.query_id: message for response in responses for message in response.answers}
        answers = []
        for query_id, query in enumerate(entry.status for entry in request.queries):
            if query_id in messages and messages[query_id].HasField("status"):
                status = messages[query_id].status
            else:  # If the query fails again, the call raises its error.
                status = connections.call_replica(
                    replica, "GetStatus", query, ledger_pb2.GetStatusResponse, timeout
                )
            answers.append(_verify_status(connections, replica, query, status))
        return answers

    return read_with_retries(connections, deadline, read_replica)


def read_status(
    connections: Connections,
    request: ledger_pb2.GetStatusRequest,
    deadline: float,
    first_source: Replica | None = None,
) -> Answer:
    """No receipt proves INVALID or EXPIRED, so two replicas must give them. `first_source` has already."""
    request.include_receipt = True
    request.any_spelling = request.HasField("reference")

    def read_replica(replica: Replica, timeout: float) -> tuple[Answer, Replica]:
        request.min_commit_index = connections.commit_index
        response = connections.call_replica(
            replica, "GetStatus", request, ledger_pb2.GetStatusResponse, timeout
        )
        return _verify_status(connections, replica, request, response), replica

    answer, source = read_with_retries(connections, deadline, read_replica, first_source)
    key = request.transaction_id
    if connections.verifier.is_resume_checkpoint_id(key.term, key.index):
        return Answer(Status.INVALID)
    if answer.status in (Status.INVALID, Status.EXPIRED) and first_source is None:
        return read_status(connections, request, deadline, source)
    return answer
