"""Client and offline receipt verifier for the Lemark settlement ledger."""

from .answers import Answer, Balance, SkipReason, Status
from .client import Client
from .configuration import Configuration
from .errors import (
    InvalidArgumentError,
    LemarkError,
    LostEntriesError,
    NotFoundError,
    PayloadLostError,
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
from .identity import Fingerprint, FingerprintKind, PaymentIdentity, TransferCondition
from .keys import Signer, load_signing_key
from .leaf import EntryKind, ExecutedTransfer, Leaf, Outcome, TransactionId
from .open_payments import OpenPayment, OpenPaymentList
from .payload import check_payload
from .payment_search import PaymentCandidate, PaymentSearch
from .proof_file import apply_proved_recoveries
from .queue_options import Mode, PaymentState, Priority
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
    "Fingerprint",
    "FingerprintKind",
    "InvalidArgumentError",
    "Leaf",
    "LemarkError",
    "LostEntriesError",
    "Mode",
    "NotFoundError",
    "OpenPayment",
    "OpenPaymentList",
    "Operation",
    "Outcome",
    "PayloadLostError",
    "PayloadMismatchError",
    "PaymentCandidate",
    "PaymentIdentity",
    "PaymentSearch",
    "PaymentState",
    "PermissionDeniedError",
    "Priority",
    "Receipt",
    "ReusedReferenceError",
    "RevokedCursorError",
    "Signer",
    "SkipReason",
    "Statement",
    "Status",
    "TransactionId",
    "Transfer",
    "TransferCondition",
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
