"""Lists a member's open payments, and builds the commands that change them."""

import secrets
from dataclasses import dataclass, replace
from datetime import datetime, timezone

from .configuration import Replica
from .connections import Connections
from .encoding import DIGEST_SIZE, decode_time, encode_integer, to_microseconds
from .errors import InvalidArgumentError, UnavailableError, VerificationError
from .leaf import BODY_OFFSET, OUTCOME_OFFSET
from .queue_options import PaymentState, Priority, parse_option
from .reader import read_with_confirmation
from .receipt import Receipt
from .transfer import Operation, Transfer, compute_transfer_digest, encode_transfer
from .v1.ledger_pb2 import ListOpenPaymentsRequest, ListOpenPaymentsResponse

_FULL_PAGE_BYTES = 160 << 10  # Approximately.


@dataclass(frozen=True, slots=True)
class OpenPayment:
    index: int  # Of its opening event.
    reference: str
    created_at: datetime
    debtor_account: str
    creditor_account: str
    amount_minor: int
    currency: str
    payment_state: PaymentState
    priority: Priority
    position: int  # Within its account and priority, the lowest is first.
    expires_at: datetime
    payload_digest: bytes


@dataclass(frozen=True)
class OpenPaymentList:
    payments: list[OpenPayment]  # In index order.
    pause_id: int | None  # If set, a disaster recovery has paused the payments.


@dataclass(frozen=True)
class _Page:
    payments: list[OpenPayment]
    pause_id: int
    has_more: bool
    commit_index: int


def _decode_payment(message: ListOpenPaymentsResponse.Payment) -> OpenPayment:
    try:
        return OpenPayment(
            message.index,
            message.reference,
            decode_time(message.created_at),
            message.debtor_account,
            message.creditor_account,
            message.amount_minor,
            message.currency,
            PaymentState(message.state),
            Priority(message.priority),
            message.position,
            decode_time(message.expires_at),
            message.payload_digest,
        )
    except (ValueError, InvalidArgumentError) as error:
        raise VerificationError(f"the open payment at index {message.index} is malformed: {error}") from None


def _confirm_page(pages: dict[Replica, _Page], replica: Replica, page: _Page) -> _Page | None:
    """Adds to `pages`. A newer page confirms an older one that is its prefix, and only both end the list."""
    for other_replica, other in pages.items():
        older, newer = sorted((other, page), key=lambda item: item.commit_index)
        is_prefix = older.payments == newer.payments[: len(older.payments)]
        if other_replica == replica or not is_prefix or older.pause_id != newer.pause_id:
            continue
        if (len(older.payments), older.has_more) == (len(newer.payments), newer.has_more):
            return older
        if older.payments:
            return replace(older, has_more=True)
    pages[replica] = page
    return None


def _read_page(connections: Connections, request: ListOpenPaymentsRequest, deadline: float) -> _Page:
    def read_replica(replica: Replica, timeout: float) -> _Page:
        request.min_commit_index = connections.commit_index
        response = connections.call_replica(
            replica, "ListOpenPayments", request, ListOpenPaymentsResponse, timeout, _FULL_PAGE_BYTES
        )
        if response.commit_index < request.min_commit_index:
            raise UnavailableError(
                f"commit_index {response.commit_index} is below {request.min_commit_index}"
            )
        payments = list(map(_decode_payment, response.payments))
        return _Page(payments, response.pause_id, response.has_more, response.commit_index)

    pages: dict[Replica, _Page] = {}
    return read_with_confirmation(
        connections, deadline, read_replica, lambda replica, page: _confirm_page(pages, replica, page)
    )


def read_open_payments(connections: Connections, member: str, deadline: float) -> OpenPaymentList:
    payments: list[OpenPayment] = []
    while True:
        request = ListOpenPaymentsRequest(member=member, after_index=payments[-1].index if payments else 0)
        page = _read_page(connections, request, deadline)
        payments += page.payments
        if not page.has_more:
            return OpenPaymentList(payments, page.pause_id or None)


def create_command(operation: Operation, account: str, currency: str, payload: bytes) -> Transfer:
    now = datetime.now(timezone.utc)
    return Transfer(secrets.token_hex(16), account, "", 0, currency, now, payload, operation)


def create_payment_command(
    operation: Operation, payment: Receipt | OpenPayment, arguments: bytes = b""
) -> Transfer:
    """`payment` is the command's target. A receipt is that of its opening event or of its final entry."""
    payload = compute_payment_digest(payment) + arguments
    if isinstance(payment, Receipt):
        return create_command(operation, payment.transfer.debtor_account, payment.transfer.currency, payload)
    return create_command(operation, payment.debtor_account, payment.currency, payload)


def compute_payment_digest(payment: Receipt | OpenPayment) -> bytes:
    if isinstance(payment, Receipt):
        return compute_transfer_digest(payment.leaf_bytes[BODY_OFFSET : OUTCOME_OFFSET - DIGEST_SIZE])
    debtor = payment.debtor_account
    transfer = Transfer(
        payment.reference, debtor, payment.creditor_account, payment.amount_minor, payment.currency
    )
    _, fields = encode_transfer(debtor.partition("/")[0], transfer, payment.created_at)
    return compute_transfer_digest(fields[:-DIGEST_SIZE] + payment.payload_digest)


def encode_amendment(priority: Priority | str | None, expires_at: datetime | None) -> bytes:
    if priority is None and expires_at is None:
        raise InvalidArgumentError("amend_payment requires priority or expires_at")
    encoded = b"\0" if priority is None else bytes([1, parse_option(Priority, priority)])
    if expires_at is None:
        return encoded + b"\0"
    return encoded + b"\1" + encode_integer(to_microseconds(expires_at), 8)
