"""A member's feed: the entries that it submitted, and the settled transfers that credit it."""

import hashlib
from dataclasses import dataclass, replace

from .configuration import Replica
from .connections import Connections
from .cursor import CursorCodec
from .errors import InvalidArgumentError, UnavailableError, VerificationError
from .leaf import EntryKind, ExecutedTransfer
from .reader import read_with_confirmation
from .receipt import Receipt
from .transfer import Operation
from .v1 import ledger_pb2

ALL_MEMBERS = "*"  # As the member of an auditor's feed.
_FULL_PAGE_BYTES = 512 << 10  # Approximately.
# Reading a member of an enumeration is slow.
_EVENT = EntryKind.EVENT
_TRANSFER = Operation.TRANSFER


@dataclass(frozen=True)
class TransferPage:
    receipts: list[Receipt]  # The `cursor` of each resumes the feed too.
    next_cursor: int
    is_at_end: bool


def _get_owner(account: str) -> str:
    return account.partition("/")[0]


def is_incoming_payment(member: str, receipt: Receipt) -> bool:
    if not receipt.is_settled:
        return False
    creditor = _get_owner(receipt.transfer.creditor_account)
    return member in (creditor, ALL_MEMBERS) and creditor != receipt.transfer.member


class _PageConfirmation:
    """Every entry has a receipt, so a replica can only omit entries, or claim to have scanned too far.

    A page is complete as far as that of another replica, with the same entries, reaches.
    """

    def __init__(self, has_cursor: bool) -> None:
        self._has_cursor = has_cursor
        self._codec: CursorCodec | None = None
        self._pages: list[tuple[Replica, TransferPage]] = []

    def add_page(self, replica: Replica, page: TransferPage, codec: CursorCodec) -> TransferPage | None:
        def omits_entry_of(first: TransferPage, second: TransferPage) -> bool:
            end_index = codec.decode_cursor(first.next_cursor)
            indexes = {receipt.index for receipt in second.receipts if receipt.index <= end_index}
            return not indexes.issubset(receipt.index for receipt in first.receipts)

        pages = [item for item in self._pages if codec == self._codec and not omits_entry_of(item[1], page)]
        self._codec, self._pages = codec, pages
        if any(omits_entry_of(page, other) for _, other in pages):
            return None
        pages.append((replica, page))
        pages.sort(key=lambda entry: -codec.decode_cursor(entry[1].next_cursor))
        longest_replica, longest = pages[0]
        confirmed = next((other for source, other in pages if source != longest_replica), None)
        if confirmed is None:
            return None
        count = len(confirmed.receipts)
        replicas_at_end = {source for source, item in pages if item.is_at_end and len(item.receipts) <= count}
        is_at_end = len(replicas_at_end) > 1
        # Otherwise the shorter page may be a bad replica's, which would hold the feed back.
        is_as_long = confirmed.next_cursor == longest.next_cursor or (self._has_cursor and is_at_end)
        return replace(confirmed, is_at_end=is_at_end) if is_as_long or len(pages) > 2 else None


def _is_in_feed(member: str, include_events: bool, receipt: Receipt) -> bool:
    leaf = receipt.leaf
    is_own = isinstance(leaf.body, ExecutedTransfer) and member in (leaf.body.member, ALL_MEMBERS)
    return (is_own and (include_events or leaf.kind != _EVENT)) or is_incoming_payment(member, receipt)


def verify_page(
    connections: Connections,
    replica: Replica,
    request: ledger_pb2.WatchRequest,
    cursor_index: int,
    response: ledger_pb2.WatchResponse,
    codec: CursorCodec,
    verified_ranges: dict[int, list[Receipt]] | None = None,
) -> TransferPage:
    """Checks the receipts and payloads, and that the entries belong to the feed and follow `cursor_index`.

    `verified_ranges` has the receipts of earlier pages with this `codec`, by first index, and gets these.
    """
    ranges = {} if verified_ranges is None else verified_ranges
    receipts: list[Receipt] = []
    for message in response.receipts:
        first_index = message.first_index
        ranges[first_index] = connections.verify_range(replica, message, ranges.get(first_index, ()))
        receipts += ranges[first_index]
    if request.start_at_end and receipts:
        raise VerificationError("a page that starts at the end of the feed has entries")
    previous_index, member, include_events = cursor_index, request.member, request.include_events
    for receipt in receipts:
        if receipt.index <= previous_index or not _is_in_feed(member, include_events, receipt):
            raise VerificationError(f"entry {receipt.index} is out of order, or is not in the feed")
        previous_index = receipt.index
    for receipt, payload in zip(receipts, response.payloads):
        if hashlib.sha256(payload).digest() == receipt.transfer.payload_digest:
            receipt.feed_payload = payload
        elif payload:
            raise VerificationError(f"the payload of entry {receipt.index} has another digest")
    if not previous_index <= response.next_cursor <= response.commit_index:
        raise UnavailableError(
            f"next_cursor {response.next_cursor} is outside {previous_index} to {response.commit_index}"
        )
    next_cursor = codec.encode_index(response.next_cursor)
    if codec.decode_cursor(next_cursor) != response.next_cursor:
        raise UnavailableError(f"next_cursor {response.next_cursor} is no ledger index")
    return TransferPage(receipts, next_cursor, response.next_cursor == response.commit_index)


def read_page(
    connections: Connections,
    request: ledger_pb2.WatchRequest,
    deadline: float,
    needs_confirmation: bool = True,
) -> TransferPage:
    """`request.cursor` is a feed cursor, which each attempt converts with the history that it has."""
    cursor = request.cursor
    request.is_cursor_checked = True
    codec = connections.verifier.cursor_codec
    confirmation = _PageConfirmation(not request.start_at_end)
    verified_ranges: dict[CursorCodec, dict[int, list[Receipt]]] = {}

    def read_replica(replica: Replica, timeout: float) -> TransferPage | InvalidArgumentError:
        nonlocal codec
        codec = connections.verifier.cursor_codec
        try:
            request.cursor = codec.decode_cursor(cursor)
        except InvalidArgumentError as error:
            return error  # If raised, it would count as the replica's failure.
        if replica not in connections.verifier.configuration.replicas:
            raise UnavailableError("the replica has left the configuration")
        request.min_commit_index = connections.commit_index
        timeout += request.wait_ms / 1000
        response = connections.call_replica(
            replica, "Watch", request, ledger_pb2.WatchResponse, timeout, _FULL_PAGE_BYTES
        )
        ranges = verified_ranges.setdefault(codec, {})
        page = verify_page(connections, replica, request, request.cursor, response, codec, ranges)
        if response.commit_index < request.min_commit_index:
            raise UnavailableError(
                f"commit_index {response.commit_index} is below {request.min_commit_index}"
            )
        return page

    def confirm_page(
        replica: Replica, page: TransferPage | InvalidArgumentError
    ) -> TransferPage | InvalidArgumentError | None:
        if isinstance(page, InvalidArgumentError) or not needs_confirmation:
            return page
        request.wait_ms = 0
        return confirmation.add_page(replica, page, codec)

    result = read_with_confirmation(connections, deadline, read_replica, confirm_page)
    if isinstance(result, InvalidArgumentError):
        raise result
    return result


class SequenceChecker:
    """Detects an entry that a replica omitted between two entries of one of the member's accounts."""

    def __init__(self, member: str) -> None:
        self._member = member
        self._positions: dict[tuple[str, str], tuple[int, int]] = {}  # The latest sequence number and cursor.

    def check_entry(self, receipt: Receipt) -> None:
        transfer = receipt.transfer
        if not receipt.is_settled or transfer.operation != _TRANSFER:
            return
        for account, sequence in (
            (transfer.debtor_account, transfer.debtor_sequence),
            (transfer.creditor_account, transfer.creditor_sequence),
        ):
            if self._member not in (_get_owner(account), ALL_MEMBERS):
                continue
            previous_sequence, previous_cursor = self._positions.get(
                (account, transfer.currency), (sequence - 1, 0)
            )
            if sequence != previous_sequence + 1:
                raise VerificationError(
                    f"a replica omitted a transfer of {account} in {transfer.currency}: sequence {sequence} "
                    f"follows {previous_sequence}; read again from cursor {previous_cursor}"
                )
            self._positions[account, transfer.currency] = (sequence, receipt.cursor)
