"""The proof that a member signed one transfer, without the other transfers of its batch."""

from collections.abc import Sequence
from dataclasses import dataclass
from hashlib import sha256

from .approval import NONCE_SIZE, compute_approval_leaf, encode_approval_statement
from .configuration import Configuration
from .encoding import DIGEST_SIZE, KEY_SIZE, SIGNATURE_SIZE, ByteReader
from .errors import VerificationError
from .identity import APPROVAL_FLAG
from .key_grant import KeyCertificate, KeyChain, KeyGrant, Role, is_signed_for_ledger, verify_key_chain
from .leaf import BODY_OFFSET, OUTCOME_OFFSET, ExecutedTransfer, Outcome
from .merkle import compute_root_from_inclusion
from .receipt import Receipt
from .transfer import (
    CONDITION_PROOF_TAG,
    Transfer,
    compute_signature_commitment,
    compute_transfer_digest,
    encode_batch_statement,
)

_STREAM_POSITION_SIZE = 17


@dataclass(frozen=True)
class Authorization:
    public_key: bytes
    signature: bytes
    transfer_count: int
    offset: int
    batch_root: bytes
    proof: Sequence[bytes]
    certificates: Sequence[KeyCertificate] = ()  # Of the delegated keys that have signed and approved.
    condition: bytes | None = None  # The preimage of the transfer's salt. It is needed only for an approval.


def _verify_approver(
    configurations: Sequence[Configuration], transfer: ExecutedTransfer, authorization: Authorization
) -> KeyChain | None:
    if authorization.condition is None:
        return None
    # The sibling of a transfer's digest is its salt.
    if list(authorization.proof[:1]) != [sha256(CONDITION_PROOF_TAG + authorization.condition).digest()]:
        raise VerificationError("the condition is not the one that was signed for the transfer")
    reader = ByteReader(authorization.condition)
    reader.read_raw(NONCE_SIZE)
    reader.read_raw(_STREAM_POSITION_SIZE if reader.read_boolean() else 0)
    if not reader.read_integer(1) & APPROVAL_FLAG:
        return None
    key, signature, expiry, count, root = map(reader.read_raw, (KEY_SIZE, SIGNATURE_SIZE, 8, 4, DIGEST_SIZE))
    offset, nonce = reader.read_integer(4), reader.read_raw(NONCE_SIZE)
    proof = reader.read_list(lambda _: reader.read_raw(DIGEST_SIZE))
    accounts = transfer.debtor_account, transfer.creditor_account
    request = Transfer(
        transfer.reference, *accounts, transfer.amount_minor, transfer.currency, operation=transfer.operation
    )
    leaf_hash = compute_approval_leaf(nonce, transfer.member, request, transfer.payload_digest)
    if compute_root_from_inclusion(leaf_hash, offset, int.from_bytes(count, "little"), proof) != root:
        raise VerificationError(f"the approval is not for reference {transfer.reference}")
    if not is_signed_for_ledger(
        configurations,
        key,
        signature,
        lambda origin: encode_approval_statement(origin, expiry + count + root),
    ):
        raise VerificationError("the signature of the approval does not verify")
    if key == authorization.public_key:
        raise VerificationError("the signing key has approved its own request")
    return verify_key_chain(configurations, transfer.member, key, Role.APPROVE, authorization.certificates)


def _verify_grant_terms(grant: KeyGrant, transfer: ExecutedTransfer, is_approved: bool) -> None:
    def exceeds_limit(limit_minor: int | None) -> bool:
        return limit_minor is not None and transfer.amount_minor > limit_minor

    limits = grant.find_limits(transfer.currency)
    if exceeds_limit(limits.amount_limit_minor if limits else 0 if grant.limits else None):
        raise VerificationError(f"the transfer exceeds the amount limit of key {grant.name}")
    if transfer.operation.is_key_change:
        needs_approval = grant.needs_change_approval
    else:
        needs_approval = exceeds_limit(limits.approval_threshold_minor if limits else None)
    if needs_approval and not is_approved:
        raise VerificationError(f"the request lacks the approval that key {grant.name} needs")


def verify_authorization(
    configurations: Sequence[Configuration], receipt: Receipt, payload: bytes, authorization: Authorization
) -> tuple[KeyChain, KeyChain | None]:
    """Returns the signer, and the approver unless the request is rejected or has none.

    The member may have had its configuration key in any of `configurations`.
    """
    transfer = receipt.transfer
    key, signature, count, root = (
        authorization.public_key,
        authorization.signature,
        authorization.transfer_count,
        authorization.batch_root,
    )
    if sha256(payload).digest() != transfer.payload_digest:
        raise VerificationError("the payload does not match the digest in the ledger entry")
    role = Role.ADMINISTER if transfer.operation.is_key_change else Role.SUBMIT
    signer = verify_key_chain(configurations, transfer.member, key, role, authorization.certificates)
    if not is_signed_for_ledger(
        configurations,
        key,
        signature,
        lambda origin: encode_batch_statement(origin, transfer.member, count, root),
    ):
        raise VerificationError(f"the signature of {transfer.member} does not verify")
    if compute_signature_commitment(key, count, root, signature) != transfer.signature_commitment:
        raise VerificationError(f"the signature of {transfer.member} is not the one in the ledger entry")
    digest = compute_transfer_digest(receipt.leaf_bytes[BODY_OFFSET : OUTCOME_OFFSET - DIGEST_SIZE])
    if compute_root_from_inclusion(digest, authorization.offset, count, authorization.proof) != root:
        raise VerificationError("the transfer is not in the signed batch")
    if transfer.outcome not in (Outcome.SETTLED, Outcome.QUEUED):
        return signer, None
    approver = _verify_approver(configurations, transfer, authorization)
    if signer.grants:
        _verify_grant_terms(signer.grants[0], transfer, approver is not None)
    return signer, approver
