"""The results of requests."""

from dataclasses import dataclass, field
from enum import IntEnum

from .leaf import TransactionId
from .receipt import Receipt
from .transfer import Transfer


class Status(IntEnum):
    UNKNOWN = 0
    PENDING = 1
    COMMITTED = 2  # Settled or rejected: the receipt has the outcome.
    INVALID = 3  # Only by transaction ID. A retry may settle the transfer under another ID.
    EXPIRED = 4  # Only by reference. The transfer is too old, and will never execute.


@dataclass(slots=True)
class Answer:
    status: Status
    receipt: Receipt | None = None  # Set exactly if the status is COMMITTED.
    pending_id: TransactionId | None = None
    # Of a submission: an earlier call has executed the transfer, and this one has moved no money.
    is_replay: bool = False
    commit_index: int = field(default=0, compare=False)  # Of a status query: the state that it has read.

    @property
    def is_settled(self) -> bool:
        return self.receipt is not None and self.receipt.is_settled


@dataclass(slots=True, kw_only=True)
class UnsentTransfer(Answer):
    """Internal: the reference may have been used. `transfer` has the spelling to look up."""

    transfer: Transfer


@dataclass(frozen=True)
class Balance:
    balance_minor: int
    debit_cap_minor: int
    sequence: int  # The number of settled transfers of the account.
    commit_index: int
