"""Holds the references of transfers in queue mode that are refused with AM05.

That refusal has no entry with the transfer's created_at. Without the mode, the transfer would execute once
its original has left the duplicate window.
"""

import time
from collections.abc import Callable
from datetime import datetime, timezone
from hashlib import sha256

from .answer_future import AnswerFuture
from .errors import UnavailableError
from .identity import CHECKED_CONDITION, has_queue_options
from .receipt import Receipt
from .submission import Submission, TransferSequence
from .transfer import Operation, Transfer, decode_transfer, encode_transfer, is_uuid

_LIST_PREFIX = "lemark-message/listed/"


def needs_hold(submission: Submission, original: Receipt) -> bool:
    return (
        has_queue_options(submission.condition)
        and submission.has_created_at
        and not is_uuid(submission.reference)
        and submission.created_at > original.transfer.created_at
    )


def hold_references(
    member: str, submissions: list[Submission], submit: Callable[[list[Submission]], object], deadline: float
) -> None:
    """Returns once each of `submissions` has a held reference, or has ended with the error of its hold."""
    futures = [AnswerFuture() for _ in submissions]
    sequence, now = TransferSequence(), datetime.now(timezone.utc)

    def create_hold(submission: Submission, future: AnswerFuture) -> Submission:
        # A postdated hold would not execute before its created_at.
        payload, created_at = f"{submission.reference}\n".encode(), min(submission.created_at, now)
        reference = _LIST_PREFIX + sha256(payload).hexdigest()[:32]
        currency = decode_transfer(submission.record).currency
        transfer = Transfer(reference, member, "", 0, currency, created_at, payload, Operation.OPEN_ACCOUNT)
        record, fields = encode_transfer(member, transfer, created_at)
        return Submission(
            reference=reference,
            created_at=created_at,
            record=record,
            fields=fields,
            condition=CHECKED_CONDITION,
            deliver_result=AnswerFuture.set_outcome,
            key=future,
            sequence=sequence,
            deadline=deadline,
            is_resolved_by_caller=True,
        )

    submit(list(map(create_hold, submissions, futures)))
    for submission, future in zip(submissions, futures):
        try:
            future.result(max(deadline - time.monotonic(), 0))
        except TimeoutError:
            submission.set_result(UnavailableError("the hold of a refused transfer's reference timed out"))
        except Exception as error:
            submission.set_result(error)
