"""Submits a list of transfers, and keeps the result of each if another one fails."""

from collections.abc import Callable
from queue import SimpleQueue

from .answers import Answer, Status
from .connections import Connections
from .errors import InvalidArgumentError, LemarkError, UnavailableError, VerificationError
from .submission import ResultCallback
from .transfer import MAX_BATCH_TRANSFER_COUNT, Transfer
from .verifier import Verifier

# Either raises an error, or delivers one result per index.
StartFunction = Callable[[list[Transfer], ResultCallback, range], None]


def _send_transfers(transfers: list[Transfer], start_transfers: StartFunction) -> list[Answer | Exception]:
    """Stops at an error that is not specific to one transfer. The remaining transfers get that error."""
    results: list[Answer | Exception] = [Answer(Status.UNKNOWN)] * len(transfers)
    failures: list[Exception] = []
    completions: SimpleQueue[None] = SimpleQueue()

    def deliver_result(index: int, result: Answer | Exception) -> None:
        if isinstance(result, Exception) and not isinstance(result, InvalidArgumentError):
            failures.append(result)
        results[index] = result
        completions.put(None)

    sent_count = 0
    while sent_count < len(transfers) and not failures:
        group = transfers[sent_count : sent_count + MAX_BATCH_TRANSFER_COUNT]
        try:
            start_transfers(group, deliver_result, range(sent_count, sent_count + len(group)))
        except LemarkError as error:
            failures.append(error)
            break
        sent_count += len(group)
    for _ in range(sent_count):
        completions.get()
    results[sent_count:] = failures[:1] * (len(transfers) - sent_count)
    return results


def _create_list_error(results: list[Answer | Exception]) -> Exception:
    """No permanent error hides an unknown outcome."""
    errors = [(index, result) for index, result in enumerate(results) if isinstance(result, Exception)]
    index, cause = min(
        errors, key=lambda item: (isinstance(item[1], LemarkError), not isinstance(item[1], UnavailableError))
    )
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


def submit_list(
    connections: Connections, transfers: list[Transfer], start_transfers: StartFunction
) -> list[Answer]:
    first_verifier = connections.verifier
    results = _send_transfers(transfers, start_transfers)
    # An outage can outlast a short duplicate window. If a second attempt expires too, the clock is wrong.
    indexes = [
        index
        for index, (transfer, result) in enumerate(zip(transfers, results))
        if transfer.created_at is None and isinstance(result, Answer) and result.status == Status.EXPIRED
    ]
    if indexes:
        retry_results = _send_transfers([transfers[index] for index in indexes], start_transfers)
        for index, result in zip(indexes, retry_results):
            results[index] = result
    if connections.verifier is not first_verifier:
        _replace_revoked_receipts(connections.verifier, results)
    answers = [result for result in results if isinstance(result, Answer)]
    if len(answers) < len(results):
        raise _create_list_error(results)
    return answers
