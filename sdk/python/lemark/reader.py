"""Linearizable reads, which rotate over the replicas and fail over."""

from collections.abc import Callable
from typing import TypeVar

import grpc

from .answers import Answer, Balance, Status
from .configuration import Replica
from .connections import Connections, RetrySchedule
from .errors import LemarkError, UnavailableError, VerificationError
from .leaf import ExecutedTransfer, TransactionId
from .receipt import Receipt
from .v1 import ledger_pb2

Value = TypeVar("Value")


def read_with_retries(
    connections: Connections,
    deadline: float,
    read_replica: Callable[[Replica, float], Value],
    excluded: Replica | None = None,
) -> Value:
    """Calls `read_replica(replica, timeout)` until it succeeds."""
    schedule = RetrySchedule(deadline, connections.is_closed)
    for attempt_count, (timeout, replica) in enumerate(
        zip(schedule, connections.rotate_replicas(excluded)), 1
    ):
        try:
            return read_replica(replica, timeout)
        except (grpc.RpcError, LemarkError) as error:
            schedule.record_failure(replica, error)
        if attempt_count % len(connections.verifier.configuration.replicas) == 0:
            connections.find_leader()  # Reconnects the channels, and learns of new replicas.
    raise AssertionError("RetrySchedule ends only by raising")


def read_balance(connections: Connections, account: str, currency: str, deadline: float) -> Balance:
    request = ledger_pb2.GetBalanceRequest(
        account=account, currency=currency, min_commit_index=connections.commit_index
    )

    def read_replica(replica: Replica, timeout: float) -> Balance:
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
    return isinstance(transfer, ExecutedTransfer) and (transfer.member, transfer.reference) == (
        request.reference.member,
        request.reference.reference,
    )


def read_status(
    connections: Connections,
    request: ledger_pb2.GetStatusRequest,
    deadline: float,
    first_source: Replica | None = None,
) -> Answer:
    """No receipt proves INVALID or EXPIRED, so two replicas must give them. `first_source` has already."""
    request.include_receipt = True
    request.min_commit_index = connections.commit_index

    def read_replica(replica: Replica, timeout: float) -> tuple[Answer, Replica]:
        response = connections.call_replica(
            replica, "GetStatus", request, ledger_pb2.GetStatusResponse, timeout
        )
        if response.status == Status.COMMITTED.value:
            receipt = connections.verify_range(replica, response.receipt)[0]
            if not _matches_request(receipt, request):
                raise VerificationError(f"the receipt of entry {receipt.index} is for another transfer")
            return Answer(Status.COMMITTED, receipt), replica
        if response.status not in range(len(Status)) or response.commit_index < request.min_commit_index:
            raise UnavailableError(
                f"status {response.status} at commit_index {response.commit_index} is unusable"
            )
        pending_id = TransactionId(response.transaction_id.term, response.transaction_id.index)
        return (
            Answer(
                Status(response.status), None, pending_id if response.status == Status.PENDING.value else None
            ),
            replica,
        )

    answer, source = read_with_retries(connections, deadline, read_replica, first_source)
    if answer.status in (Status.INVALID, Status.EXPIRED) and first_source is None:
        return read_status(connections, request, deadline, source)
    return answer
