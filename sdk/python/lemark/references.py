"""Finds the spelling and the created_at under which the ledger knows a reference.

New transfers are stored under normalize_reference. Replicas accept any spelling, so a transfer that is stored
under exactly the caller's spelling takes precedence within its duplicate window. A UUID names one payment at
any age.

A first attempt lets replicas check the reference. Only if that finds a possible use is it looked up.
"""

import time
from collections.abc import Iterable, Iterator
from dataclasses import replace
from datetime import datetime, timedelta, timezone
from hashlib import sha256
from operator import attrgetter

from .answers import Answer, Status
from .connections import Connections, RetrySchedule
from .encoding import to_microseconds
from .errors import InvalidArgumentError, ReusedReferenceError
from .reader import MAX_QUERY_COUNT, read_references, read_status
from .receipt import Receipt
from .transfer import Transfer, is_uuid, is_valid_name, normalize_reference
from .v1.ledger_pb2 import GetStatusRequest, SubmitRequest

# A transfer as it is sent, its created_at, the replica's check of its reference, the commit index of a
# lookup that has found the reference unused, and the error that replaces EXPIRED.
ResolvedTransfer = tuple[Transfer, datetime, int, int | None, InvalidArgumentError | None]
# The lookup can also end a call, without a submission.
Resolution = ResolvedTransfer | Answer | InvalidArgumentError

_get_money_fields = attrgetter("operation", "debtor_account", "creditor_account", "amount_minor", "currency")


def select_check(transfer: Transfer) -> int:
    """For a first attempt with a normalised reference."""
    is_unique = transfer.created_at is None or is_uuid(transfer.reference)
    return SubmitRequest.ANY_AGE if is_unique else SubmitRequest.SPELLINGS


def list_spellings(reference: str) -> list[str]:
    """In order of precedence. The last is the normalised one."""
    normalized = normalize_reference(reference) or reference
    return [reference, normalized] if reference != normalized and is_valid_name(reference) else [normalized]


def _is_expired_use(original: Receipt, created_at: datetime | None, window_start: datetime) -> bool:
    """True if the use at `created_at`, or else the latest, can be a later one than `original`."""
    fields = original.transfer
    is_reusable = not is_uuid(normalize_reference(fields.reference))
    return is_reusable and fields.created_at < min(window_start, created_at or window_start)


def is_expired_spelling(original: Receipt, created_at: datetime | None, window_start: datetime) -> bool:
    """True if the use at `created_at`, or else the latest, can be a later one in the normalised spelling."""
    spelling = original.transfer.reference
    return spelling != normalize_reference(spelling) and _is_expired_use(original, created_at, window_start)


def select_answer(answers: Iterable[Answer], created_at: datetime | None, window_start: datetime) -> Answer:
    """`answers` are those for list_spellings. Takes only as many as it needs."""
    expired_answer, expired_index = None, 0
    for answer in answers:
        if answer.receipt and is_expired_spelling(answer.receipt, created_at, window_start):
            expired_answer, expired_index = answer, answer.receipt.index
        elif answer.pending_id or (answer.receipt and answer.receipt.index > expired_index):
            return answer
    return expired_answer or answer


def _find_originals(
    connections: Connections, member: str, references: Iterable[str], timeout: float
) -> dict[str, Answer]:
    """Waits while one is pending. Each group of lookups has its own `timeout`, and so has that wait."""
    answers = dict.fromkeys(references, Answer(Status.PENDING))
    attempts: Iterator[float] | None = None
    while pending := [reference for reference, answer in answers.items() if answer.status == Status.PENDING]:
        if attempts:
            next(attempts)
        for offset in range(0, len(pending), MAX_QUERY_COUNT):
            group = pending[offset : offset + MAX_QUERY_COUNT]
            answers.update(zip(group, read_references(connections, member, group, timeout)))
        if not attempts:
            schedule = RetrySchedule(time.monotonic() + timeout, connections.is_closed)
            schedule.last_failure = "an earlier transfer with the same reference is still pending"
            attempts = iter(schedule)
    return answers


def create_other_content_error(original: Receipt) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"reference {original.transfer.reference!r} belongs to transaction {original.leaf.transaction_id}, "
        "with other content"
    )


def _create_reused_reference_error(original: Receipt) -> ReusedReferenceError:
    transfer = original.transfer
    return ReusedReferenceError(
        f"reference {transfer.reference!r} was already used before the duplicate window, by the "
        f"{'settled' if original.is_settled else 'rejected'} transaction {original.leaf.transaction_id}, "
        "so this transfer moved no money. To get that transfer's receipt, repeat the request with "
        f"created_at {transfer.created_at.isoformat()}. "
        "To make a new payment, use a new reference"
        + ("" if is_uuid(transfer.reference.strip()) else ", or set created_at to the current time")
    )


def has_same_content(transfer: Transfer, original: Receipt) -> bool:
    fields = original.transfer
    return (
        _get_money_fields(transfer) == _get_money_fields(fields)
        and sha256(transfer.payload).digest() == fields.payload_digest
    )


def _resolve_used_reference(
    connections: Connections, transfer: Transfer, original: Receipt, timeout: float
) -> Resolution:
    fields = original.transfer
    transfer = replace(transfer, reference=fields.reference)
    created_at = transfer.created_at or fields.created_at
    if not is_uuid(fields.reference.strip()):
        return transfer, created_at, SubmitRequest.NONE, None, None
    if not has_same_content(transfer, original):
        # The ledger retains the original for as long as a created_at up to the original's can execute. So
        # the transfer cannot settle, whichever clock and duplicate window this client has.
        created_at = min(created_at, fields.created_at)
        return transfer, created_at, SubmitRequest.NONE, None, create_other_content_error(original)
    # A client without reference checks can have paid a UUID several times, and each use keeps its receipt.
    if created_at < fields.created_at:
        key = GetStatusRequest.Reference(
            member=fields.member, reference=fields.reference, created_at=to_microseconds(created_at)
        )
        use = read_status(connections, GetStatusRequest(reference=key), time.monotonic() + timeout).receipt
        if use and has_same_content(transfer, use):
            original = use
    return Answer(Status.COMMITTED, original, is_replay=True)


def _list_lookups(transfer: Transfer, is_first_attempt: bool) -> list[str]:
    spellings = list_spellings(transfer.reference)
    if transfer.created_at is None:
        return [] if is_first_attempt and len(spellings) == 1 else spellings
    return spellings if is_uuid(spellings[-1]) and not is_first_attempt else spellings[:-1]


def resolve_transfers(
    connections: Connections,
    member: str,
    transfers: list[Transfer],
    timeout: float,
    call_time: datetime,
    is_first_attempt: bool,
) -> list[Resolution]:
    """A use that was inside the duplicate window at `call_time` is that of an earlier attempt."""
    spellings = [_list_lookups(transfer, is_first_attempt) for transfer in transfers]
    answers = _find_originals(connections, member, (text for texts in spellings for text in texts), timeout)
    now = datetime.now(timezone.utc)
    window = timedelta(seconds=connections.verifier.configuration.duplicate_window_seconds)

    def resolve_transfer(transfer: Transfer, texts: list[str]) -> Resolution:
        created_at = transfer.created_at
        uses = (answers[text] for text in texts)
        if texts and (original := select_answer(uses, created_at, now - window).receipt):
            # The caller may as well mean a new payment, such as the next month's rent.
            if created_at is None and original.transfer.created_at < call_time - window:
                return _create_reused_reference_error(original)
            # Only a first attempt may disregard a use: the replica checks it against the actual window.
            is_checked = is_first_attempt and created_at is not None
            if not (is_checked and _is_expired_use(original, created_at, now - window)):
                return _resolve_used_reference(connections, transfer, original, timeout)
        reference = normalize_reference(transfer.reference)
        if reference != transfer.reference:
            transfer = replace(transfer, reference=reference)
        if is_first_attempt:
            return transfer, transfer.created_at or now, select_check(transfer), None, None
        lookup_index = answers[reference].commit_index if reference in texts else None
        return transfer, transfer.created_at or now, SubmitRequest.NONE, lookup_index, None

    return list(map(resolve_transfer, transfers, spellings))
