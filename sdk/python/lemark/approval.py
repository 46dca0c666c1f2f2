"""A second key's consent to a list of requests. docs/formats.md has the encodings."""

import secrets
from collections.abc import Sequence
from dataclasses import replace
from datetime import datetime, timedelta, timezone
from hashlib import sha256

from .encoding import KEY_SIZE, SIGNATURE_SIZE, ByteReader, encode_integer, encode_string, to_microseconds
from .errors import InvalidArgumentError
from .keys import Signer, get_public_key, is_signature_valid
from .merkle import RangeTree, hash_leaf
from .transfer import Transfer, compute_transfer_digest, encode_transfer, validate_transfer

NONCE_SIZE = 16
_UNDATED = datetime(1970, 1, 1, tzinfo=timezone.utc)


def encode_approval_statement(origin: str, list_fields: bytes) -> bytes:
    """`list_fields` are the encoded expires_at, request_count and root."""
    return encode_string("lemark/approval/v1") + encode_string(origin) + list_fields


def compute_approval_leaf(nonce: bytes, member: str, transfer: Transfer, payload_digest: bytes) -> bytes:
    fields = encode_transfer(member, transfer, _UNDATED)[1][: -len(payload_digest)] + payload_digest
    return hash_leaf(encode_string("lemark/approved/v1") + nonce + compute_transfer_digest(fields))


def _derive_nonce(seed: bytes, offset: int) -> bytes:
    tag = encode_string("lemark/approval-nonce/v1")
    return sha256(tag + seed + encode_integer(offset, 4)).digest()[:NONCE_SIZE]


def _build_tree(member: str, transfers: Sequence[Transfer], seed: bytes) -> RangeTree:
    if not transfers:
        raise InvalidArgumentError("an approval needs at least one transfer")
    leaves = [
        compute_approval_leaf(
            _derive_nonce(seed, offset),
            member,
            replace(transfer, reference=validate_transfer(transfer)),
            sha256(transfer.payload).digest(),
        )
        for offset, transfer in enumerate(transfers)
    ]
    return RangeTree(leaves, 0, len(leaves), [])


def sign_approval(
    origin: str, member: str, key: Signer, transfers: Sequence[Transfer], expires_at: datetime | None = None
) -> str:
    """Returns the token with which another key of `member` sends exactly `transfers`, in this order.

    It needs no connection. It approves neither created_at nor the options. It is valid for a day by default.
    """
    seed = secrets.token_bytes(NONCE_SIZE)
    expiry = encode_integer(to_microseconds(expires_at or datetime.now(timezone.utc) + timedelta(days=1)), 8)
    list_fields = expiry + encode_integer(len(transfers), 4) + _build_tree(member, transfers, seed).root
    signature = key.sign(encode_approval_statement(origin, list_fields))
    return (get_public_key(key) + signature + expiry + seed).hex()


def attach_approvals(origin: str, member: str, transfers: Sequence[Transfer], token: str) -> list[Transfer]:
    try:
        reader = ByteReader(bytes.fromhex(token))
        key, signature, expiry, seed = map(reader.read_raw, (KEY_SIZE, SIGNATURE_SIZE, 8, NONCE_SIZE))
        reader.expect_end()
    except (ValueError, InvalidArgumentError) as error:
        raise InvalidArgumentError(
            f"the approval is not the 240 hexadecimal digits of a token: {error}"
        ) from None
    tree = _build_tree(member, transfers, seed)
    list_fields = expiry + encode_integer(len(transfers), 4) + tree.root
    if not is_signature_valid(key, encode_approval_statement(origin, list_fields), signature):
        raise InvalidArgumentError(
            f"the approval is not for these {len(transfers)} requests of {member}: its approver has seen "
            "other references, accounts, amounts or payloads, or another order"
        )

    def encode_approval(offset: int) -> bytes:
        proof = tree.build_inclusion_proof(offset)
        position = encode_integer(offset, 4) + _derive_nonce(seed, offset) + encode_integer(len(proof), 4)
        return b"".join([key, signature, list_fields, position, *proof])

    return [
        replace(transfer, encoded_approval=encode_approval(offset))
        for offset, transfer in enumerate(transfers)
    ]
