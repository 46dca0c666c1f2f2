"""Ed25519 keys on a PKCS#11 token."""

import ctypes
import threading
import weakref
from collections.abc import Callable
from contextlib import ExitStack, suppress
from ctypes import byref, c_ulong, c_void_p
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .errors import InvalidArgumentError, PermissionDeniedError, UnavailableError
from .p11_kit import (
    Attribute,
    TokenInfo,
    Uri,
    call_module,
    describe_status,
    get_module_filename,
    load_library,
)
from .passphrase import read_passphrase
from .refused_pins import attempt_login

_CKA_CLASS, _CKA_LABEL, _CKA_KEY_TYPE, _CKA_ID, _CKA_EC_POINT = 0, 3, 0x100, 0x102, 0x181
_CKA_ALWAYS_AUTHENTICATE = 0x202
_CKO_PUBLIC_KEY, _CKO_PRIVATE_KEY = 2, 3
_CKK_EC_EDWARDS = 0x40
_CKM_EDDSA = 0x1057
_CKF_SERIAL_SESSION = 4
_CKF_PROTECTED_AUTHENTICATION_PATH = 0x100
_CKF_TOKEN_INITIALIZED = 0x400
_CKU_USER, _CKU_CONTEXT_SPECIFIC = 1, 2
_CKR_USER_ALREADY_LOGGED_IN = 0x100
_PIN_REFUSALS = range(0xA0, 0xA5)  # CKR_PIN_INCORRECT to CKR_PIN_LOCKED.
_ANY_SLOT = c_ulong(-1).value
_MAX_VALUE_BYTES = 1024
_PUBLIC_KEY_BYTES = 32


def _list_matching_tokens(module: c_void_p, uri: Uri) -> list[tuple[int, TokenInfo]]:
    library, info, count = load_library(), ctypes.create_string_buffer(_MAX_VALUE_BYTES), c_ulong()
    if (
        call_module(module, "C_GetInfo", info) != 0
        or not library.p11_kit_uri_match_module_info(uri.handle, info)
        or call_module(module, "C_GetSlotList", 1, None, byref(count)) != 0
    ):
        return []
    slots = (c_ulong * count.value)()
    if call_module(module, "C_GetSlotList", 1, slots, byref(count)) != 0:
        return []
    return [
        (slot, token_info)
        for slot in slots[: count.value]
        if library.p11_kit_uri_get_slot_id(uri.handle) in (_ANY_SLOT, slot)
        and call_module(module, "C_GetSlotInfo", slot, info) == 0
        and library.p11_kit_uri_match_slot_info(uri.handle, info)
        and call_module(module, "C_GetTokenInfo", slot, byref(token_info := TokenInfo())) == 0
        and library.p11_kit_uri_match_token_info(uri.handle, byref(token_info))
        and token_info.flags & _CKF_TOKEN_INITIALIZED
    ]


class _Session:
    """A session with the one token that a URI matches. Not thread-safe.

    Closing `resources` also finalises the modules, since some find a returned token only in C_Initialize.
    """

    def __init__(self, modules: list[c_void_p], uri: Uri, resources: ExitStack) -> None:
        library = load_library()
        matches: list[tuple[c_void_p, int, TokenInfo]] = []
        module_failure = ""
        for module in modules:
            if status := library.p11_kit_module_initialize(module):
                module_failure = f" (a module failed in C_Initialize: {describe_status(status)})"
                continue
            resources.callback(library.p11_kit_module_finalize, module)
            matches += [(module, *token) for token in _list_matching_tokens(module, uri)]
        if not matches:
            raise UnavailableError(f"no token is present that matches {uri.text}{module_failure}")
        if len(matches) > 1:  # The PIN could reach another token, and count toward its lockout.
            raise InvalidArgumentError(
                f"{len(matches)} tokens match {uri.text}; add the attribute token or serial"
            )
        self._module, slot, token_info = matches[0]
        self.label = token_info.label.decode(errors="replace").rstrip()
        self.has_pin_pad = bool(token_info.flags & _CKF_PROTECTED_AUTHENTICATION_PATH)
        self._uri = uri
        self._handle = c_ulong()
        self._token_id = bytes(token_info)[: TokenInfo.flags.offset]
        self._pin: bytes | None = None
        self._private_key = 0
        self._requires_login_per_signature = False
        self._call_checked("C_OpenSession", slot, _CKF_SERIAL_SESSION, None, None, byref(self._handle))
        resources.callback(call_module, self._module, "C_CloseSession", self._handle)

    def log_in(self, pin: bytes | None) -> None:
        self._pin = pin
        attempt_login(self._token_id, pin, lambda: self._send_pin(_CKU_USER))

    def _send_pin(self, user_type: int) -> None:
        pin = self._pin
        status = call_module(self._module, "C_Login", self._handle, user_type, pin, len(pin or b""))
        if status in _PIN_REFUSALS:
            cause = describe_status(status)
            raise PermissionDeniedError(f"the token '{self.label}' refused the PIN: {cause}")
        if status != _CKR_USER_ALREADY_LOGGED_IN:
            self._check_status(status, "C_Login")

    def select_key(self) -> bytes:
        """Selects the one Ed25519 key that the URI matches, and returns its public key."""
        values = {name: self._uri.find_attribute(name) for name in (_CKA_LABEL, _CKA_ID)}
        self._private_key = self._find_key(_CKO_PRIVATE_KEY, values)
        with suppress(UnavailableError):  # Some tokens do not implement this attribute.
            value = self._read_attribute(self._private_key, _CKA_ALWAYS_AUTHENTICATE)
            self._requires_login_per_signature = any(value)
        pair_attribute = _CKA_ID if self._read_attribute(self._private_key, _CKA_ID) else _CKA_LABEL
        pair_value = self._read_attribute(self._private_key, pair_attribute)
        public_key = self._find_key(_CKO_PUBLIC_KEY, {pair_attribute: pair_value})
        point = self._read_attribute(public_key, _CKA_EC_POINT)
        if len(point) != _PUBLIC_KEY_BYTES:  # Some tokens wrap the point in a DER OCTET STRING.
            point = point.removeprefix(b"\x04\x20")
        if len(point) != _PUBLIC_KEY_BYTES:
            raise InvalidArgumentError(f"{self._uri.text} is not an Ed25519 key")
        return point

    def sign_message(self, message: bytes) -> bytes:
        self._call_checked("C_SignInit", self._handle, byref(Attribute(_CKM_EDDSA)), self._private_key)
        if self._requires_login_per_signature:
            attempt_login(self._token_id, self._pin, lambda: self._send_pin(_CKU_CONTEXT_SPECIFIC))
        signature = ctypes.create_string_buffer(64)
        size = c_ulong(len(signature))
        self._call_checked("C_Sign", self._handle, message, len(message), signature, byref(size))
        return signature.raw

    def _find_key(self, object_class: int, values: dict[int, bytes | None]) -> int:
        values = {
            _CKA_CLASS: bytes(c_ulong(object_class)),
            _CKA_KEY_TYPE: bytes(c_ulong(_CKK_EC_EDWARDS)),
            **values,
        }
        buffers = {
            name: ctypes.create_string_buffer(value, len(value))
            for name, value in values.items()
            if value is not None
        }
        template = (Attribute * len(buffers))(
            *(Attribute(name, ctypes.addressof(buffer), len(buffer)) for name, buffer in buffers.items())
        )
        self._call_checked("C_FindObjectsInit", self._handle, template, len(template))
        objects, count = (c_ulong * 2)(), c_ulong()
        status = call_module(self._module, "C_FindObjects", self._handle, objects, len(objects), byref(count))
        call_module(self._module, "C_FindObjectsFinal", self._handle)
        self._check_status(status, "C_FindObjects")
        if count.value != 1:
            raise InvalidArgumentError(
                f"the token '{self.label}' has {'more than one' if count.value else 'no'} Ed25519 "
                f"{'private' if object_class == _CKO_PRIVATE_KEY else 'public'} key for {self._uri.text}"
            )
        return int(objects[0])

    def _read_attribute(self, object_handle: int, attribute_type: int) -> bytes:
        buffer = ctypes.create_string_buffer(_MAX_VALUE_BYTES)
        attribute = Attribute(attribute_type, ctypes.addressof(buffer), len(buffer))
        self._call_checked("C_GetAttributeValue", self._handle, object_handle, byref(attribute), 1)
        return buffer.raw[: attribute.size]

    def _call_checked(self, function_name: str, *arguments: Any) -> None:
        self._check_status(call_module(self._module, function_name, *arguments), function_name)

    def _check_status(self, status: int, function_name: str) -> None:
        if status != 0:
            cause = describe_status(status)
            raise UnavailableError(f"the token '{self.label}' failed in {function_name}: {cause}")


class TokenSigner:
    """Outlives its sessions: after a failure, the next signature finds the token and logs in again."""

    def __init__(self, uri_text: str, pin_path: str | Path | None) -> None:
        self._resources = ExitStack()
        self._uri = Uri(uri_text)
        self._modules = self._uri.load_modules()
        self._module_filenames = {get_module_filename(module) for module in self._modules}
        self._lock = threading.Lock()
        self._is_close_requested = False
        self._pin: bytes | None = None
        self._pin_refusal = ""  # After a refusal, this signer logs in to no token, not even a replacement.
        self._session: _Session | None = None
        with ExitStack() as cleanup:
            cleanup.callback(self._close_session)
            session = self._retry_after_module_reset(self._open_session)
            pin_path = self._uri.get_pin_path() or pin_path
            if pin_path is not None or not session.has_pin_pad:
                self._pin = read_passphrase(pin_path, f"PIN of the token '{session.label}'")
            session.log_in(self._pin)
            self._public_key = session.select_key()
            cleanup.pop_all()
        self._session = session
        with _signers_lock:
            _signers.add(self)

    def __del__(self) -> None:
        self._resources.close()

    def public_key(self) -> Ed25519PublicKey:
        return Ed25519PublicKey.from_public_bytes(self._public_key)

    def sign(self, data: bytes) -> bytes:
        with self._lock:
            if self._pin_refusal:
                raise PermissionDeniedError(f"{self._pin_refusal}; restart with the current PIN")
            try:
                return self._sign_in_any_session(data)
            except BaseException as error:
                self._close_session()
                if isinstance(error, PermissionDeniedError):
                    self._pin_refusal = str(error)
                raise

    def _sign_in_any_session(self, data: bytes) -> bytes:
        if self._session is not None and not self._is_close_requested:
            with suppress(UnavailableError):
                return self._session.sign_message(data)
        self._close_session()
        self._session = self._retry_after_module_reset(self._reopen_session)
        return self._session.sign_message(data)

    def _open_session(self) -> _Session:
        return _Session(self._modules, self._uri, self._resources)

    def _reopen_session(self) -> _Session:
        session = self._open_session()
        session.log_in(self._pin)
        if session.select_key() != self._public_key:
            raise UnavailableError(f"{self._uri.text} now names another key")
        return session

    def _close_session(self) -> None:
        self._session = None
        self._is_close_requested = False
        self._resources.close()

    def _retry_after_module_reset(self, open_session: Callable[[], _Session]) -> _Session:
        """p11-kit finalises a module only after its last session in the process."""
        try:
            return open_session()
        except (InvalidArgumentError, UnavailableError):
            self._close_session()
            if not self._close_other_sessions():
                raise
        return open_session()

    def _close_other_sessions(self) -> bool:
        """Returns whether it has closed any. A busy signer closes its session before its next signature."""
        with _signers_lock:
            signers = list(_signers)
        has_closed_session = False
        for signer in signers:
            if signer is self or self._module_filenames.isdisjoint(signer._module_filenames):
                continue
            signer._is_close_requested = True
            if signer._lock.acquire(blocking=False):
                try:
                    has_closed_session |= signer._session is not None
                    signer._close_session()
                finally:
                    signer._lock.release()
        return has_closed_session


_signers: weakref.WeakSet[TokenSigner] = weakref.WeakSet()
_signers_lock = threading.Lock()
