"""Bindings to libp11-kit, and to the PKCS#11 modules that it loads. ctypes releases the GIL in each call."""

import ctypes
import weakref
from ctypes import POINTER, Structure, c_char_p, c_int, c_ulong, c_void_p
from functools import cache
from typing import Any

from .errors import InvalidArgumentError, NotFoundError

# The index of each function in CK_FUNCTION_LIST, counting the version as 0.
_FUNCTION_INDEXES = {
    "C_GetInfo": 3,
    "C_GetSlotList": 5,
    "C_GetSlotInfo": 6,
    "C_GetTokenInfo": 7,
    "C_OpenSession": 13,
    "C_CloseSession": 14,
    "C_Login": 19,
    "C_GetAttributeValue": 25,
    "C_FindObjectsInit": 27,
    "C_FindObjects": 28,
    "C_FindObjectsFinal": 29,
    "C_SignInit": 43,
    "C_Sign": 44,
}
_URI_FOR_ANY = 0xFFFF


class Attribute(Structure):
    """CK_ATTRIBUTE. CK_MECHANISM has the same layout."""

    _fields_ = [("type", c_ulong), ("value", c_void_p), ("size", c_ulong)]


class TokenInfo(Structure):
    """CK_TOKEN_INFO, with more space than its remaining fields need."""

    _fields_ = [
        ("label", ctypes.c_char * 32),
        ("identifiers", ctypes.c_char * 64),
        ("flags", c_ulong),
        ("remaining_fields", ctypes.c_char * 256),
    ]


_RESULT_TYPES: dict[str, Any] = {
    "p11_kit_message": c_char_p,
    "p11_kit_strerror": c_char_p,
    "p11_kit_module_load": c_void_p,
    "p11_kit_modules_load": POINTER(c_void_p),
    "p11_kit_module_for_name": c_void_p,
    "p11_kit_module_get_filename": c_void_p,
    "p11_kit_module_initialize": c_ulong,
    "p11_kit_uri_new": c_void_p,
    "p11_kit_uri_message": c_char_p,
    "p11_kit_uri_get_attribute": POINTER(Attribute),
    "p11_kit_uri_get_module_name": c_char_p,
    "p11_kit_uri_get_module_path": c_char_p,
    "p11_kit_uri_get_pin_source": c_char_p,
    "p11_kit_uri_get_pin_value": c_char_p,
    "p11_kit_uri_get_slot_id": c_ulong,
}


@cache
def load_library() -> ctypes.CDLL:
    try:
        library = ctypes.CDLL("libp11-kit.so.0")
    except OSError as error:
        raise NotFoundError(f"a PKCS#11 URI needs the library p11-kit: {error}") from None
    for name, result_type in _RESULT_TYPES.items():
        getattr(library, name).restype = result_type
    library.p11_kit_be_quiet()
    return library


def describe_status(status: int) -> str:
    return str(load_library().p11_kit_strerror(c_ulong(status)).decode(errors="replace"))


def get_module_filename(module: c_void_p) -> bytes:
    address = c_void_p(load_library().p11_kit_module_get_filename(module))
    filename = ctypes.string_at(address) if address else b""
    ctypes.CDLL(None).free(address)
    return filename


def call_module(module: c_void_p, function_name: str, *arguments: Any) -> int:
    """Returns the CK_RV. An int argument is a CK_ULONG."""
    address = ctypes.cast(module, POINTER(c_void_p))[_FUNCTION_INDEXES[function_name]]
    converted = [c_ulong(value) if isinstance(value, int) else value for value in arguments]
    return int(ctypes.CFUNCTYPE(c_ulong)(address)(*converted))


class Uri:
    """A PKCS#11 URI (RFC 7512) that names a key, and holds no PIN. No error of the constructor quotes it."""

    def __init__(self, text: str) -> None:
        library = load_library()
        self.text = text
        self.handle = c_void_p(library.p11_kit_uri_new())
        weakref.finalize(self, library.p11_kit_uri_free, self.handle).atexit = False
        status = library.p11_kit_uri_parse(text.encode(), c_int(_URI_FOR_ANY), self.handle)
        if "pin-value" in text.lower() or library.p11_kit_uri_get_pin_value(self.handle) is not None:
            raise InvalidArgumentError(
                "the PKCS#11 URI has pin-value, which process lists and logs would show; "
                "use pin-source=file:PATH"
            )
        if status != 0:
            cause = library.p11_kit_uri_message(status).decode()
            raise InvalidArgumentError(f"the PKCS#11 URI is malformed: {cause}")
        if library.p11_kit_uri_any_unrecognized(self.handle):
            raise InvalidArgumentError("the PKCS#11 URI has an unknown attribute, or an overlong value")

    def get_pin_path(self) -> str | None:
        source = load_library().p11_kit_uri_get_pin_source(self.handle)
        return source.decode().removeprefix("file://").removeprefix("file:") if source else None

    def find_attribute(self, attribute_type: int) -> bytes | None:
        pointer = load_library().p11_kit_uri_get_attribute(self.handle, c_ulong(attribute_type))
        return ctypes.string_at(pointer.contents.value, pointer.contents.size) if pointer else None

    def load_modules(self) -> list[c_void_p]:
        """That of module-path, or else those that are registered and match module-name. They stay loaded."""
        library = load_library()
        if path := library.p11_kit_uri_get_module_path(self.handle):
            if module := library.p11_kit_module_load(path, 0):
                return [c_void_p(module)]
        elif module_list := library.p11_kit_modules_load(None, 0):
            if name := library.p11_kit_uri_get_module_name(self.handle):
                module = library.p11_kit_module_for_name(module_list, name)
                return [c_void_p(module)] if module else []
            modules: list[c_void_p] = []
            while module := module_list[len(modules)]:
                modules.append(c_void_p(module))
            return modules
        cause = (library.p11_kit_message() or b"p11-kit reports no cause").decode(errors="replace")
        raise NotFoundError(f"cannot load the PKCS#11 module of {self.text}: {cause}")
