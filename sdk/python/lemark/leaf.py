"""The entries of the ledger."""

from dataclasses import dataclass
from datetime import datetime
from enum import IntEnum
from typing import Any, NamedTuple, TypeVar

from .encoding import DIGEST_SIZE, ByteReader, encode_string
from .errors import InvalidArgumentError
from .transfer import Operation

Enumeration = TypeVar("Enumeration", bound=IntEnum)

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


def _read_enumerator(reader: ByteReader, enumeration: type[Enumeration]) -> Enumeration:
    value = reader.read_integer(1)
    try:
        return enumeration(value)
    except ValueError:
        raise InvalidArgumentError(f"the leaf has the unknown {enumeration.__name__} {value}") from None


def _read_result(reader: ByteReader, operation: Operation) -> dict[str, Any]:
    """Omits the leaf's salt, which occupies the field that the entry does not use."""
    outcome = _read_enumerator(reader, Outcome)
    uses_detail = outcome == Outcome.DUPLICATE or operation.has_detail
    return {
        "outcome": outcome,
        "debtor_sequence": reader.read_integer(8),
        "creditor_sequence": reader.read_integer(8),
        "detail": reader.read_integer(8, signed=True),
    } | {"creditor_sequence" if uses_detail else "detail": 0}


def _read_transfer(reader: ByteReader) -> ExecutedTransfer:
    member = reader.read_string()
    operation = _read_enumerator(reader, Operation)
    return ExecutedTransfer(
        member=member,
        operation=operation,
        reference=reader.read_string(),
        created_at=reader.read_time(),
        debtor_account=reader.read_string(),
        creditor_account=reader.read_string(),
        amount_minor=reader.read_integer(8),
        currency=reader.read_string(),
        payload_digest=reader.read_raw(DIGEST_SIZE),
        signature_commitment=reader.read_raw(DIGEST_SIZE),
        **_read_result(reader, operation),
    )


def _check_entry_kind(kind: EntryKind, transfer: ExecutedTransfer) -> None:
    operation, outcome = transfer.operation, transfer.outcome
    is_queued = outcome == Outcome.QUEUED
    if (kind == EntryKind.EVENT) != (is_queued or operation.is_command) or (
        is_queued and operation != Operation.TRANSFER
    ):
        raise InvalidArgumentError(
            f"entry kind {kind.name} cannot have operation {operation.name} with outcome {outcome.name}"
        )


def parse_leaf(encoded: bytes) -> Leaf:
    reader = ByteReader(encoded)
    if (tag := reader.read_raw(len(LEAF_TAG))) != LEAF_TAG:
        raise InvalidArgumentError(f"the leaf tag is {tag!r}, expected {LEAF_TAG!r}")
    kind = _read_enumerator(reader, EntryKind)
    leaf = Leaf(
        kind,
        TransactionId(reader.read_integer(8), reader.read_integer(8)),
        reader.read_time(),
        _read_transfer(reader) if kind in (EntryKind.TRANSFER, EntryKind.EVENT) else reader.read_bytes(),
    )
    reader.expect_end()
    if isinstance(leaf.body, ExecutedTransfer):
        _check_entry_kind(kind, leaf.body)
    return leaf
