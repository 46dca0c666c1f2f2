"""Client and offline receipt verifier for the Lemark settlement ledger."""

from .answers import Answer, Balance, Status
from .client import Client
from .configuration import Configuration
from .errors import (
    InvalidArgumentError,
    LemarkError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
    UnknownConfigurationError,
    VerificationError,
)
from .keys import load_signing_key
from .leaf import EntryKind, ExecutedTransfer, Leaf, Outcome, TransactionId
from .receipt import Receipt
from .transfer import Operation, Transfer
from .verifier import Verifier

__all__ = [
    "Answer",
    "Balance",
    "Client",
    "Configuration",
    "EntryKind",
    "ExecutedTransfer",
    "InvalidArgumentError",
    "Leaf",
    "LemarkError",
    "NotFoundError",
    "Operation",
    "Outcome",
    "PermissionDeniedError",
    "Receipt",
    "Status",
    "TransactionId",
    "Transfer",
    "UnavailableError",
    "UnknownConfigurationError",
    "VerificationError",
    "Verifier",
    "load_signing_key",
]
