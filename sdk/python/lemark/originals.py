"""Answers a checked transfer whose reference is used: with a replay, an AM05 receipt or an error."""

import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import replace
from datetime import datetime, timedelta
from hashlib import sha256
from operator import attrgetter

from .answers import Answer, Status
from .connections import Connections, RetrySchedule
from .encoding import DIGEST_SIZE
from .errors import InvalidArgumentError, LostEntriesError, ReusedReferenceError, UnavailableError
from .identity import UNCHECKED_CONDITION
from .leaf import BODY_OFFSET, OUTCOME_OFFSET
from .reader import MAX_QUERY_COUNT, ReferenceKey, read_reference, read_references
from .receipt import Receipt
from .reference_hold import hold_references, needs_hold
from .submission import ResultThread, Submission, TransferSequence
from .transfer import Transfer, decode_transfer, encode_transfer, is_uuid

# A replica interleaves the archive reads of a group, so a large one can get no answer within the timeout. A
# small one ends before it reveals a slow link. So a group has what the last rate permits in this share of it.
_GROUP_TIMEOUT_SHARE = 0.25
_MIN_GROUP_SIZE = 32
_get_money_fields = attrgetter("operation", "debtor_account", "creditor_account", "amount_minor", "currency")


def create_other_content_error(original: Receipt) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"reference {original.transfer.reference!r} belongs to transaction {original.leaf.transaction_id}, "
        "with other content"
    )


def _create_reused_reference_error(original: Receipt, is_permanent: bool) -> ReusedReferenceError:
    transfer = original.transfer
    return ReusedReferenceError(
        f"reference {transfer.reference!r} was already used before the duplicate window, by the "
        f"{original.outcome_name} transaction {original.leaf.transaction_id}, "
        "so this transfer moved no money. To get that transfer's receipt, repeat the request with "
        f"created_at {transfer.created_at.isoformat()}. "
        "To make a new payment, use a new reference"
        + ("" if is_permanent else ", or set created_at to the current time")
    )


def find_reuse_error(
    connections: Connections, submission: Submission, original: Receipt
) -> ReusedReferenceError | None:
    """Without a UUID and created_at, the caller may mean a new payment, such as the next month's rent."""
    window = timedelta(seconds=connections.verifier.configuration.duplicate_window_seconds)
    has_uuid, has_created_at = is_uuid(submission.reference), submission.has_created_at
    if (has_uuid and has_created_at) or submission.created_at - original.transfer.created_at <= window:
        return None
    return _create_reused_reference_error(original, has_uuid or has_created_at)


def has_same_content(transfer: Transfer, original: Receipt) -> bool:
    fields = original.transfer
    return (
        _get_money_fields(transfer) == _get_money_fields(fields)
        and sha256(transfer.payload).digest() == fields.payload_digest
    )


def _is_uncommitted(answer: Answer | LostEntriesError) -> bool:
    return isinstance(answer, Answer) and answer.status == Status.PENDING and not answer.is_open


def _create_replay_answer(status: Answer) -> Answer:
    return Answer(status.status, status.receipt, is_replay=True, payment_state=status.payment_state)


def read_payment_status(connections: Connections, opening_event: Receipt, deadline: float) -> Answer:
    """The answer has `opening_event` while its payment is open, and afterwards the final entry."""
    fields = opening_event.transfer
    schedule = RetrySchedule(deadline, connections.is_closed)
    schedule.last_failure = "the final entry of the payment is still pending"
    for _ in schedule:
        answer = read_reference(connections, fields.member, fields.reference, fields.created_at, deadline)
        if not _is_uncommitted(answer):
            break
    if not _has_payment(answer, opening_event):
        raise UnavailableError("a disaster recovery has discarded the payment; send it again")
    return answer


def _has_payment(answer: Answer, opening_event: Receipt) -> bool:
    fields = slice(BODY_OFFSET, OUTCOME_OFFSET - DIGEST_SIZE)
    receipt = answer.receipt
    return receipt is not None and receipt.leaf_bytes[fields] == opening_event.leaf_bytes[fields]


class OriginalResolver:
    """Has a thread for each sequence, so that no other transfer waits for its lookups in an archive."""

    def __init__(
        self, connections: Connections, member: str, resubmit: Callable[[list[Submission]], object]
    ) -> None:
        self._connections = connections
        self._member = member
        self._resubmit = resubmit
        # The waiting lists with their remaining seconds, of each sequence that has a worker.
        self._lists: dict[TransferSequence, deque[tuple[list[Submission], float]]] = {}
        self._changed = threading.Condition()

    def add_submissions(self, submissions: list[Submission]) -> None:
        by_sequence: dict[TransferSequence, list[Submission]] = {}
        for submission in submissions:
            by_sequence.setdefault(submission.sequence, []).append(submission)
        for sequence, items in by_sequence.items():
            remaining_seconds = max(item.deadline for item in items) - time.monotonic()
            with self._changed:
                if sequence not in self._lists:
                    self._lists[sequence] = deque()
                    worker = ResultThread(target=self._run_worker, name="lemark-lookup", args=[sequence])
                    worker.daemon = True
                    worker.start()
                self._lists[sequence].append((items, remaining_seconds))

    def join_workers(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._lists)

    def _run_worker(self, sequence: TransferSequence) -> None:
        while True:
            with self._changed:
                if not (lists := self._lists[sequence]):
                    del self._lists[sequence]
                    return self._changed.notify_all()
                submissions, remaining_seconds = lists.popleft()
            try:
                self._resolve_list(submissions, remaining_seconds)
            except Exception as error:  # A caller waits for each result, so no error may end the thread.
                # Each waiting lookup would take another timeout.
                with self._changed:
                    submissions = [*submissions, *(item for items, _ in lists for item in items)]
                    lists.clear()
                for submission in submissions:
                    submission.set_result(error)

    def _resolve_list(self, submissions: list[Submission], remaining_seconds: float) -> None:
        group_size = _MIN_GROUP_SIZE
        while group := submissions[:group_size]:
            submissions, start_time = submissions[group_size:], time.monotonic()
            self._resolve_group(group, remaining_seconds)
            rate = len(group) / (time.monotonic() - start_time)
            group_size = int(rate * remaining_seconds * _GROUP_TIMEOUT_SHARE)
            group_size = min(max(group_size, _MIN_GROUP_SIZE), MAX_QUERY_COUNT)

    def _resolve_group(self, group: list[Submission], remaining_seconds: float) -> None:
        """The time for other transfers' lookups does not count, or a long list could never be repeated."""
        deadline = time.monotonic() + remaining_seconds
        answers = self._read_originals(group, remaining_seconds)
        refused = [
            item
            for item, status in zip(group, answers)
            if isinstance(status, Answer) and status.receipt and needs_hold(item, status.receipt)
        ]
        if refused:
            hold_references(self._member, refused, self._resubmit, time.monotonic() + remaining_seconds)
        if len(group) > 1:
            deadline = time.monotonic() + remaining_seconds
        for submission, answer in zip(group, answers):
            if submission.is_answered:  # Its hold has failed.
                continue
            submission.deadline = deadline
            # Without one, the skip was false, or a disaster recovery has discarded the original since.
            if isinstance(answer, LostEntriesError):
                submission.set_result(answer)
                continue
            try:
                if submission.opening_event is not None:
                    self._report_payment(submission, submission.opening_event, answer)
                elif answer.receipt:
                    self._apply_original(submission, answer.receipt, answer)
            except LostEntriesError as error:
                submission.set_result(error)
        self._resubmit([submission for submission in group if not submission.is_answered])

    def _read_originals(self, group: list[Submission], timeout: float) -> list[Answer | LostEntriesError]:
        """Returns the latest use of each reference. If that may be lost, returns the use at created_at."""
        latest_uses = self._read_uses([(item.reference, None) for item in group], timeout)
        answers = [latest_uses[item.reference, None] for item in group]
        dated_keys = {
            index: (item.reference, item.created_at)
            for index, item in enumerate(group)
            if item.has_created_at and isinstance(answers[index], LostEntriesError)
        }
        dated_uses = self._read_uses(list(dated_keys.values()), timeout) if dated_keys else {}
        for index, key in dated_keys.items():
            if isinstance(use := dated_uses[key], Answer) and use.receipt:
                answers[index] = use
        return answers

    def _read_uses(
        self, keys: list[ReferenceKey], timeout: float
    ) -> dict[ReferenceKey, Answer | LostEntriesError]:
        def read_answers(keys: list[ReferenceKey]) -> dict[ReferenceKey, Answer | LostEntriesError]:
            return dict(zip(keys, read_references(self._connections, self._member, keys, timeout)))

        answers = read_answers(keys)
        schedule = RetrySchedule(time.monotonic() + timeout, self._connections.is_closed)
        schedule.last_failure = "an earlier transfer with the same reference is still pending"
        attempts = iter(schedule)
        while pending := [key for key, answer in answers.items() if _is_uncommitted(answer)]:
            next(attempts)
            answers.update(read_answers(pending))
        return answers

    def _report_payment(self, submission: Submission, opening_event: Receipt, status: Answer) -> None:
        """`status` is that of the latest use of the reference, which is nearly always the payment."""
        if not _has_payment(status, opening_event):
            status = read_payment_status(self._connections, opening_event, submission.deadline)
        submission.set_result(_create_replay_answer(status))

    def _apply_original(self, submission: Submission, original: Receipt, status: Answer) -> None:
        """Answers `submission`, or turns it into a duplicate that the ledger rejects with AM05."""
        transfer, fields = decode_transfer(submission.record), original.transfer
        if error := find_reuse_error(self._connections, submission, original):
            return submission.set_result(error)
        has_uuid, has_created_at = is_uuid(submission.reference), submission.has_created_at
        created_at = submission.created_at if has_created_at else fields.created_at
        is_equal = has_same_content(transfer, original)
        is_replay = is_equal and (has_uuid or created_at == fields.created_at)
        # The transfer can have got its answer before the original executed. Before format version 4, even a
        # UUID can have been paid several times, and each use keeps its own receipt.
        if created_at < fields.created_at and (is_replay or not has_uuid):
            use = read_reference(
                self._connections, self._member, submission.reference, created_at, submission.deadline
            )
            if use.status == Status.EXPIRED and not has_uuid:
                return submission.set_result(use)
            if use.receipt and has_same_content(transfer, use.receipt):
                if has_uuid or use.receipt.transfer.created_at == created_at:
                    status, is_replay = use, True
        if is_replay:
            return submission.set_result(_create_replay_answer(status))
        # With the original's content and time, it would be the original's retry.
        max_created_at = fields.created_at - timedelta(microseconds=is_equal)
        submission.expiry_error = create_other_content_error(original)
        self._convert_to_duplicate(submission, fields.reference, min(created_at, max_created_at))

    def _convert_to_duplicate(self, submission: Submission, reference: str, created_at: datetime) -> None:
        """The ledger retains the original for as long as a `created_at` up to the original's can execute.

        So the transfer cannot settle, whichever clock and duplicate window this client has.
        """
        transfer = replace(decode_transfer(submission.record), reference=reference)
        submission.record, submission.fields = encode_transfer(self._member, transfer, created_at)
        submission.created_at, submission.condition = created_at, UNCHECKED_CONDITION
