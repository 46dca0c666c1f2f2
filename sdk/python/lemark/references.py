"""Finds the spelling and the created_at under which the ledger knows a reference.

New transfers are stored under normalize_reference. Replicas accept any spelling, so a transfer that is stored
under exactly the caller's spelling takes precedence.
"""

from collections.abc import Iterable
from dataclasses import replace
from datetime import datetime, timedelta, timezone

from .answers import Answer, Status
from .connections import Connections, RetrySchedule
from .errors import ReusedReferenceError
from .reader import MAX_QUERY_COUNT, read_references
from .receipt import Receipt
from .transfer import Transfer, is_valid_name, normalize_reference

# A transfer as it is sent and, if the client chose its time, the commit index of the lookup.
ResolvedTransfer = tuple[Transfer, int | None]


def list_spellings(reference: str) -> list[str]:
    """In order of precedence. The last is the normalised one."""
    normalized = normalize_reference(reference) or reference
    return [reference, normalized] if reference != normalized and is_valid_name(reference) else [normalized]


def _find_originals(
    connections: Connections, member: str, references: Iterable[str], deadline: float
) -> dict[str, Answer]:
    """Waits while one is pending."""
    answers = dict.fromkeys(references, Answer(Status.PENDING))
    schedule = RetrySchedule(deadline, connections.is_closed)
    attempts = iter(schedule)
    while pending := [reference for reference, answer in answers.items() if answer.status == Status.PENDING]:
        next(attempts)
        for offset in range(0, len(pending), MAX_QUERY_COUNT):
            group = pending[offset : offset + MAX_QUERY_COUNT]
            answers.update(zip(group, read_references(connections, member, group, deadline)))
        schedule.last_failure = "an earlier transfer with the same reference is still pending"
    return answers


def _require_inside_window(original: Receipt, window_seconds: int) -> None:
    """Beyond it, the caller may as well mean a new payment, such as the next month's rent."""
    transfer = original.transfer
    if datetime.now(timezone.utc) - transfer.created_at > timedelta(seconds=window_seconds):
        raise ReusedReferenceError(
            f"reference {transfer.reference!r} was already used before the duplicate window, by the "
            f"{'settled' if original.is_settled else 'rejected'} transaction {original.leaf.transaction_id}, "
            "so this request moved no money. To get that transfer's receipt, repeat the request with "
            f"created_at {transfer.created_at.isoformat()}. "
            "To make a new payment, use a new reference, or set created_at to the current time"
        )


def resolve_transfers(
    connections: Connections, member: str, transfers: list[Transfer], deadline: float, were_unused: bool
) -> list[ResolvedTransfer]:
    """With `were_unused`, an earlier lookup of the same call has found no use, so any use is a retry's."""
    if all(item.created_at and normalize_reference(item.reference) == item.reference for item in transfers):
        return [(transfer, None) for transfer in transfers]
    spellings = [list_spellings(item.reference)[: -1 if item.created_at else None] for item in transfers]
    answers = _find_originals(connections, member, (text for texts in spellings for text in texts), deadline)
    now = datetime.now(timezone.utc)

    def resolve_transfer(transfer: Transfer, lookups: list[Answer]) -> ResolvedTransfer:
        if original := next((answer.receipt for answer in lookups if answer.receipt), None):
            if transfer.created_at is None and not were_unused:
                _require_inside_window(original, connections.verifier.configuration.duplicate_window_seconds)
            created_at = transfer.created_at or original.transfer.created_at
            return replace(transfer, reference=original.transfer.reference, created_at=created_at), None
        reference = normalize_reference(transfer.reference)
        lookup_index = None if transfer.created_at else min(answer.commit_index for answer in lookups)
        return replace(transfer, reference=reference, created_at=transfer.created_at or now), lookup_index

    return [
        resolve_transfer(transfer, [answers[text] for text in texts])
        for transfer, texts in zip(transfers, spellings)
    ]
