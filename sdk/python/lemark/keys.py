"""Ed25519 keys, and the TLS certificates that derive from them."""

import stat
import warnings
from datetime import datetime
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from .errors import InvalidArgumentError

_FIELD_PRIME = 2**255 - 19
_GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
_ORDER_8_Y = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
# The y coordinates of the eight points whose order divides 8.
_SMALL_ORDER_Y = (0, 1, _FIELD_PRIME - 1, _ORDER_8_Y, _FIELD_PRIME - _ORDER_8_Y)


def _is_world_readable(path: Path) -> bool:
    """Whether the file and each directory above it permit that to other users."""
    path = path.resolve()
    if not path.is_file() or not path.stat().st_mode & stat.S_IROTH:
        return False
    return all(directory.stat().st_mode & stat.S_IXOTH for directory in path.parents)


def load_signing_key(path: str | Path) -> Ed25519PrivateKey:
    """Reads an unencrypted PKCS#8 PEM file. Warns if every user can read it."""
    try:
        key = serialization.load_pem_private_key(Path(path).read_bytes(), password=None)
    except (TypeError, ValueError):
        key = None
    if not isinstance(key, Ed25519PrivateKey):
        raise InvalidArgumentError(f"{path} is not an unencrypted Ed25519 key in PKCS#8 PEM format")
    if _is_world_readable(Path(path)):
        warnings.warn(f"every user can read the private key in {path}; run chmod o-r on it", stacklevel=2)
    return key


def get_public_key(key: Ed25519PrivateKey) -> bytes:
    return key.public_key().public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw)


def format_signing_key(key: Ed25519PrivateKey) -> bytes:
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


def _create_certificate(
    common_name: str, public_key: bytes, signing_key: Ed25519PrivateKey, is_ca: bool
) -> bytes:
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])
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
    return _create_certificate("Lemark party", get_public_key(key), key, is_ca=False)


def create_trust_anchor(replica_key: bytes) -> bytes:
    """Path validation ignores an anchor's own signature, so a random key signs it."""
    random_key = Ed25519PrivateKey.generate()
    # Anyone can sign under a weak key, so its anchor must match no certificate.
    anchor_key = get_public_key(random_key) if _is_point_weak(replica_key) else replica_key
    return _create_certificate(replica_key.hex(), anchor_key, random_key, is_ca=True)
