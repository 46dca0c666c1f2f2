"""The client's use of a key that it cannot read."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .errors import UnavailableError
from .keys import (
    SESSION_LIFETIME,
    Signer,
    TlsIdentity,
    create_tls_identity,
    get_public_key,
    is_signature_valid,
)

_RENEWAL_CHECK_SECONDS = 1.0
_RENEWAL_AGE_SECONDS = SESSION_LIFETIME.total_seconds() / 4


class SigningError(UnavailableError):
    """Internal: the key has failed, and no replica is at fault."""

    def __init__(self, cause: object) -> None:
        super().__init__(f"the key cannot sign: {cause}")


class CheckedSigner:
    """Calls `signer` for one signature at a time. A hang, an error or a wrong result raises SigningError."""

    def __init__(self, signer: Signer, timeout: float) -> None:
        self._signer = signer
        self._timeout = timeout
        self._public_key = get_public_key(signer)
        self._call_lock = threading.Lock()

    def public_key(self) -> Ed25519PublicKey:
        return Ed25519PublicKey.from_public_bytes(self._public_key)

    def sign(self, data: bytes) -> bytes:
        deadline = time.monotonic() + self._timeout
        result: Future[bytes] = Future()
        if self._call_lock.acquire(timeout=self._timeout):
            threading.Thread(target=self._call_signer, args=(data, result), daemon=True).start()
        try:
            signature = result.result(max(deadline - time.monotonic(), 0))
        except TimeoutError:
            raise SigningError(f"it has not returned a signature in {self._timeout} s") from None
        if len(signature) != 64 or not is_signature_valid(self._public_key, data, signature):
            raise SigningError("the signature does not match its public key")
        return signature

    def _call_signer(self, data: bytes, result: Future[bytes]) -> None:
        try:
            result.set_result(bytes(self._signer.sign(data)))
        except Exception as error:
            result.set_exception(SigningError(error))
        finally:
            self._call_lock.release()


def renew_session_certificates(
    key: Signer, is_closed: threading.Event, replace_identity: Callable[[TlsIdentity], None]
) -> None:
    """Runs until `is_closed`. Requires that a certificate has just been issued."""
    issue_time = time.time()
    while not is_closed.wait(_RENEWAL_CHECK_SECONDS):
        # The age is negative after the clock has stepped back.
        if abs((now := time.time()) - issue_time) >= _RENEWAL_AGE_SECONDS:
            with suppress(SigningError):
                replace_identity(create_tls_identity(key))
                issue_time = now
