"""The entries of the ledger."""

import struct
from dataclasses import dataclass
from datetime import datetime
from enum import IntEnum
from itertools import product
from typing import NamedTuple

from .encoding import DIGEST_SIZE, ByteReader, decode_time, encode_string
from .errors import InvalidArgumentError
from .transfer import Operation

LEAF_TAG = encode_string("lemark/leaf/v1")
KIND_OFFSET = len(LEAF_TAG)
# The kind, term, index and ledger time precede the body.
BODY_OFFSET = KIND_OFFSET + 1 + 3 * 8
# The outcome, two sequence numbers and the detail end a transfer's leaf.
OUTCOME_OFFSET = -(1 + 3 * 8)
_REASON_CODES = ",AM01,AM03,AM04,AM05,AM12,AC01,AC06,AG01,AG03,AB03,,DS02,NOOR,AG03".split(",")


class EntryKind(IntEnum):
    GENESIS = 0
    TRANSFER = 1
    CHECKPOINT = 2
    TERM_START = 3
    NONCE = 4
    SNAPSHOT = 5
    GOVERNANCE = 6
    CONFIGURATION = 7
    KEY_IMPORT = 8
    EVENT = 9  # A command, or the opening of a payment that waits. It moves no money.


class Outcome(IntEnum):
    SETTLED = 0  # For a command: applied.
    ZERO_AMOUNT = 1
    INVALID_CURRENCY = 2
    INSUFFICIENT_FUNDS = 3
    DUPLICATE = 4
    INVALID_AMOUNT = 5
    UNKNOWN_ACCOUNT = 6
    BLOCKED_ACCOUNT = 7
    FORBIDDEN = 8
    ACCOUNT_LIMIT_REACHED = 9
    DEADLINE_PASSED = 10
    QUEUED = 11  # Neither settled nor rejected. A later entry ends the payment.
    CANCELLED = 12
    PAYMENT_NOT_OPEN = 13
    QUEUE_LIMIT_REACHED = 14

    @property
    def reason_code(self) -> str:
        """The ISO 20022 reason code, or "" for SETTLED and QUEUED."""
        return _REASON_CODES[self]


class TransactionId(NamedTuple):
    term: int
    log_index: int

    def __str__(self) -> str:
        return f"{self.term}.{self.log_index}"


@dataclass(frozen=True, slots=True)
class ExecutedTransfer:
    member: str
    operation: Operation
    reference: str
    created_at: datetime
    debtor_account: str
    creditor_account: str
    amount_minor: int
    currency: str
    payload_digest: bytes
    signature_commitment: bytes
    outcome: Outcome
    debtor_sequence: int
    creditor_sequence: int
    # The original's index for DUPLICATE, the balance for CLOSE_STATEMENT, the index of the opening event for
    # CANCEL_PAYMENT and AMEND_PAYMENT, and otherwise 0.
    detail: int


@dataclass(frozen=True, slots=True)
class Leaf:
    kind: EntryKind
    transaction_id: TransactionId
    ledger_time: datetime
    body: ExecutedTransfer | bytes


# A feed parses every leaf, so these replace the slow calls and attributes of the enumerations.
_KINDS = {int(kind): kind for kind in EntryKind}
_OPERATIONS = {int(operation): operation for operation in Operation}
_OUTCOMES = {int(outcome): outcome for outcome in Outcome}
_TRANSFER_KINDS = frozenset((EntryKind.TRANSFER, EntryKind.EVENT))
_DETAIL_RESULTS = frozenset(
    (operation, outcome)
    for operation, outcome in product(Operation, Outcome)
    if outcome == Outcome.DUPLICATE or operation.has_detail
)
_VALID_KINDS = {
    (operation, outcome): (
        EntryKind.EVENT if outcome == Outcome.QUEUED or operation.is_command else EntryKind.TRANSFER
    )
    for operation, outcome in product(Operation, Outcome)
    if outcome != Outcome.QUEUED or operation == Operation.TRANSFER
}
_unpack_header = struct.Struct("<BQQQ").unpack_from
_unpack_u64 = struct.Struct("<Q").unpack_from
_unpack_result = struct.Struct(f"<{DIGEST_SIZE}s{DIGEST_SIZE}sBQQq").unpack


def _parse_string(encoded: bytes, offset: int) -> tuple[str, int]:
    """Also returns the offset of the next field, whose parser detects a truncated string."""
    end_offset = offset + 1 + encoded[offset]
    return encoded[offset + 1 : end_offset].decode("utf-8", "replace"), end_offset


def _parse_transfer(encoded: bytes, kind: EntryKind) -> ExecutedTransfer:
    """Raises IndexError or struct.error unless `encoded` has exactly the size of its fields."""
    member, offset = _parse_string(encoded, BODY_OFFSET)
    if (operation := _OPERATIONS.get(encoded[offset])) is None:
        raise InvalidArgumentError(f"the leaf has the unknown Operation {encoded[offset]}")
    reference, offset = _parse_string(encoded, offset + 1)
    (created_at,) = _unpack_u64(encoded, offset)
    debtor_account, offset = _parse_string(encoded, offset + 8)
    creditor_account, offset = _parse_string(encoded, offset)
    (amount_minor,) = _unpack_u64(encoded, offset)
    currency, offset = _parse_string(encoded, offset + 8)
    payload_digest, commitment, code, debtor_sequence, creditor_sequence, detail = _unpack_result(
        encoded[offset:]
    )
    if (outcome := _OUTCOMES.get(code)) is None:
        raise InvalidArgumentError(f"the leaf has the unknown Outcome {code}")
    if _VALID_KINDS.get((operation, outcome)) is not kind:
        raise InvalidArgumentError(
            f"entry kind {kind.name} cannot have operation {operation.name} with outcome {outcome.name}"
        )
    # The leaf's salt occupies the field that the entry does not use.
    if (operation, outcome) in _DETAIL_RESULTS:
        creditor_sequence = 0
    else:
        detail = 0
    return ExecutedTransfer(
        member,
        operation,
        reference,
        decode_time(created_at),
        debtor_account,
        creditor_account,
        amount_minor,
        currency,
        payload_digest,
        commitment,
        outcome,
        debtor_sequence,
        creditor_sequence,
        detail,
    )


def _parse_opaque_body(encoded: bytes) -> bytes:
    reader = ByteReader(encoded[BODY_OFFSET:])
    body = reader.read_bytes()
    reader.expect_end()
    return body


def parse_leaf(encoded: bytes) -> Leaf:
    if (tag := encoded[:KIND_OFFSET]) != LEAF_TAG:
        raise InvalidArgumentError(f"the leaf tag is {tag!r}, expected {LEAF_TAG!r}")
    body: ExecutedTransfer | bytes
    try:
        code, term, index, ledger_time = _unpack_header(encoded, KIND_OFFSET)
        if (kind := _KINDS.get(code)) is None:
            raise InvalidArgumentError(f"the leaf has the unknown EntryKind {code}")
        body = _parse_transfer(encoded, kind) if kind in _TRANSFER_KINDS else _parse_opaque_body(encoded)
    except (IndexError, struct.error):
        raise InvalidArgumentError(
            f"the leaf of {len(encoded)} bytes is truncated, or has trailing bytes"
        ) from None
    return Leaf(kind, TransactionId(term, index), decode_time(ledger_time), body)
