"""Lists the committed payments whose identities collide with given ones, as two replicas confirm."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from itertools import combinations

from .configuration import Replica
from .connections import Connections
from .errors import UnavailableError
from .identity import PaymentIdentity, decode_identity, encode_identity
from .leaf import TransactionId
from .reader import read_with_confirmation
from .v1.ledger_pb2 import FindPaymentsRequest, FindPaymentsResponse

_SECONDS_PER_IDENTITY = 0.002


@dataclass(frozen=True)
class PaymentCandidate:
    index: int
    identity: PaymentIdentity
    is_marker: bool  # The entry is a message marker, and `identity` is that of one of its records.


@dataclass(frozen=True)
class PaymentSearch:
    candidates: list[PaymentCandidate]  # In index order.
    searched_id: TransactionId  # `candidates` is complete through this entry.


@dataclass(frozen=True)
class _Page(PaymentSearch):
    has_next_page: bool


def _confirm_page(pages: dict[Replica, _Page], replica: Replica, page: _Page) -> _Page | None:
    """The shortest page may be a bad replica's, so it counts only if a longer one adds nothing to it."""
    pages[replica] = page
    sorted_pages = sorted(pages.values(), key=lambda item: -item.searched_id.log_index)
    for longer, shorter in combinations(sorted_pages, 2):
        prefix = [item for item in longer.candidates if item.index <= shorter.searched_id.log_index]
        is_equivalent = (longer.candidates, longer.has_next_page) == (prefix, shorter.has_next_page)
        if prefix == shorter.candidates and (is_equivalent or shorter is not sorted_pages[-1]):
            return shorter
    return None


def find_payments(
    connections: Connections,
    member: str,
    identities: Sequence[PaymentIdentity],
    first_index: int,
    deadline: float,
) -> PaymentSearch:
    request = FindPaymentsRequest(member=member, first_index=first_index)
    work_seconds = _SECONDS_PER_IDENTITY * len(identities)
    for identity in identities:
        request.payments.add(
            identity=encode_identity(identity), same_message_or_flagged=not identity.is_flagged
        )

    def read_replica(replica: Replica, timeout: float) -> _Page:
        request.min_commit_index = connections.commit_index
        response = connections.call_replica(
            replica, "FindPayments", request, FindPaymentsResponse, timeout, work_seconds=work_seconds
        )
        searched_id = TransactionId(response.searched_id.term, response.searched_id.index)
        if response.commit_index < request.min_commit_index:
            raise UnavailableError(
                f"commit_index {response.commit_index} is below {request.min_commit_index}"
            )
        found = [
            PaymentCandidate(item.index, decode_identity(item.identity), item.is_marker)
            for item in response.candidates
        ]
        return _Page(found, searched_id, searched_id.log_index < response.commit_index)

    candidates: list[PaymentCandidate] = []
    min_index = 0  # Each page can repeat the markers before its first_index.
    while True:
        page = read_with_confirmation(connections, deadline, read_replica, partial(_confirm_page, {}))
        candidates += [item for item in page.candidates if item.index >= min_index]
        if not page.has_next_page:
            return PaymentSearch(candidates, page.searched_id)
        request.first_index = min_index = page.searched_id.log_index + 1
