"""What a batch of version 4 signs beside its transfers. docs/formats.md has the encodings."""

import struct
from dataclasses import dataclass
from datetime import datetime
from enum import IntEnum
from typing import NamedTuple

from .encoding import ByteReader, to_microseconds
from .errors import InvalidArgumentError

_MAX_FINGERPRINT_COUNT = 3
_NONCE_BYTES = 16
_POSITION_BYTES = struct.calcsize("<QQ?")
_MESSAGE_FIELDS = struct.Struct("<QQ??")
_FINGERPRINT_FIELDS = struct.Struct("<BQ?")
_IDENTITY_BYTES = _MESSAGE_FIELDS.size + _MAX_FINGERPRINT_COUNT * _FINGERPRINT_FIELDS.size


class FingerprintKind(IntEnum):
    TRANSACTION_ID = 0  # TxId.
    INSTRUCTION = 1  # InstrId and EndToEndId.
    VALUES = 2  # The values that no resend changes.


class Fingerprint(NamedTuple):
    """A nonzero hash of some fields of an ISO 20022 transaction. Equal ones collide unless both are weak."""

    kind: FingerprintKind
    value: int
    is_weak: bool = False


@dataclass(frozen=True, slots=True)
class PaymentIdentity:
    """Lets execution recognise that an ISO 20022 transaction may repeat one with another reference."""

    message_key: int  # The hash of MsgId, or 0 without one.
    message_digest: int
    fingerprints: tuple[Fingerprint, ...]  # 1 to 3, of distinct kinds.
    is_flagged: bool = False  # The transaction has PssblDplct or DUPL.
    is_ambiguous: bool = False  # Each of its fingerprints occurs again in its message.


@dataclass(frozen=True, slots=True)
class TransferCondition:
    """Execution skips the transfer if its reference has ever been used, or if `identity` needs a search."""

    # Each field requires the one before it.
    identity: PaymentIdentity | None = None
    searched_id: tuple[int, int] | None = None  # The TransactionId through which the sender has searched.
    duplicate_of: int | None = None  # The index that the search found. The transfer then moves no money.
    # This one requires no other. Execution rejects the transfer with AB03 at any later ledger time.
    deadline: datetime | None = None


class StreamPosition(NamedTuple):
    stream_id: int
    sequence: int
    follows_previous: bool  # The batch with sequence - 1 must have executed.


def _encode_optional(layout: str, values: tuple[object, ...] | None) -> bytes:
    return b"\0" if values is None else struct.pack("<?" + layout, True, *values)


def encode_identity(identity: PaymentIdentity) -> bytes:
    fingerprints = identity.fingerprints
    valid_kinds = {item.kind for item in fingerprints if item.value} & set(FingerprintKind)
    if not 0 < len(valid_kinds) == len(fingerprints):
        raise InvalidArgumentError(f"{identity} must have 1 to 3 nonzero fingerprints of distinct kinds")
    try:
        encoded = _MESSAGE_FIELDS.pack(
            identity.message_key, identity.message_digest, identity.is_flagged, identity.is_ambiguous
        ) + b"".join(_FINGERPRINT_FIELDS.pack(*item) for item in fingerprints)
    except struct.error:
        raise InvalidArgumentError(f"each hash of {identity} must be an unsigned 64-bit integer") from None
    return encoded.ljust(_IDENTITY_BYTES, b"\0")


def decode_identity(encoded: bytes) -> PaymentIdentity:
    if len(encoded) != _IDENTITY_BYTES:
        raise InvalidArgumentError(f"identity has {len(encoded)} bytes, expected {_IDENTITY_BYTES}")
    message_key, message_digest, is_flagged, is_ambiguous = _MESSAGE_FIELDS.unpack_from(encoded)
    slots = _FINGERPRINT_FIELDS.iter_unpack(encoded[_MESSAGE_FIELDS.size :])
    try:
        fingerprints = tuple(Fingerprint(FingerprintKind(slot[0]), *slot[1:]) for slot in slots if slot[1])
    except ValueError as error:
        raise InvalidArgumentError(str(error)) from None
    return PaymentIdentity(message_key, message_digest, fingerprints, is_flagged, is_ambiguous)


def encode_condition(condition: TransferCondition, options: bytes = b"") -> bytes:
    """`options` are the encoded mode and priority."""
    identity, searched_id, duplicate_of = condition.identity, condition.searched_id, condition.duplicate_of
    if searched_id and not identity:
        raise InvalidArgumentError("searched_id requires an identity")
    if duplicate_of is not None and not (searched_id and 0 < duplicate_of <= searched_id[1]):
        raise InvalidArgumentError(f"duplicate_of is {duplicate_of}, expected 1 to the index of searched_id")
    return (
        (b"\3" if options else b"\1")
        + (b"\1" + encode_identity(identity) if identity else b"\0")
        + _encode_optional("QQ", searched_id)
        + _encode_optional("Q", (duplicate_of,) if duplicate_of else None)
        + _encode_optional("Q", (to_microseconds(condition.deadline),) if condition.deadline else None)
        + options
    )


def has_queue_options(encoded_condition: bytes) -> bool:
    return encoded_condition.startswith(b"\3")


def decode_condition_proof(encoded: bytes) -> TransferCondition:
    """Takes the preimage of a transfer's salt: a nonce, the batch's position and the condition.

    The result omits the deadline.
    """
    reader = ByteReader(encoded[_NONCE_BYTES:])
    reader.read_raw(_POSITION_BYTES if reader.read_integer(1) else 0)
    reader.read_raw(1)  # Whether the transfer is checked, and has options.
    return TransferCondition(
        decode_identity(reader.read_raw(_IDENTITY_BYTES)) if reader.read_integer(1) else None,
        (reader.read_integer(8), reader.read_integer(8)) if reader.read_integer(1) else None,
        reader.read_integer(8) if reader.read_integer(1) else None,
    )


def encode_position(position: StreamPosition | None) -> bytes:
    return _encode_optional("QQ?", position)


UNCHECKED_CONDITION = bytes(5)
CHECKED_CONDITION = encode_condition(TransferCondition())
