"""Ed25519 keys, and the TLS certificates that derive from them."""

from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import NamedTuple, Protocol, cast

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import ExtendedKeyUsageOID

from .errors import InvalidArgumentError
from .passphrase import read_passphrase, warn_if_world_readable
from .pkcs11 import TokenSigner

SESSION_LIFETIME = timedelta(hours=1)
_PARTY_NAME = "Lemark party"
_FIELD_PRIME = 2**255 - 19
_GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_ORDER_8_Y = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
# The y coordinates of the eight points whose order divides 8.
_SMALL_ORDER_Y = (0, 1, _FIELD_PRIME - 1, _ORDER_8_Y, _FIELD_PRIME - _ORDER_8_Y)


class Signer(Protocol):
    """An Ed25519 private key, such as one in an HSM. The methods are those of Ed25519PrivateKey."""

    def public_key(self) -> Ed25519PublicKey:
        """Is called once per client."""

    def sign(self, data: bytes) -> bytes:
        """May block, and raises while the key is unavailable. A client makes one call at a time."""


class TlsIdentity(NamedTuple):
    private_key_pem: bytes
    certificate_pem: bytes


def is_pkcs11_uri(key_source: str | Path) -> bool:
    return str(key_source).lower().startswith("pkcs11:")


def load_signing_key(path: str | Path, passphrase_path: str | Path | None = None) -> Signer:
    """`path` is a PKCS#11 URI, or a PKCS#8 PEM file, for which the result is an Ed25519PrivateKey.

    A passphrase or PIN comes from the URI's pin-source, else from the first line of `passphrase_path`, else
    from a prompt on the terminal. Warns if every user can read a secret.
    """
    if is_pkcs11_uri(path):
        return TokenSigner(str(path), passphrase_path)
    pem = Path(path).read_bytes()
    is_encrypted = b"-----BEGIN ENCRYPTED PRIVATE KEY-----" in pem
    passphrase = read_passphrase(passphrase_path, f"passphrase of {path}") if is_encrypted else None
    try:
        key = serialization.load_pem_private_key(pem, passphrase)
    except (TypeError, ValueError):
        key = None
    if not isinstance(key, Ed25519PrivateKey):
        if is_encrypted:
            raise InvalidArgumentError(f"the passphrase of {path} is wrong, or it is not an Ed25519 key")
        raise InvalidArgumentError(f"{path} is not an unencrypted Ed25519 key in PKCS#8 PEM format")
    if not is_encrypted:
        warn_if_world_readable(Path(path), "private key")
    return key


def get_public_key(key: Signer) -> bytes:
    return key.public_key().public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw)


def format_signing_key(key: Ed25519PrivateKey | ec.EllipticCurvePrivateKeyWithSerialization) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _is_point_weak(encoded: bytes) -> bool:
    """True if the encoding is not canonical or the point has small order."""
    y = int.from_bytes(encoded, "little") % 2**255
    return y >= _FIELD_PRIME or y in _SMALL_ORDER_Y


def is_signature_valid(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """OpenSSL checks the equation, but accepts weak points."""
    if _is_point_weak(public_key) or _is_point_weak(signature[:32]):
        return False
    if int.from_bytes(signature[32:], "little") >= _GROUP_ORDER:
        return False
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])


def _create_certificate(
    common_name: str, public_key: bytes, signing_key: Ed25519PrivateKey, is_ca: bool
) -> bytes:
    name = _create_name(common_name)
    builder = x509.CertificateBuilder(
        issuer_name=name,
        subject_name=name,
        public_key=Ed25519PublicKey.from_public_bytes(public_key),
        serial_number=x509.random_serial_number(),
        not_valid_before=datetime(1970, 1, 1),
        not_valid_after=datetime(9999, 12, 31, 23, 59, 59),
    )
    if is_ca:
        builder = builder.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
    return builder.sign(signing_key, None).public_bytes(serialization.Encoding.PEM)


def create_party_certificate(key: Ed25519PrivateKey) -> bytes:
    """A replica identifies the party by the certificate's key alone."""
    return _create_certificate(_PARTY_NAME, get_public_key(key), key, is_ca=False)


def create_tls_identity(key: Signer) -> TlsIdentity:
    """gRPC needs its key in PEM, so an external key issues a session certificate for a new one."""
    if isinstance(key, Ed25519PrivateKey):
        return TlsIdentity(format_signing_key(key), create_party_certificate(key))
    session_key = cast(ec.EllipticCurvePrivateKeyWithSerialization, ec.generate_private_key(ec.SECP256R1()))
    builder = x509.CertificateBuilder(
        issuer_name=_create_name(_PARTY_NAME),
        subject_name=_create_name(get_public_key(key).hex()),
        public_key=session_key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=datetime(1970, 1, 1),
        not_valid_after=datetime.now(timezone.utc).replace(tzinfo=None) + SESSION_LIFETIME,
    ).add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH]), critical=False)
    # The builder signs only with a key in memory. The signature ends the DER encoding, so it is replaced.
    draft = builder.sign(Ed25519PrivateKey.generate(), None)
    signature = key.sign(draft.tbs_certificate_bytes)
    encoded = draft.public_bytes(serialization.Encoding.DER)[: -len(signature)] + signature
    certificate_pem = x509.load_der_x509_certificate(encoded).public_bytes(serialization.Encoding.PEM)
    return TlsIdentity(format_signing_key(session_key), certificate_pem)


def create_trust_anchor(replica_key: bytes) -> bytes:
    """Path validation ignores an anchor's own signature, so a random key signs it."""
    random_key = Ed25519PrivateKey.generate()
    # Anyone can sign under a weak key, so its anchor must match no certificate.
    anchor_key = get_public_key(random_key) if _is_point_weak(replica_key) else replica_key
    return _create_certificate(replica_key.hex(), anchor_key, random_key, is_ca=True)
