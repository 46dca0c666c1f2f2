"""The rights of a member's delegated keys, and their offline proof. docs/execution.md has the rules."""

import re
from collections.abc import Callable, Sequence
from dataclasses import KW_ONLY, dataclass
from enum import IntFlag

from .configuration import Configuration
from .encoding import KEY_SIZE, SIGNATURE_SIZE, ByteReader, encode_integer, encode_list, encode_string
from .errors import InvalidArgumentError, VerificationError
from .keys import Signer, get_public_key, is_signature_valid
from .transfer import MAX_AMOUNT_MINOR, is_valid_name

MAX_KEY_CERTIFICATE_COUNT = 4
_MAX_CURRENCY_COUNT = 16


class Role(IntFlag):
    READ = 1
    SUBMIT = 2
    ADMINISTER = 4
    APPROVE = 8


@dataclass(frozen=True, slots=True)
class CurrencyLimits:
    currency: str
    _: KW_ONLY
    amount_limit_minor: int | None = None  # Of one transfer.
    daily_limit_minor: int | None = None  # Of the key's transfers in one UTC day of ledger time.
    approval_threshold_minor: int | None = None  # A larger transfer needs an approval.

    @property
    def amounts(self) -> tuple[int | None, ...]:
        return self.amount_limit_minor, self.daily_limit_minor, self.approval_threshold_minor


@dataclass(frozen=True, slots=True)
class KeyGrant:
    public_key: bytes
    name: str
    roles: Role
    limits: Sequence[CurrencyLimits] = ()  # A key with any limits transfers no other currency.
    needs_change_approval: bool = False  # It adds and revokes keys only with an approval.

    def find_limits(self, currency: str) -> CurrencyLimits | None:
        return next((limits for limits in self.limits if limits.currency == currency), None)


@dataclass(frozen=True, slots=True)
class KeyCertificate:
    grant: KeyGrant
    issuer_key: bytes
    signature: bytes


@dataclass(frozen=True, slots=True)
class KeyChain:
    public_key: bytes
    grants: tuple[KeyGrant, ...]  # The key's, and then its administrator's. Empty for a configuration key.


def validate_public_key(public_key: bytes) -> None:
    if not isinstance(public_key, bytes) or len(public_key) != KEY_SIZE:
        raise InvalidArgumentError(f"public_key {public_key!r:.80} is not {KEY_SIZE} bytes")


def validate_grant(grant: KeyGrant) -> None:
    validate_public_key(grant.public_key)
    if not is_valid_name(grant.name) or len(grant.name) > 32:
        raise InvalidArgumentError(
            f"the name {grant.name[:80]!r} must have 1 to 32 printable ASCII characters"
        )
    if not isinstance(grant.roles, int) or not 0 < grant.roles <= 15:
        raise InvalidArgumentError(f"roles is {grant.roles!r}, expected a combination of Role values")
    if grant.needs_change_approval and not grant.roles & Role.ADMINISTER:
        raise InvalidArgumentError("needs_change_approval requires the role ADMINISTER")
    if grant.limits and not grant.roles & Role.SUBMIT:
        raise InvalidArgumentError("limits require the role SUBMIT")
    currencies = [limits.currency for limits in grant.limits]
    if currencies != sorted(set(currencies)) or len(currencies) > _MAX_CURRENCY_COUNT:
        raise InvalidArgumentError(
            f"limits must have up to {_MAX_CURRENCY_COUNT} distinct currencies, in order"
        )
    for limits in grant.limits:
        if not re.fullmatch("[A-Z]{3}", limits.currency):
            raise InvalidArgumentError(f"currency {limits.currency!r} must be three upper-case letters")
        for amount in limits.amounts:
            if amount is not None and (type(amount) is not int or not 0 <= amount <= MAX_AMOUNT_MINOR):
                raise InvalidArgumentError(f"the limit {amount!r} is not an int from 0 to {MAX_AMOUNT_MINOR}")


def _encode_limits(limits: CurrencyLimits) -> bytes:
    amounts = (b"\0" if amount is None else b"\1" + encode_integer(amount, 8) for amount in limits.amounts)
    return encode_string(limits.currency) + b"".join(amounts)


def _read_limits(reader: ByteReader) -> CurrencyLimits:
    currency = reader.read_string()
    amount, daily, threshold = (reader.read_integer(8) if reader.read_boolean() else None for _ in range(3))
    return CurrencyLimits(
        currency, amount_limit_minor=amount, daily_limit_minor=daily, approval_threshold_minor=threshold
    )


def _encode_grant(grant: KeyGrant) -> bytes:
    flags = bytes([grant.roles, grant.needs_change_approval])
    return grant.public_key + encode_string(grant.name) + flags + encode_list(grant.limits, _encode_limits)


def encode_key_statement(origin: str, member: str, grant: KeyGrant) -> bytes:
    return b"".join(map(encode_string, ("lemark/key/v1", origin, member))) + _encode_grant(grant)


def issue_certificate(origin: str, member: str, grant: KeyGrant, issuer: Signer) -> bytes:
    """Returns the encoded KeyCertificate."""
    signature = issuer.sign(encode_key_statement(origin, member, grant))
    return _encode_grant(grant) + get_public_key(issuer) + signature


def decode_certificate(encoded: bytes) -> KeyCertificate:
    reader = ByteReader(encoded)
    public_key, name, roles = reader.read_raw(KEY_SIZE), reader.read_string(), Role(reader.read_integer(1))
    needs_change_approval = reader.read_boolean()
    grant = KeyGrant(public_key, name, roles, reader.read_list(_read_limits), needs_change_approval)
    certificate = KeyCertificate(grant, reader.read_raw(KEY_SIZE), reader.read_raw(SIGNATURE_SIZE))
    reader.expect_end()
    return certificate


def is_signed_for_ledger(
    configurations: Sequence[Configuration],
    key: bytes,
    signature: bytes,
    encode_statement: Callable[[str], bytes],
) -> bool:
    """The origins differ in a drill, which keeps the earlier entries of production."""
    origins = {configurations[0].origin, configurations[-1].origin}
    return any(is_signature_valid(key, encode_statement(origin), signature) for origin in origins)


def verify_key_chain(
    configurations: Sequence[Configuration],
    member: str,
    key: bytes,
    role: Role,
    certificates: Sequence[KeyCertificate],
) -> KeyChain:
    """The last issuer, or else `key`, is the member's key in one of `configurations`."""
    records = (record for configuration in configurations for record in configuration.members)
    if any(record.name == member and record.public_key == key for record in records):
        return KeyChain(key, ())
    certificate = next((item for item in certificates if item.grant.public_key == key), None)
    if certificate is None:
        raise VerificationError(f"the signing key is not a key of {member}")
    grant = certificate.grant
    validate_grant(grant)
    if not is_signed_for_ledger(
        configurations,
        certificate.issuer_key,
        certificate.signature,
        lambda origin: encode_key_statement(origin, member, grant),
    ):
        raise VerificationError(f"the certificate of key {grant.name} does not verify")
    if not grant.roles & role:
        raise VerificationError(f"key {grant.name} lacks the role for what it has signed")
    # Only a configuration key adds administrators, which also bounds the recursion.
    issuer_certificates = () if grant.roles & Role.ADMINISTER else certificates
    issuer = verify_key_chain(
        configurations, member, certificate.issuer_key, Role.ADMINISTER, issuer_certificates
    )
    return KeyChain(key, (grant, *issuer.grants))
