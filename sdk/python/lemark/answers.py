"""The results of requests."""

from dataclasses import dataclass, field
from enum import IntEnum

from .batch_attempts import BatchAttempts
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
    attempts: BatchAttempts  # One of them may still execute it.


def resolve_own_replay(result: Answer | Exception, unsent_transfers: list[UnsentTransfer]) -> None:
    """Clears is_replay if an attempt of the same call, which then came back unsent, executed the transfer."""
    if isinstance(result, Answer) and result.receipt and result.is_replay:
        receipt = result.receipt
        result.is_replay = all(item.attempts.resolve_replay(receipt, True) for item in unsent_transfers)


@dataclass(frozen=True)
class Balance:
    balance_minor: int
    debit_cap_minor: int
    sequence: int  # The number of settled transfers of the account.
    commit_index: int
