"""The results of requests."""

from dataclasses import dataclass, field
from enum import IntEnum

from .leaf import TransactionId
from .receipt import Receipt


class Status(IntEnum):
    UNKNOWN = 0
    PENDING = 1
    COMMITTED = 2  # Settled or rejected: the receipt has the outcome.
    INVALID = 3  # Only by transaction ID. A retry may settle the transfer under another ID.
    EXPIRED = 4  # Only by reference. The transfer is too old, and will never execute.


class SkipReason(IntEnum):
    REFERENCE_USED = 1
    SEARCH_REQUIRED = 2


@dataclass(slots=True)
class Answer:
    status: Status
    receipt: Receipt | None = None  # Set exactly if the status is COMMITTED.
    pending_id: TransactionId | None = None
    # Of a submission: an earlier call has executed the transfer, and this one has moved no money.
    is_replay: bool = False
    commit_index: int = field(default=0, compare=False)  # Of a status query: the state that it has read.
    skip_reason: SkipReason | None = None  # Of a transfer with a condition, with the status UNKNOWN.

    @property
    def is_settled(self) -> bool:
        return self.receipt is not None and self.receipt.is_settled


@dataclass(frozen=True)
class Balance:
    balance_minor: int
    debit_cap_minor: int
    sequence: int  # The number of settled transfers of the account.
    commit_index: int
