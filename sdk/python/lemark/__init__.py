"""Client and offline receipt verifier for the Lemark settlement ledger."""

from .answers import Answer, Balance, Status
from .client import Client
from .configuration import Configuration
from .errors import (
    InvalidArgumentError,
    LemarkError,
    NotFoundError,
    PayloadMismatchError,
    PermissionDeniedError,
    ReusedReferenceError,
    RevokedCursorError,
    UnavailableError,
    UnknownConfigurationError,
    UnknownRecoveryWarning,
    VerificationError,
)
from .evidence import Evidence, verify_evidence
from .feed import TransferPage
from .keys import load_signing_key
from .leaf import EntryKind, ExecutedTransfer, Leaf, Outcome, TransactionId
from .payload import check_payload
from .proof_file import apply_proved_recoveries
from .receipt import Receipt
from .statement import Statement, verify_statement
from .transfer import Operation, Transfer, normalize_reference
from .verifier import Verifier

__all__ = [
    "Answer",
    "Balance",
    "Client",
    "Configuration",
    "EntryKind",
    "Evidence",
    "ExecutedTransfer",
    "InvalidArgumentError",
    "Leaf",
    "LemarkError",
    "NotFoundError",
    "Operation",
    "Outcome",
    "PayloadMismatchError",
    "PermissionDeniedError",
    "Receipt",
    "ReusedReferenceError",
    "RevokedCursorError",
    "Statement",
    "Status",
    "TransactionId",
    "Transfer",
    "TransferPage",
    "UnavailableError",
    "UnknownConfigurationError",
    "UnknownRecoveryWarning",
    "VerificationError",
    "Verifier",
    "apply_proved_recoveries",
    "check_payload",
    "load_signing_key",
    "normalize_reference",
    "verify_evidence",
    "verify_statement",
]
