"""Evidence of delegated keys and approvals."""

import struct
from dataclasses import replace
from hashlib import sha256

from interop.receipt_vectors import ORIGIN, TIME, Vector, create_key, encode_leaf, format_receipt
from lemark import CurrencyLimits, EntryKind, KeyGrant, Operation, Outcome, Role, Transfer, sign_approval
from lemark.approval import attach_approvals
from lemark.encoding import encode_integer, encode_list, to_base64
from lemark.key_grant import issue_certificate
from lemark.keys import get_public_key
from lemark.merkle import hash_node
from lemark.transfer import (
    CONDITION_PROOF_TAG,
    compute_signature_commitment,
    compute_transfer_digest,
    encode_batch_statement,
    encode_transfer,
    encode_transfer_condition,
)

LIMITS = (
    CurrencyLimits("EUR", amount_limit_minor=1000, daily_limit_minor=5000, approval_threshold_minor=100),
)
SMALL_PAYMENT = Transfer("INV-1", "bank01", "bank02", 100, "EUR")
LARGE_PAYMENT = replace(SMALL_PAYMENT, amount_minor=1000)
REVOCATION = Transfer("revoke", "bank01", "", 0, "EUR", payload=bytes(33), operation=Operation.REVOKE_KEY)


def encode_key_line(
    certificate, member="bank01", operation=Operation.ADD_KEY, outcome=Outcome.SETTLED, **options
):
    """Returns the receipt of the entry that adds `certificate`, and its payload."""
    request = replace(REVOCATION, payload=certificate + bytes(8), operation=operation)
    body = encode_transfer(member, request, TIME)[1] + bytes(32) + struct.pack("<BQQq", outcome, 0, 0, 0)
    receipt = format_receipt(encode_leaf(EntryKind.EVENT, body, index=2), index=2, **options).encode()
    return encode_integer(len(receipt), 4) + receipt + request.payload


def create_certificate(name, roles, issuer="bank01", member="bank01", origin=ORIGIN, **fields):
    grant = KeyGrant(get_public_key(create_key(name)), name, roles, **fields)
    return issue_certificate(origin, member, grant, create_key(issuer))


def certify_key(*arguments, **options):
    return encode_key_line(create_certificate(*arguments, **options))


ADMINISTRATOR = certify_key("administrator", Role.ADMINISTER, needs_change_approval=True)
PAYER = certify_key("payer", Role.SUBMIT | Role.APPROVE, "administrator", limits=LIMITS)
APPROVER = certify_key("approver", Role.APPROVE)
CERTIFICATES = (PAYER, ADMINISTRATOR, APPROVER)


def encode_approval(transfer, approver="approver", origin=ORIGIN):
    """The transfer is the second of three."""
    transfers = [
        replace(SMALL_PAYMENT, reference="before"),
        transfer,
        replace(SMALL_PAYMENT, reference="after"),
    ]
    token = sign_approval(origin, "bank01", create_key(approver), transfers)
    return attach_approvals(origin, "bank01", transfers, token)[1].encoded_approval


def encode_condition_proof(approval):
    return bytes(17) + (
        encode_transfer_condition(replace(SMALL_PAYMENT, encoded_approval=approval)) or bytes(5)
    )


def format_key_evidence(
    transfer=SMALL_PAYMENT,
    signer="payer",
    certificates=CERTIFICATES,
    approval=b"",
    outcome=Outcome.SETTLED,
    shown_approval=None,
):
    """`shown_approval` replaces the signed one in the file."""
    fields = encode_transfer("bank01", transfer, TIME)[1]
    salt = sha256(CONDITION_PROOF_TAG + encode_condition_proof(approval)).digest()
    root, key = hash_node(compute_transfer_digest(fields), salt), get_public_key(create_key(signer))
    signature = create_key(signer).sign(encode_batch_statement(ORIGIN, "bank01", 2, root))
    body = (
        fields
        + compute_signature_commitment(key, 2, root, signature)
        + struct.pack("<BQQq", outcome, 0, 0, 0)
    )
    leaf = encode_leaf(EntryKind.EVENT if transfer.operation.is_command else EntryKind.TRANSFER, body)
    payload = encode_integer(len(transfer.payload), 4) + transfer.payload
    lines = [
        ("receipt", format_receipt(leaf).encode()),
        (
            "authorization",
            payload + key + signature + struct.pack("<II", 2, 0) + root + encode_list([salt], bytes),
        ),
        *(("key", certificate) for certificate in certificates),
    ]
    if approval or shown_approval is not None:
        lines.append(
            ("condition", encode_condition_proof(approval if shown_approval is None else shown_approval))
        )
    return "lemark/evidence/v1\n" + "".join(f"{name} {to_base64(value)}\n" for name, value in lines)


def list_key_vectors():
    approved = {"transfer": LARGE_PAYMENT, "approval": encode_approval(LARGE_PAYMENT)}
    excess = replace(SMALL_PAYMENT, amount_minor=1001)
    change = {"transfer": REVOCATION, "signer": "administrator"}

    def with_payer(roles=Role.SUBMIT, **fields):
        return {"certificates": [certify_key("payer", roles, **fields), ADMINISTRATOR, APPROVER]}

    def with_entry(**options):
        return {"certificates": [encode_key_line(unlimited, **options)]}

    unlimited = create_certificate("payer", Role.SUBMIT)
    substituted = PAYER[: 4 + int.from_bytes(PAYER[:4], "little")] + unlimited + bytes(8)
    arguments_by_verdict = {
        "settled": {
            "added_by_administrator": {},
            "addition_is_applied": with_entry(),
            "added_by_configuration_key": with_payer(),
            "approved": approved,
            "approved_by_configuration_key": approved
            | {"approval": encode_approval(LARGE_PAYMENT, "bank01")},
            "approves_configuration_key": approved | {"signer": "bank01"},
        },
        "applied": {"change_is_approved": change | {"approval": encode_approval(REVOCATION)}},
        "rejected": {
            "limit_is_enforced": {"transfer": excess, "outcome": Outcome.KEY_LIMIT_EXCEEDED},
            "threshold_is_enforced": {"transfer": LARGE_PAYMENT, "outcome": Outcome.APPROVAL_MISSING},
        },
        "invalid": {
            "lacks_certificate": {"certificates": [ADMINISTRATOR]},
            "has_substituted_certificate": {"certificates": [substituted]},
            "addition_is_rejected": with_entry(outcome=Outcome.KEY_IN_USE),
            "addition_is_of_other_member": with_entry(member="bank02"),
            "addition_is_other_operation": with_entry(operation=Operation.REVOKE_KEY),
            "addition_is_uncertified": with_entry(signers=(0,)),
            "lacks_administrator": {"certificates": [PAYER]},
            "has_five_certificates": {"certificates": [*CERTIFICATES, PAYER, PAYER]},
            "has_altered_certificate": {"certificates": [PAYER.replace(b"EUR", b"USD"), ADMINISTRATOR]},
            "has_trailing_byte": {"certificates": [PAYER + b"\0", ADMINISTRATOR]},
            "has_unknown_role": with_payer(18),
            "has_repeated_currency": with_payer(limits=LIMITS * 2),
            "lacks_role": with_payer(Role.READ | Role.ADMINISTER),
            "is_of_other_member": with_payer(member="bank02"),
            "is_of_other_ledger": with_payer(origin="other/ledger"),
            "added_by_other_member": with_payer(issuer="bank02"),
            "added_by_approver": with_payer(issuer="approver"),
            "added_by_itself": with_payer(Role.SUBMIT | Role.ADMINISTER, issuer="payer"),
            "is_second_administrator": with_payer(Role.SUBMIT | Role.ADMINISTER, issuer="administrator"),
            "exceeds_limit": {"transfer": excess, "approval": encode_approval(excess)},
            "pays_other_currency": {"transfer": replace(SMALL_PAYMENT, currency="USD")},
            "changes_keys_without_role": {"transfer": REVOCATION},
            "change_lacks_approval": change,
            "lacks_approval": {"transfer": LARGE_PAYMENT},
            "shows_empty_approval": {"shown_approval": b""},
            "shows_unsigned_approval": approved
            | {"shown_approval": encode_approval(LARGE_PAYMENT, "bank01")},
            "shows_approval_of_rejection": approved | {"outcome": Outcome.APPROVAL_MISSING},
            "has_approval_of_other_amount": approved | {"approval": encode_approval(SMALL_PAYMENT)},
            "has_approval_of_other_ledger": approved
            | {"approval": encode_approval(LARGE_PAYMENT, origin="a/b")},
            "approves_itself": approved | {"approval": encode_approval(LARGE_PAYMENT, "payer")},
            "approver_lacks_role": approved | {"approval": encode_approval(LARGE_PAYMENT, "administrator")},
            "approver_lacks_certificate": approved | {"certificates": [PAYER, ADMINISTRATOR]},
        },
    }
    return [
        Vector(f"key_{name}", format_key_evidence(**arguments), verdict)
        for verdict, cases in arguments_by_verdict.items()
        for name, arguments in cases.items()
    ]


KEY_VECTORS = {vector.name: vector for vector in list_key_vectors()}
