"""Transfers, and the signed batches that carry them."""

import re
import struct
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from enum import IntEnum
from hashlib import sha256
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .encoding import encode_integer, encode_string, to_microseconds, validate_time
from .errors import InvalidArgumentError
from .keys import get_public_key
from .merkle import compute_root, hash_leaf

MAX_BATCH_TRANSFER_COUNT = 1024
MAX_BATCH_BYTES = 2 << 20
MAX_PAYLOAD_BYTES = 60 * 1024
MAX_AMOUNT_MINOR = 10**18 - 1

_TRANSFER_TAG = encode_string("lemark/transfer/v1")
_match_name = re.compile("[ -~]{1,64}").fullmatch
_match_currency = re.compile("[A-Z]{3}").fullmatch
_pack_u64 = struct.Struct("<Q").pack


class Operation(IntEnum):
    TRANSFER = 1
    OPEN_ACCOUNT = 2  # Opens debtor_account. creditor_account is empty and amount_minor is 0.
    CLOSE_STATEMENT = 3  # Records the balance of debtor_account. Same unused fields as OPEN_ACCOUNT.


@dataclass(slots=True)
class Transfer:
    """A member's transfer executes at most once per `reference`. A retry must repeat every field."""

    reference: str
    debtor_account: str
    creditor_account: str
    amount_minor: int
    currency: str
    # If None, the client looks the reference up, and uses the time of its first use or the current time.
    created_at: datetime | None = None
    payload: bytes = b""
    operation: Operation = Operation.TRANSFER


class EncodedTransfer(NamedTuple):
    record: bytes  # As a batch holds it.
    fields: bytes  # As the signature covers it and the leaf repeats it.


def validate_transfer(transfer: Transfer) -> None:
    is_transfer = transfer.operation == Operation.TRANSFER
    for name in ("reference", "debtor_account", "creditor_account")[: 3 if is_transfer else 2]:
        if not _match_name(value := getattr(transfer, name)):
            raise InvalidArgumentError(f"{name} {value[:80]!r} must have 1 to 64 printable ASCII characters")
    if not is_transfer and (transfer.creditor_account or transfer.amount_minor):
        raise InvalidArgumentError(
            f"{transfer.operation.name} requires an empty creditor_account and amount_minor 0"
        )
    if not _match_currency(transfer.currency):
        raise InvalidArgumentError(f"currency {transfer.currency!r} must be three upper-case letters")
    if type(transfer.amount_minor) is not int or not 0 <= transfer.amount_minor <= MAX_AMOUNT_MINOR:
        raise InvalidArgumentError(
            f"amount_minor {transfer.amount_minor!r} is not an int from 0 to {MAX_AMOUNT_MINOR}"
        )
    if transfer.created_at is not None:
        validate_time(transfer.created_at)
    if len(transfer.payload) > MAX_PAYLOAD_BYTES:
        raise InvalidArgumentError(
            f"payload has {len(transfer.payload)} bytes, the limit is {MAX_PAYLOAD_BYTES}"
        )


def encode_transfer(member: str, transfer: Transfer, created_at: datetime) -> EncodedTransfer:
    """Requires that `transfer` has passed validate_transfer."""
    shared_fields = b"".join(
        (
            transfer.operation.to_bytes(),
            encode_string(transfer.reference),
            _pack_u64(to_microseconds(created_at)),
            encode_string(transfer.debtor_account),
            encode_string(transfer.creditor_account),
            _pack_u64(transfer.amount_minor),
            encode_string(transfer.currency),
        )
    )
    return EncodedTransfer(
        shared_fields + encode_integer(len(transfer.payload), 4) + transfer.payload,
        encode_string(member) + shared_fields + sha256(transfer.payload).digest(),
    )


def compute_transfer_digest(fields: bytes) -> bytes:
    return hash_leaf(_TRANSFER_TAG + fields)


def encode_batch_statement(origin: str, member: str, transfer_count: int, root: bytes) -> bytes:
    """Returns the message that a member signs."""
    return b"".join(
        [*map(encode_string, ("lemark/batch/v1", origin, member)), encode_integer(transfer_count, 4), root]
    )


def sign_batch(
    origin: str, member: str, key: Ed25519PrivateKey, transfers: Sequence[EncodedTransfer]
) -> bytes:
    root = compute_root([compute_transfer_digest(transfer.fields) for transfer in transfers])
    signature = key.sign(encode_batch_statement(origin, member, len(transfers), root))
    return b"".join(
        [
            b"\x01",
            encode_string(member),
            get_public_key(key),
            signature,
            encode_integer(len(transfers), 4),
            *(transfer.record for transfer in transfers),
        ]
    )
