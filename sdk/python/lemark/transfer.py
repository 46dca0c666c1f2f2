"""Transfers, and the signed batches that carry them."""

import re
import secrets
import struct
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass, replace
from datetime import datetime
from enum import IntEnum
from functools import lru_cache
from hashlib import sha256

from .encoding import ByteReader, encode_integer, encode_string, to_microseconds, validate_time
from .errors import InvalidArgumentError
from .identity import StreamPosition, TransferCondition, encode_condition, encode_position
from .keys import Signer, get_public_key
from .merkle import compute_root, hash_leaf
from .queue_options import Mode, Priority, parse_option

MAX_BATCH_TRANSFER_COUNT = 1024
MAX_BATCH_BYTES = 2 << 20
MAX_PAYLOAD_BYTES = 60 * 1024
MAX_AMOUNT_MINOR = 10**18 - 1
SALTED_FORMAT_VERSION = 2
CONDITIONAL_FORMAT_VERSION = 3
FORMAT_VERSION_4 = 4
EMPTY_PAYLOAD_DIGEST = sha256().digest()

_SALT_SEED_BYTES = 16
_SALT_TAG = encode_string("lemark/salt/v1")
_CONDITIONAL_SALT_TAG = encode_string("lemark/salt/v2")
_CONDITION_PROOF_TAG = encode_string("lemark/salt/v3")
_TRANSFER_TAG = encode_string("lemark/transfer/v1")
_match_currency = re.compile("[A-Z]{3}").fullmatch
_match_uuid = re.compile("[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}").fullmatch
# Unicode's White_Space, and then the zero-width characters and direction marks.
_BLANKS = (
    " \t\n\v\f\r\u0085\u00a0\u1680\u2000\u2001\u2002\u2003\u2004\u2005\u2006\u2007\u2008\u2009\u200a"
    "\u2028\u2029\u202f\u205f\u3000\u200b\u200c\u200d\u200e\u200f\u2060\ufeff"
)
_pack_two_bytes = struct.Struct("BB").pack
_pack_u32 = struct.Struct("<I").pack
_pack_u64 = struct.Struct("<Q").pack


class Operation(IntEnum):
    TRANSFER = 1
    OPEN_ACCOUNT = 2  # Opens debtor_account. creditor_account is empty and amount_minor is 0.
    CLOSE_STATEMENT = 3  # Records the balance of debtor_account. Same unused fields as OPEN_ACCOUNT.
    # The commands, which the methods of Client with these names send.
    CANCEL_PAYMENT = 4
    AMEND_PAYMENT = 5
    RESUME_PAYMENTS = 6

    @property
    def is_command(self) -> bool:
        return self in (Operation.CANCEL_PAYMENT, Operation.AMEND_PAYMENT, Operation.RESUME_PAYMENTS)

    @property
    def has_detail(self) -> bool:
        """Whether the `detail` of its entries has a value."""
        return self in (Operation.CLOSE_STATEMENT, Operation.CANCEL_PAYMENT, Operation.AMEND_PAYMENT)


@dataclass(slots=True)
class Transfer:
    """A member's transfer executes at most once per `reference`. A retry must repeat every field."""

    reference: str
    debtor_account: str
    creditor_account: str
    amount_minor: int
    currency: str
    # If None, it is the time of the original, or the current time for a new reference.
    created_at: datetime | None = None
    payload: bytes = b""
    operation: Operation = Operation.TRANSFER
    # If set, the answer can have a skip_reason, which the caller resolves.
    condition: TransferCondition | None = None
    _: KW_ONLY
    mode: Mode | str | None = None  # With "queue", it waits for funds. The default is "immediate".
    # These two require the mode "queue". The defaults are "normal", and 24 hours after its entry.
    priority: Priority | str | None = None
    expires_at: datetime | None = None


# A transfer as a batch holds it, and its fields as the signature covers them and the leaf repeats them.
# The garbage collector does not track a plain tuple of bytes.
EncodedTransfer = tuple[bytes, bytes]


@dataclass(slots=True)
class BatchCondition:
    """No entry with a ledger time before `check_time` has used the reference of a checked transfer."""

    check_time: int  # In microseconds.
    is_checked: list[bool]  # One per transfer.


@dataclass(slots=True)
class StreamCondition:
    """What a batch of version 4 adds."""

    conditions: list[bytes]  # One encoded condition per transfer.
    position: StreamPosition | None = None


@lru_cache(maxsize=4096)
def _check_accounts(operation: Operation, debtor_account: str, creditor_account: str, currency: str) -> None:
    if operation not in set(Operation):
        raise InvalidArgumentError(f"operation is {operation!r}, expected an Operation")
    _validate_name("debtor_account", debtor_account)
    if operation == Operation.TRANSFER:
        _validate_name("creditor_account", creditor_account)
    elif creditor_account:
        raise InvalidArgumentError(f"{Operation(operation).name} requires an empty creditor_account")
    if not isinstance(currency, str) or not _match_currency(currency):
        raise InvalidArgumentError(f"currency {currency!r} must be three upper-case letters")


@lru_cache(maxsize=4096)
def _encode_names(member: str, debtor: str, creditor: str, currency: str) -> tuple[bytes, bytes, bytes]:
    return encode_string(member), encode_string(debtor) + encode_string(creditor), encode_string(currency)


def is_valid_name(name: str) -> bool:
    return 0 < len(name) <= 64 and name.isascii() and name.isprintable()


def _validate_name(field_name: str, name: str) -> None:
    if not isinstance(name, str) or not is_valid_name(name):
        raise InvalidArgumentError(f"{field_name} {name!r:.80} must have 1 to 64 printable ASCII characters")


def validate_texts(**texts: object) -> None:
    """Checks the arguments of a read, by their names. Protobuf would raise its own errors."""
    for name, text in texts.items():
        if not isinstance(text, str) or re.search("[\ud800-\udfff]", text):
            raise InvalidArgumentError(f"{name} is {text!r:.80}, expected a str without surrogates")


def is_uuid(text: str) -> bool:
    return len(text) == 36 and _match_uuid(text) is not None


def normalize_reference(reference: str) -> str:
    """Returns the spelling under which a new transfer is stored: trimmed, and in lower case if a UUID."""
    reference = reference.strip(_BLANKS)
    return reference.lower() if not reference.islower() and is_uuid(reference) else reference


def validate_transfer(transfer: Transfer) -> str:
    """Returns the normalised reference."""
    reference = transfer.reference
    reference = normalize_reference(reference) if isinstance(reference, str) else reference
    _validate_name("reference", reference)
    _check_accounts(transfer.operation, transfer.debtor_account, transfer.creditor_account, transfer.currency)
    if not transfer.creditor_account and transfer.amount_minor:
        raise InvalidArgumentError(f"{Operation(transfer.operation).name} requires amount_minor 0")
    if type(transfer.amount_minor) is not int or not 0 <= transfer.amount_minor <= MAX_AMOUNT_MINOR:
        raise InvalidArgumentError(
            f"amount_minor {transfer.amount_minor!r} is not an int from 0 to {MAX_AMOUNT_MINOR}"
        )
    if transfer.created_at is not None:
        validate_time(transfer.created_at)
    if not isinstance(transfer.payload, (bytes, bytearray)):
        raise InvalidArgumentError(f"payload is a {type(transfer.payload).__name__}, expected bytes")
    if len(transfer.payload) > MAX_PAYLOAD_BYTES:
        raise InvalidArgumentError(
            f"payload has {len(transfer.payload)} bytes, the limit is {MAX_PAYLOAD_BYTES}"
        )
    if transfer.condition or transfer.expires_at or not (transfer.mode is transfer.priority is None):
        encode_transfer_condition(transfer)
    return reference


def encode_transfer_condition(transfer: Transfer) -> bytes | None:
    """Returns None for an immediate transfer without a condition."""
    if transfer.mode is None or parse_option(Mode, transfer.mode) == Mode.IMMEDIATE:
        if transfer.priority is not None or transfer.expires_at is not None:
            raise InvalidArgumentError('priority and expires_at require mode="queue"')
        return encode_condition(transfer.condition) if transfer.condition else None
    if transfer.operation != Operation.TRANSFER:
        raise InvalidArgumentError(f"{Operation(transfer.operation).name} has no mode")
    condition = transfer.condition or TransferCondition()
    if transfer.expires_at is not None:
        validate_time(transfer.expires_at)
        condition = replace(
            condition, deadline=min(transfer.expires_at, condition.deadline or transfer.expires_at)
        )
    priority = Priority.NORMAL if transfer.priority is None else parse_option(Priority, transfer.priority)
    return encode_condition(condition, bytes([Mode.QUEUE, priority]))


def encode_transfer(member: str, transfer: Transfer, created_at: datetime) -> EncodedTransfer:
    """Requires that `transfer` has passed validate_transfer."""
    reference, payload = transfer.reference.encode(), transfer.payload
    encoded_member, accounts, currency = _encode_names(
        member, transfer.debtor_account, transfer.creditor_account, transfer.currency
    )
    time, amount = _pack_u64(to_microseconds(created_at)), _pack_u64(transfer.amount_minor)
    shared_fields = b"".join(
        (_pack_two_bytes(transfer.operation, len(reference)), reference, time, accounts, amount, currency)
    )
    return (
        shared_fields + _pack_u32(len(payload)) + payload,
        encoded_member + shared_fields + sha256(payload).digest(),
    )


def decode_transfer(record: bytes) -> Transfer:
    reader = ByteReader(record)
    return Transfer(
        operation=Operation(reader.read_integer(1)),
        reference=reader.read_string(),
        created_at=reader.read_time(),
        debtor_account=reader.read_string(),
        creditor_account=reader.read_string(),
        amount_minor=reader.read_integer(8),
        currency=reader.read_string(),
        payload=reader.read_bytes(),
    )


def compute_transfer_digest(fields: bytes) -> bytes:
    return hash_leaf(_TRANSFER_TAG + fields)


def encode_batch_statement(origin: str, member: str, tree_size: int, root: bytes) -> bytes:
    """Returns the message that a member signs."""
    return b"".join(
        [*map(encode_string, ("lemark/batch/v1", origin, member)), encode_integer(tree_size, 4), root]
    )


def compute_signature_commitment(public_key: bytes, tree_size: int, root: bytes, signature: bytes) -> bytes:
    tag = encode_string("lemark/signature/v1")
    return sha256(tag + public_key + encode_integer(tree_size, 4) + root + signature).digest()


def compute_condition_salt(condition_proof: bytes) -> bytes:
    return sha256(_CONDITION_PROOF_TAG + condition_proof).digest()


def _derive_salts(
    seed: bytes, count: int, condition: BatchCondition | StreamCondition | None
) -> tuple[int, bytes, list[bytes]]:
    """Returns the version of the batch, the bytes that follow its transfers, and the salts."""
    if isinstance(condition, BatchCondition):
        check_time, flags = _pack_u64(condition.check_time), bytes(condition.is_checked)
        suffixes = [_pack_u32(offset) + check_time + flags[offset : offset + 1] for offset in range(count)]
        salts = [sha256(_CONDITIONAL_SALT_TAG + seed + suffix).digest() for suffix in suffixes]
        return CONDITIONAL_FORMAT_VERSION, seed + check_time + flags, salts
    prefix = _SALT_TAG + seed
    salts = [sha256(prefix + _pack_u32(offset)).digest() for offset in range(count)]
    if condition is None:
        return SALTED_FORMAT_VERSION, seed, salts
    position = encode_position(condition.position)
    salts = [
        sha256(_CONDITION_PROOF_TAG + salt[:_SALT_SEED_BYTES] + position + encoded).digest()
        for salt, encoded in zip(salts, condition.conditions)
    ]
    return FORMAT_VERSION_4, b"".join([seed, position, *condition.conditions]), salts


def sign_batch(
    origin: str,
    member: str,
    key: Signer,
    transfers: Sequence[EncodedTransfer],
    format_version: int = SALTED_FORMAT_VERSION,
    commitments: list[bytes] | None = None,
    condition: BatchCondition | StreamCondition | None = None,
) -> bytes:
    """`format_version` is the latest that the ledger accepts. `commitments` gets the signature commitment."""
    # These inline compute_transfer_digest and the tree's first level, where each transfer meets its salt.
    digest_prefix = b"\x00" + _TRANSFER_TAG
    nodes = [sha256(digest_prefix + fields).digest() for _, fields in transfers]
    version, trailer, tree_size = 1, b"", len(nodes)
    if format_version >= SALTED_FORMAT_VERSION or condition is not None:
        # The seed also distinguishes two callers' batches of the same transfer, so only one is the original.
        version, trailer, salts = _derive_salts(secrets.token_bytes(_SALT_SEED_BYTES), len(nodes), condition)
        nodes = [sha256(b"\x01" + digest + salt).digest() for digest, salt in zip(nodes, salts)]
        tree_size *= 2
    root, public_key = compute_root(nodes), get_public_key(key)
    signature = key.sign(encode_batch_statement(origin, member, tree_size, root))
    if commitments is not None:
        commitments.append(compute_signature_commitment(public_key, tree_size, root, signature))
    return b"".join(
        [
            bytes([version]),
            encode_string(member),
            public_key,
            signature,
            encode_integer(len(transfers), 4),
            *(record for record, _ in transfers),
            trailer,
        ]
    )
