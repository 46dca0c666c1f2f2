"""Submits a list of transfers, and keeps the result of each if another one fails."""

import time
from collections.abc import Callable
from datetime import datetime, timezone
from queue import SimpleQueue

from .answers import Answer, Status
from .connections import Connections
from .errors import InvalidArgumentError, LemarkError, LostEntriesError, UnavailableError, VerificationError
from .submission import ResultCallback, TransferSequence
from .transfer import MAX_BATCH_TRANSFER_COUNT, Transfer
from .verifier import Verifier

# Either raises an error, or delivers one result per index. The time is the default created_at.
StartFunction = Callable[[list[Transfer], ResultCallback, range, TransferSequence, datetime], None]


def _send_transfers(transfers: list[Transfer], start_transfers: StartFunction) -> list[Answer | Exception]:
    """Stops at an error that is not specific to one transfer. The remaining transfers get that error."""
    results: list[Answer | Exception] = [Answer(Status.UNKNOWN)] * len(transfers)
    failures: list[Exception] = []
    completions: SimpleQueue[None] = SimpleQueue()
    # With one time, no transfer can expire while its successors execute.
    sequence, now = TransferSequence(), datetime.now(timezone.utc)

    def deliver_result(index: int, result: Answer | Exception) -> None:
        if isinstance(result, Answer):
            sequence.progress_time = time.monotonic()
        elif not isinstance(result, (InvalidArgumentError, LostEntriesError)):
            failures.append(result)
        results[index] = result
        completions.put(None)

    sent_count = 0
    while sent_count < len(transfers) and not failures:
        group = transfers[sent_count : sent_count + MAX_BATCH_TRANSFER_COUNT]
        try:
            start_transfers(group, deliver_result, range(sent_count, sent_count + len(group)), sequence, now)
        except LemarkError as error:
            failures.append(error)
            break
        sent_count += len(group)
    for _ in range(sent_count):
        completions.get()
    results[sent_count:] = failures[:1] * (len(transfers) - sent_count)
    return results


def _rank_error(error: Exception) -> tuple[bool, bool, bool]:
    is_lost = isinstance(error, LostEntriesError)
    return isinstance(error, LemarkError), not isinstance(error, UnavailableError), is_lost


def _create_list_error(results: list[Answer | Exception]) -> Exception:
    """No permanent error hides an unknown outcome."""
    errors = [(index, result) for index, result in enumerate(results) if isinstance(result, Exception)]
    index, cause = min(errors, key=lambda item: _rank_error(item[1]))
    if not isinstance(cause, LemarkError):
        return cause
    settled_count = sum(isinstance(result, Answer) and result.is_settled for result in results)
    summary = (
        f"of {len(results)} transfers, {settled_count} have settled and {len(errors)} have an error "
        f"(see `results`); the transfer at index {index}: "
    )
    # Other calls with transfers in the same batch share `cause`.
    error = type(cause)(f"{summary if len(results) > 1 else ''}{cause}")
    error.results, error.__cause__ = results, cause.__cause__
    return error


def _replace_revoked_receipts(verifier: Verifier, results: list[Answer | Exception]) -> None:
    for index, result in enumerate(results):
        if isinstance(result, Answer) and result.receipt:
            try:
                verifier.get_signing_configuration(result.receipt.certificate.checkpoint)
            except VerificationError:
                results[index] = UnavailableError("a disaster recovery revoked its receipt; send it again")


def _list_expired_indexes(transfers: list[Transfer], results: list[Answer | Exception]) -> list[int]:
    """Only those whose created_at the library has chosen."""
    return [
        index
        for index, (transfer, result) in enumerate(zip(transfers, results))
        if transfer.created_at is None and isinstance(result, Answer) and result.status == Status.EXPIRED
    ]


def submit_list(
    connections: Connections, transfers: list[Transfer], start_transfers: StartFunction
) -> list[Answer]:
    first_verifier = connections.verifier
    results = _send_transfers(transfers, start_transfers)
    # An outage or a long list can outlast a short duplicate window. If a whole second attempt expires too,
    # the clock is wrong.
    retry_count = 0
    while (indexes := _list_expired_indexes(transfers, results)) and len(indexes) != retry_count:
        retry_count = len(indexes)
        retry_results = _send_transfers([transfers[index] for index in indexes], start_transfers)
        for index, result in zip(indexes, retry_results):
            results[index] = result
    if connections.verifier is not first_verifier:
        _replace_revoked_receipts(connections.verifier, results)
    answers = [result for result in results if isinstance(result, Answer)]
    if len(answers) < len(results):
        raise _create_list_error(results)
    return answers
