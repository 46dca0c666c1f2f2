"""The binary and text encodings of docs/formats.md."""

import base64
import re
from collections.abc import Callable, Sequence
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import TypeVar

from .errors import InvalidArgumentError

Element = TypeVar("Element")

DIGEST_SIZE = 32
KEY_SIZE = 32
SIGNATURE_SIZE = 64
_MAX_TEXT_FILE_BYTES = 512 << 20
_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_MAX_TIME = datetime.max.replace(tzinfo=timezone.utc)
_MICROSECOND = timedelta(microseconds=1)


def encode_integer(value: int, size: int) -> bytes:
    return value.to_bytes(size, "little")


def encode_string(text: str) -> bytes:
    encoded = text.encode()
    return len(encoded).to_bytes() + encoded


def encode_list(elements: Sequence[Element], encode_element: Callable[[Element], bytes]) -> bytes:
    return encode_integer(len(elements), 4) + b"".join(map(encode_element, elements))


def validate_time(time: datetime) -> None:
    if not isinstance(time, datetime) or time.tzinfo is None or not _EPOCH <= time <= _MAX_TIME:
        raise InvalidArgumentError(f"time {time} must have a time zone and be after 1970, and before 10000")


def to_utc(time: datetime) -> datetime:
    """A time in the repeated hour at the end of daylight saving time equals none of another zone."""
    validate_time(time)
    return time.astimezone(timezone.utc)


def to_microseconds(time: datetime) -> int:
    validate_time(time)
    return (time - _EPOCH) // _MICROSECOND


def decode_time(microseconds: int) -> datetime:
    try:
        return _EPOCH + microseconds * _MICROSECOND
    except OverflowError:
        raise InvalidArgumentError(f"time {microseconds} is after the year 9999") from None


class ByteReader:
    """Decodes untrusted bytes. Every method raises InvalidArgumentError on malformed input."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self.offset = 0

    def read_raw(self, size: int) -> bytes:
        value = self._data[self.offset : self.offset + size]
        if len(value) != size:
            raise InvalidArgumentError(f"truncated input: expected {size} bytes, found {len(value)}")
        self.offset += size
        return value

    def read_integer(self, size: int, signed: bool = False) -> int:
        return int.from_bytes(self.read_raw(size), "little", signed=signed)

    def read_boolean(self) -> bool:
        value = self.read_integer(1)
        if value > 1:
            raise InvalidArgumentError(f"boolean byte is {value}, expected 0 or 1")
        return value == 1

    def read_string(self) -> str:
        return self.read_raw(self.read_raw(1)[0]).decode(errors="replace")

    def read_bytes(self) -> bytes:
        return self.read_raw(self.read_integer(4))

    def read_time(self) -> datetime:
        return decode_time(self.read_integer(8))

    def read_list(self, read_element: Callable[["ByteReader"], Element]) -> tuple[Element, ...]:
        return tuple(read_element(self) for _ in range(self.read_integer(4)))

    def expect_end(self) -> None:
        if self.offset != len(self._data):
            raise InvalidArgumentError(f"{len(self._data) - self.offset} trailing bytes")


def to_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def parse_base64(field_name: str, text: str, size: int | None = None) -> bytes:
    """Accepts only the canonical encoding and, if `size` is set, only that many bytes."""
    try:
        data = base64.b64decode(text)
    except ValueError:
        data = None
    if data is None or to_base64(data) != text:
        raise InvalidArgumentError(f"{field_name} {text[:80]!r} is not base64")
    if size is not None and len(data) != size:
        raise InvalidArgumentError(f"{field_name} has {len(data)} bytes, expected {size}")
    return data


def parse_decimal(field_name: str, text: str) -> int:
    if not re.fullmatch("0|[1-9][0-9]{0,19}", text) or int(text) >= 1 << 64:
        raise InvalidArgumentError(f"{field_name} {text[:80]!r} is not a 64-bit number without leading zeros")
    return int(text)


def read_file(path: str | Path, max_bytes: int) -> bytes:
    with open(path, "rb") as file:
        data = file.read(max_bytes + 1)
    if len(data) > max_bytes:
        raise InvalidArgumentError(f"{path} exceeds {max_bytes} bytes")
    return data


def read_text_file(path: str | Path) -> str:
    """Unlike Path.read_text, does not take a lone carriage return for a line end."""
    return read_file(path, _MAX_TEXT_FILE_BYTES).decode(errors="replace")


def strip_white_space(text: str) -> str:
    return text.strip(" \t\r\n\u00a0\ufeff")


def normalize_text_file(text: str) -> str:
    """Removes surrounding white space and carriage returns at line ends, and adds one final newline."""
    return re.sub("\r(?<!\r\r)\r*\n", "\n", strip_white_space(text)) + "\n"


class LineReader:
    """Reads newline-terminated lines."""

    def __init__(self, text: str) -> None:
        if not text.endswith("\n"):
            raise InvalidArgumentError("the last line has no newline")
        self._lines = text.split("\n")[-2::-1]

    def has_lines(self) -> bool:
        return bool(self._lines)

    def read_line(self, field_name: str, prefix: str = "") -> str:
        """Returns the next line without its required `prefix`."""
        if not self._lines:
            raise InvalidArgumentError(f"the text ends before its {field_name} line")
        line = self._lines.pop()
        if not line.startswith(prefix):
            raise InvalidArgumentError(f"{field_name} line {line[:80]!r} does not start with {prefix!r}")
        return line[len(prefix) :]

    def expect_line(self, field_name: str, expected: str) -> None:
        if (line := self.read_line(field_name)) != expected:
            raise InvalidArgumentError(f"{field_name} is {line[:80]!r}, expected {expected!r}")
