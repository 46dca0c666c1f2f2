"""The proof that a member signed one transfer, without the other transfers of its batch."""

from collections.abc import Sequence
from dataclasses import dataclass
from hashlib import sha256

from .configuration import Configuration
from .encoding import DIGEST_SIZE
from .errors import VerificationError
from .keys import is_signature_valid
from .leaf import BODY_OFFSET, OUTCOME_OFFSET
from .merkle import compute_root_from_inclusion
from .receipt import Receipt
from .transfer import compute_signature_commitment, compute_transfer_digest, encode_batch_statement


@dataclass(frozen=True)
class Authorization:
    public_key: bytes
    signature: bytes
    transfer_count: int
    offset: int
    batch_root: bytes
    proof: Sequence[bytes]


def verify_authorization(
    configurations: Sequence[Configuration], receipt: Receipt, payload: bytes, authorization: Authorization
) -> None:
    """The member may have had its key in any of `configurations`."""
    transfer = receipt.transfer
    key, signature, count, root = (
        authorization.public_key,
        authorization.signature,
        authorization.transfer_count,
        authorization.batch_root,
    )
    if sha256(payload).digest() != transfer.payload_digest:
        raise VerificationError("the payload does not match the digest in the ledger entry")
    members = (member for configuration in configurations for member in configuration.members)
    if not any(member.name == transfer.member and member.public_key == key for member in members):
        raise VerificationError(f"the signing key is not a key of {transfer.member}")
    # The origins differ in a drill, which keeps the earlier transfers of production.
    if not any(
        is_signature_valid(key, encode_batch_statement(origin, transfer.member, count, root), signature)
        for origin in {configurations[0].origin, configurations[-1].origin}
    ):
        raise VerificationError(f"the signature of {transfer.member} does not verify")
    if compute_signature_commitment(key, count, root, signature) != transfer.signature_commitment:
        raise VerificationError(f"the signature of {transfer.member} is not the one in the ledger entry")
    digest = compute_transfer_digest(receipt.leaf_bytes[BODY_OFFSET : OUTCOME_OFFSET - DIGEST_SIZE])
    if compute_root_from_inclusion(digest, authorization.offset, count, authorization.proof) != root:
        raise VerificationError("the transfer is not in the signed batch")
