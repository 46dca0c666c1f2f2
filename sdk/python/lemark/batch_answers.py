"""Turns the responses to a batch, and the lookups that they require, into the results of its transfers."""

import struct
import time
from collections.abc import Iterator
from dataclasses import replace

from .answers import Answer, SkipReason, Status
from .configuration import Replica
from .connections import Connections
from .encoding import DIGEST_SIZE
from .errors import LemarkError, LostEntriesError, PermissionDeniedError, UnavailableError, VerificationError
from .identity import UNCHECKED_CONDITION
from .leaf import BODY_OFFSET, LEAF_TAG, OUTCOME_OFFSET, EntryKind
from .originals import OriginalResolver, create_other_content_error, find_reuse_error, has_same_content
from .queue_options import PaymentState
from .reader import MAX_QUERY_COUNT, read_references
from .receipt import Receipt
from .stream_order import StreamOrder
from .submission import Submission
from .submission_queue import SubmissionQueue
from .transfer import decode_transfer, is_uuid, normalize_reference
from .transfer_batch import TransferBatch
from .v1 import ledger_pb2

_TRANSFER_LEAF_PREFIX = LEAF_TAG + bytes([EntryKind.TRANSFER])
_pack_leaf_header = struct.Struct("<QQQ").pack
_pack_leaf_result = struct.Struct("<BQQq").pack
_PREFIX_END = len(_TRANSFER_LEAF_PREFIX)
_FIELDS_END = OUTCOME_OFFSET - DIGEST_SIZE
# Reading a member of an enumeration is slow.
_COMMITTED = Status.COMMITTED
_SKIP_REASONS = frozenset(SkipReason)

# What one replica reports, without proof, about the transfers that have no entry. None stands for EXPIRED.
Skips = dict[int, SkipReason | None]


def _restore_leaves(batch: TransferBatch, run: ledger_pb2.SubmitResponse.ReceiptRun) -> None:
    """Encodes the leaves that the latest attempt has created. They are verified like any others."""
    compact, commitment = run.compact_leaves, batch.attempts.commitments[-1]
    term, ledger_time = compact.term, compact.ledger_time
    columns = compact.outcomes, compact.debtor_sequences, compact.creditor_sequences, compact.details
    pairs = zip(batch.submissions[run.first_offset :], map(_pack_leaf_result, *columns))
    try:
        for index, (submission, result) in enumerate(pairs, run.receipts.first_index):
            header = _TRANSFER_LEAF_PREFIX + _pack_leaf_header(term, index, ledger_time)
            run.receipts.leaves.append(b"".join((header, submission.fields, commitment, result)))
    except struct.error as error:
        raise VerificationError(f"compact_leaves has a field out of range: {error}") from None


def _matches_in_any_spelling(submission: Submission, receipt: Receipt) -> bool:
    transfer = decode_transfer(submission.record)
    return receipt.transfer.created_at == submission.created_at and has_same_content(transfer, receipt)


def _repeats_entry(submission: Submission, receipt: Receipt) -> bool:
    if submission.has_created_at and not is_uuid(submission.reference):
        return _matches_in_any_spelling(submission, receipt)
    return has_same_content(decode_transfer(submission.record), receipt)


class BatchAnswers:
    """Thread-safe, for distinct batches."""

    def __init__(
        self,
        connections: Connections,
        member: str,
        order: StreamOrder,
        queue: SubmissionQueue,
        resolver: OriginalResolver,
    ) -> None:
        self._connections = connections
        self._member = member
        self._order = order
        self._queue = queue
        self._resolver = resolver

    def deliver_receipts(
        self, source: Replica, batch: TransferBatch, response: ledger_pb2.SubmitResponse
    ) -> Skips:
        skips: Skips = dict.fromkeys(response.expired_offsets)
        for skipped in response.skipped_transfers:
            if skipped.reason in _SKIP_REASONS:
                skips[skipped.offset] = SkipReason(skipped.reason)
        executed_submissions, final_receipts = [], []
        for run in response.receipts:
            if run.HasField("compact_leaves"):
                _restore_leaves(batch, run)
            receipts = self._connections.verify_range(source, run.receipts)
            pairs = zip(batch.submissions[run.first_offset :], receipts)
            for offset, (submission, receipt) in enumerate(pairs, run.first_offset):
                leaf = receipt.leaf_bytes
                is_equal = (
                    leaf[BODY_OFFSET:_FIELDS_END] == submission.fields
                    and leaf[:_PREFIX_END] == _TRANSFER_LEAF_PREFIX
                )
                if not is_equal and not self._check_unequal_receipt(submission, receipt):
                    # A transfer from before the duplicate window gets the original's receipt, not AM05.
                    skips[offset] = None
                elif not is_equal and receipt.is_opening_event:
                    self._deliver_opening_event(batch, submission, receipt)
                elif not submission.is_answered:
                    submission.set_result(
                        Answer(_COMMITTED, receipt, None, batch.attempts.resolve_replay(receipt))
                    )
                    if is_equal:
                        executed_submissions.append(submission)
                        final_receipts.append(receipt)
        self._queue.answer_repetitions(executed_submissions, final_receipts)
        self._resolve_originals(
            batch, [item for item in batch.submissions if item.opening_event and not item.is_answered]
        )
        if batch.attempts.claimed_transfers:
            self._order.remove_batch(batch.open_batch, has_entry=True)
        return {offset: reason for offset, reason in skips.items() if offset < len(batch.submissions)}

    def _deliver_opening_event(self, batch: TransferBatch, submission: Submission, receipt: Receipt) -> None:
        """A retry gets the opening event even after the payment has ended, so it needs a lookup."""
        if submission.is_answered:
            return
        if batch.attempts.resolve_replay(receipt):
            submission.opening_event = receipt
        else:
            submission.set_result(Answer(Status.PENDING, receipt, payment_state=PaymentState.QUEUED))

    def _check_unequal_receipt(self, submission: Submission, receipt: Receipt) -> bool:
        """Returns whether only the kind or the spelling differs. Raises for another reference."""
        fields = receipt.transfer
        if fields.member != self._member or normalize_reference(fields.reference) != submission.reference:
            raise VerificationError(f"the receipt for {submission.reference!r} is that of another transfer")
        return _matches_in_any_spelling(submission, receipt)

    def deliver_skips(self, source: Replica, batch: TransferBatch, skips: Skips) -> None:
        used_submissions, old_submissions = [], []
        for offset, reason in sorted(skips.items()):
            if (submission := batch.submissions[offset]).is_answered:
                continue
            if reason is None:
                old_submissions.append(submission)
            elif submission.expiry_error:
                submission.set_result(submission.expiry_error)
            elif submission.is_resolved_by_caller:
                submission.set_result(Answer(Status.UNKNOWN, skip_reason=reason))
            else:
                used_submissions.append(submission)
        self._resolve_originals(batch, used_submissions)
        for submission, answer in self._read_statuses(batch, old_submissions, source):
            self._deliver_expiry(batch, submission, answer)

    def _read_statuses(
        self, batch: TransferBatch, submissions: list[Submission], expiry_source: Replica | None = None
    ) -> Iterator[tuple[Submission, Answer | LostEntriesError]]:
        for offset in range(0, len(submissions), MAX_QUERY_COUNT):
            group = submissions[offset : offset + MAX_QUERY_COUNT]
            keys = [(item.reference, item.created_at) for item in group]
            timeout = batch.deadline - time.monotonic()
            answers = read_references(self._connections, self._member, keys, timeout, expiry_source)
            yield from zip(group, answers)

    def answer_denied_batch(self, batch: TransferBatch, denial: PermissionDeniedError) -> LemarkError:
        """Delivers the receipts of transfers that have executed before. Returns the error for the others."""
        unanswered = [item for item in batch.submissions if not item.is_answered]
        try:
            for submission, answer in self._read_statuses(batch, unanswered):
                if isinstance(answer, LostEntriesError):
                    submission.set_result(answer)
                elif answer.receipt and _repeats_entry(submission, answer.receipt):
                    is_replay = batch.attempts.resolve_replay(answer.receipt)
                    error = find_reuse_error(self._connections, submission, answer.receipt)
                    submission.set_result(error or replace(answer, is_replay=is_replay))
                elif answer.pending_id:
                    submission.fail_sequence(UnavailableError(f"its entry is still pending, and {denial}"))
        except PermissionDeniedError:
            if batch.has_open_attempt:
                return UnavailableError(f"an earlier attempt may have executed, but now {denial}")
        return denial

    def end_lost_submissions(self, batch: TransferBatch) -> None:
        """The error of a response can be that of any of its unanswered transfers."""
        unanswered = [item for item in batch.submissions if not item.is_answered]
        for submission, answer in self._read_statuses(batch, unanswered):
            if isinstance(answer, LostEntriesError):
                submission.set_result(answer)

    def _resolve_originals(self, batch: TransferBatch, submissions: list[Submission]) -> None:
        """The resolver gets copies, so that `batch` counts these as answered."""
        self._resolver.add_submissions(
            [
                replace(item, skipped_attempts=(*item.skipped_attempts, batch.attempts), is_answered=False)
                for item in submissions
                if item.claim_result()
            ]
        )

    def _deliver_expiry(
        self, batch: TransferBatch, submission: Submission, answer: Answer | LostEntriesError
    ) -> None:
        if isinstance(answer, LostEntriesError):
            submission.set_result(answer)
        elif answer.receipt is None:
            if answer.status == Status.EXPIRED:
                submission.set_result(submission.expiry_error or answer)
        elif submission.is_resolved_by_caller:
            submission.set_result(Answer(Status.UNKNOWN, skip_reason=SkipReason.REFERENCE_USED))
        elif submission.condition != UNCHECKED_CONDITION:
            self._resolve_originals(batch, [submission])
        elif _matches_in_any_spelling(submission, answer.receipt):
            submission.set_result(replace(answer, is_replay=batch.attempts.resolve_replay(answer.receipt)))
        else:
            submission.set_result(create_other_content_error(answer.receipt))
