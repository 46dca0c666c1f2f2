"""The leaves of the liquidity queue. None but a transfer with the outcome SETTLED may count as a payment."""

import struct

from interop.receipt_vectors import TIME, Vector, encode_leaf, format_evidence, format_receipt
from interop.statement_vectors import encode_credit, format_statement
from lemark import EntryKind, Operation, Outcome, Transfer
from lemark.leaf import KIND_OFFSET
from lemark.transfer import encode_transfer

# The verdicts of a transfer leaf and of an event, by the operation and the outcome.
VERDICTS = {
    (Operation.TRANSFER, Outcome.SETTLED): ("settled", "invalid"),
    (Operation.TRANSFER, Outcome.QUEUED): ("invalid", "open"),
    (Operation.TRANSFER, Outcome.CANCELLED): ("rejected", "invalid"),
    (Operation.TRANSFER, Outcome.QUEUE_LIMIT_REACHED): ("rejected", "invalid"),
    (Operation.OPEN_ACCOUNT, Outcome.QUEUED): ("invalid", "invalid"),
    (Operation.CANCEL_PAYMENT, Outcome.SETTLED): ("invalid", "applied"),
    (Operation.CANCEL_PAYMENT, Outcome.QUEUED): ("invalid", "invalid"),
    (Operation.CANCEL_PAYMENT, Outcome.PAYMENT_NOT_OPEN): ("invalid", "rejected"),
    (Operation.AMEND_PAYMENT, Outcome.SETTLED): ("invalid", "applied"),
    (Operation.RESUME_PAYMENTS, Outcome.SETTLED): ("invalid", "applied"),
}


def format_queue_receipt(kind, operation, outcome):
    creditor_account, amount_minor = ("bank02", 500) if operation == Operation.TRANSFER else ("", 0)
    transfer = Transfer("FX-1", "bank01", creditor_account, amount_minor, "EUR", operation=operation)
    body = encode_transfer("bank01", transfer, TIME)[1] + bytes(32) + struct.pack("<BQQq", outcome, 0, 0, 3)
    return format_receipt(encode_leaf(kind, body))


def list_queue_vectors():
    vectors = [
        Vector(
            f"{kind.name}_{operation.name}_{outcome.name}".lower(),
            format_queue_receipt(kind, operation, outcome),
            verdict,
        )
        for (operation, outcome), verdicts in VERDICTS.items()
        for kind, verdict in zip((EntryKind.TRANSFER, EntryKind.EVENT), verdicts)
    ]
    event = bytearray(encode_credit(outcome=Outcome.QUEUED))
    event[KIND_OFFSET] = EntryKind.EVENT
    return vectors + [
        Vector("event_has_opaque_body", format_receipt(encode_leaf(EntryKind.EVENT, bytes(4))), "invalid"),
        Vector("event_has_unknown_operation", format_queue_receipt(EntryKind.EVENT, 255, 0), "invalid"),
        Vector("evidence_of_event", format_evidence(kind=EntryKind.EVENT, outcome=Outcome.QUEUED), "open"),
        Vector("evidence_of_settled_event", format_evidence(kind=EntryKind.EVENT), "invalid"),
        Vector("statement_with_event", format_statement({3: bytes(event)}), "invalid"),
    ]


QUEUE_VECTORS = {vector.name: vector for vector in list_queue_vectors()}
