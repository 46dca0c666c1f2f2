"""The results of requests."""

from dataclasses import dataclass, field
from enum import IntEnum

from .leaf import ExecutedTransfer, Outcome, TransactionId
from .queue_options import PaymentState
from .receipt import Receipt


class Status(IntEnum):
    UNKNOWN = 0
    PENDING = 1  # Not yet committed, or else an open payment, which has a payment_state.
    COMMITTED = 2  # Settled or rejected: the receipt has the outcome.
    INVALID = 3  # Only by transaction ID. A retry may settle the transfer under another ID.
    EXPIRED = 4  # Only by reference. The transfer is too old, and will never execute.


class SkipReason(IntEnum):
    REFERENCE_USED = 1
    SEARCH_REQUIRED = 2


@dataclass(slots=True)
class Answer:
    status: Status
    receipt: Receipt | None = None  # Set exactly if the status is COMMITTED, or the payment is open.
    pending_id: TransactionId | None = None
    # Of a submission: an earlier call has executed the transfer, and this one has moved no money.
    is_replay: bool = False
    commit_index: int = field(default=0, compare=False)  # Of a status query: the state that it has read.
    skip_reason: SkipReason | None = None  # Of a transfer with a condition, with the status UNKNOWN.
    payment_state: PaymentState | None = None  # Set exactly for an open payment, with its opening event.

    @property
    def is_open(self) -> bool:
        """Whether the payment waits in the queue: it has neither settled nor been rejected."""
        return self.payment_state is not None

    @property
    def is_cancelled(self) -> bool:
        """Whether a cancellation has taken effect, so that the payment can never settle."""
        if self.is_open:
            return self.payment_state == PaymentState.CANCELLING
        body = self.receipt.leaf.body if self.receipt else None
        return isinstance(body, ExecutedTransfer) and body.outcome == Outcome.CANCELLED

    @property
    def is_settled(self) -> bool:
        return self.receipt is not None and self.receipt.is_settled


@dataclass(frozen=True)
class Balance:
    balance_minor: int
    debit_cap_minor: int
    sequence: int  # The number of settled transfers of the account.
    commit_index: int
