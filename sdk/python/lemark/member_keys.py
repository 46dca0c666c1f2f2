"""Lists a member's delegated keys."""

from dataclasses import dataclass
from enum import IntEnum

from .configuration import Replica
from .connections import Connections
from .errors import InvalidArgumentError, UnavailableError, VerificationError
from .key_grant import KeyGrant, decode_certificate
from .reader import read_with_confirmation
from .v1.ledger_pb2 import ListKeysRequest, ListKeysResponse


class KeyState(IntEnum):
    ACTIVE = 1
    PAUSED = 2  # After a disaster recovery, until Client.resume_keys.
    REVOKED = 3
    COMPROMISED = 4  # Revoked, and its open payments are cancelled.
    SUPERSEDED = 5  # Governors have replaced the configuration key under which it was added.


@dataclass(frozen=True, slots=True)
class ListedKey:
    grant: KeyGrant
    state: KeyState
    issuer_key: bytes
    index: int  # Of the entry that has added it.
    revocation_index: int | None


@dataclass(frozen=True)
class KeyList:
    keys: list[ListedKey]  # In index order.
    recovery_id: int  # That of the last disaster recovery, or 0.


def _decode_key(message: ListKeysResponse.Key) -> ListedKey:
    try:
        certificate, state = decode_certificate(message.certificate), KeyState(message.state)
    except (ValueError, InvalidArgumentError) as error:
        raise VerificationError(f"the key at index {message.index} is malformed: {error}") from None
    return ListedKey(
        certificate.grant, state, certificate.issuer_key, message.index, message.revocation_index or None
    )


def _read_page(connections: Connections, request: ListKeysRequest, deadline: float) -> tuple[KeyList, bool]:
    """Also returns whether another page follows."""
    pages: dict[Replica, tuple[KeyList, bool]] = {}

    def read_replica(replica: Replica, timeout: float) -> tuple[KeyList, bool]:
        request.min_commit_index = connections.commit_index
        response = connections.call_replica(replica, "ListKeys", request, ListKeysResponse, timeout)
        if response.commit_index < request.min_commit_index:
            raise UnavailableError(
                f"commit_index {response.commit_index} is below {request.min_commit_index}"
            )
        return KeyList(list(map(_decode_key, response.keys)), response.recovery_id), response.has_more

    def confirm_page(replica: Replica, page: tuple[KeyList, bool]) -> tuple[KeyList, bool] | None:
        pages[replica] = page
        return page if list(pages.values()).count(page) > 1 else None

    return read_with_confirmation(connections, deadline, read_replica, confirm_page)


def read_keys(connections: Connections, member: str, deadline: float) -> KeyList:
    keys: list[ListedKey] = []
    while True:
        request = ListKeysRequest(member=member, after_index=keys[-1].index if keys else 0)
        page, has_more = _read_page(connections, request, deadline)
        keys += page.keys
        if not has_more:
            return KeyList(keys, page.recovery_id)
