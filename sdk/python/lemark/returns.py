"""The requests that concern a settled payment. The `detail` of an accepted one is that payment's index."""

import json
import re
import secrets
from dataclasses import replace
from datetime import datetime

from .connections import Connections
from .errors import InvalidArgumentError, NotFoundError, PermissionDeniedError
from .open_payments import compute_payment_digest
from .reader import read_reference
from .receipt import Receipt
from .transfer import Operation, Transfer

# A replica refuses a query with this both if the transfer does not exist and if it is between other members.
_FOREIGN_TRANSFER_TEXT = "read a transfer that it is not party to"


def _can_be_returned(receipt: Receipt) -> bool:
    return receipt.is_settled and receipt.transfer.operation == Operation.TRANSFER


def find_payment(
    connections: Connections,
    payer: str,
    reference: str,
    created_at: datetime | None,
    payee: str | None,
    deadline: float,
) -> Receipt:
    """Raises NotFoundError unless the payment has settled, and credits `payee` if that is set."""
    try:
        receipt = read_reference(connections, payer, reference, created_at, deadline).receipt
    except PermissionDeniedError as error:
        if _FOREIGN_TRANSFER_TEXT not in str(error):
            raise
        receipt = None
    if receipt and _can_be_returned(receipt):
        if payee in (None, receipt.transfer.creditor_account.partition("/")[0]):
            return receipt
    recipient = f" to {payee}" if payee else ""
    raise NotFoundError(f"{payer} has no settled payment{recipient} with the reference {reference!r}")


def _create_request(operation: Operation, payment: Receipt, reason: str, **fields: str) -> Transfer:
    """The payload names the payment, so that the same reference for another payment is no replay."""
    if not _can_be_returned(payment):
        raise InvalidArgumentError(f"transaction {payment.leaf.transaction_id} is not a settled transfer")
    if not re.fullmatch("([A-Z0-9]{4})?", reason):
        raise InvalidArgumentError(f"reason {reason!r} is not an ISO 20022 code, such as DUPL")
    fields = {"payment_digest": compute_payment_digest(payment).hex(), **fields}
    payload = json.dumps(fields | ({"reason": reason} if reason else {}), separators=(",", ":"))
    sender, recipient = payment.transfer.creditor_account, payment.transfer.debtor_account
    if operation == Operation.RECALL_PAYMENT:
        sender, recipient = recipient, sender
    return Transfer(
        secrets.token_hex(16),
        sender,
        recipient,
        0,
        payment.transfer.currency,
        payload=payload.encode(),
        operation=operation,
        original_receipt=payment.format_text(),
    )


def create_return_request(
    payment: Receipt, amount_minor: int | None = None, reference: str | None = None, reason: str = ""
) -> Transfer:
    """The default amount is the whole payment. `reason` is an ISO 20022 code, such as FOCR after a recall.

    The default reference depends only on the payment, so a repetition is a replay. A further return needs
    its own.
    """
    return replace(
        _create_request(Operation.RETURN_PAYMENT, payment, reason),
        reference=reference or "RTR-" + compute_payment_digest(payment).hex()[:30],
        amount_minor=payment.transfer.amount_minor if amount_minor is None else amount_minor,
    )


def create_recall_request(payment: Receipt, reason: str = "") -> Transfer:
    return _create_request(Operation.RECALL_PAYMENT, payment, reason)


def create_recall_refusal(payment: Receipt, reason: str = "") -> Transfer:
    return _create_request(Operation.ANSWER_RECALL, payment, reason, status="RJCR")
