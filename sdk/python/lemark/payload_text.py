"""Recognizes and decodes the text of a payment message. docs/formats.md defines both for every verifier."""

import re

# "<?xm", as appendix F of XML 1.0 lists it.
_EBCDIC_DECLARATION_START = b"\x4c\x6f\xa7\x94"
_IGNORED_BYTES = bytes(byte for byte in range(256) if not 0x20 <= byte < 0x7F and byte not in b"\t\r\n")
# An entity could hide the message's name.
_MESSAGE_PATTERN = re.compile(r"[<:](FIToFICstmrCdtTrf|FICdtTrf|FinInstnCdtTrf)|<!ENTITY")
# Encoding names are in lower case, without hyphens and underscores.
_SINGLE_BYTE_ENCODING = re.compile(
    "(us)?ascii|latin([1-9]|10)|iso8859([1-9]|1[013-6]|8i)|(windows|cp)(874|125[0-8])"
    "|(ibm|cp)(437|85[028]|866)|koi8[ru]|tis620|macintosh|macroman"
)
# These too spell each ASCII letter only as its byte, apart from zero bytes.
_MULTIBYTE_ENCODING = re.compile(
    "utf8|utf(16|32)(le|be)?|(iso10646)?ucs[24]|big5(hkscs)?|euc(jp|kr|tw)|gb2312|gb18030|gbk"
    "|shiftjis|sjis|windows31j|ksc56011987|(windows|cp|ms)(932|936|949|950)"
)
_SPACE = r"[ \t\r\n]"
_VALUE = rf"""{_SPACE}*={_SPACE}*("[A-Za-z0-9._-]*"|'[A-Za-z0-9._-]*')"""
_DECLARATION = re.compile(
    rf"<\?xml{_SPACE}+version{_VALUE}(?:{_SPACE}+encoding{_VALUE})?"
    rf"(?:{_SPACE}+standalone{_VALUE})?{_SPACE}*\?>"
)
_ENCODING_ERROR = "it is not XML 1.0 in correctly declared UTF-8, UTF-16, ISO 8859 or Windows-125x"


def _normalize_value(quoted_value: str) -> str:
    return re.sub("[-_]", "", quoted_value[1:-1]).lower()


def _declares_unknown_encoding(text: str) -> bool:
    """A file can hold several documents, so every declaration counts."""
    names = (
        _normalize_value(quoted_name)
        for declaration in re.findall(rf"<\?xml{_SPACE}[^<>]*", text)
        for quoted_name in re.findall(f"encoding(?:{_VALUE})?", declaration)
    )
    return not all(
        _SINGLE_BYTE_ENCODING.fullmatch(name) or _MULTIBYTE_ENCODING.fullmatch(name) for name in names
    )


def is_payment_message(payload: bytes) -> bool:
    """True if some XML parser may read `payload` as a payment.

    It reads bytes, so that a malformed message counts too, and so does XML in an encoding that can spell a
    name with other bytes.
    """
    # This leaves the ASCII characters of UTF-16, and what a parser reads that skips invalid bytes.
    text = payload.translate(None, _IGNORED_BYTES).decode()
    if payload.startswith(_EBCDIC_DECLARATION_START) or _MESSAGE_PATTERN.search(text):
        return True
    if re.search("[<:]CdtTrfTxInf", text) and re.search("[<:]IntrBkSttlmAmt", text):
        return True
    is_xml = text.lstrip().startswith("<")
    return is_xml and (_EBCDIC_DECLARATION_START in payload or _declares_unknown_encoding(text))


def _read_declaration(text: str) -> tuple[str, int]:
    """Returns the declared encoding or "", and the offset after the XML declaration."""
    if not re.match(rf"<\?xml{_SPACE}", text):
        return "", 0
    if match := _DECLARATION.match(text):
        version, encoding, standalone = (value and _normalize_value(value) for value in match.groups())
        if version == "1.0" and encoding != "" and standalone in (None, "yes", "no"):
            return encoding or "", match.end()
    raise ValueError(_ENCODING_ERROR)


def _decode_bytes(content: bytes, codec: str) -> str:
    try:
        return content.decode(codec)
    except UnicodeDecodeError:
        raise ValueError(_ENCODING_ERROR) from None


def decode_message_text(payload: bytes) -> str:
    """Returns the characters after the byte order mark and the XML declaration. Raises ValueError."""
    is_big_endian = payload.startswith((b"\xfe\xff", b"\0<"))
    if is_big_endian or payload.startswith((b"\xff\xfe", b"<\0")):
        byte_order = "be" if is_big_endian else "le"
        text = _decode_bytes(payload, f"utf-16-{byte_order}").removeprefix("\ufeff")
        encoding, offset = _read_declaration(text)
        if encoding not in ("", "utf16", f"utf16{byte_order}"):
            raise ValueError(_ENCODING_ERROR)
        return text[offset:]
    content = payload.removeprefix(b"\xef\xbb\xbf")
    text = content.decode("latin-1")
    encoding, offset = _read_declaration(text)
    if encoding in ("", "utf8"):
        return _decode_bytes(content[offset:], "utf-8")
    if len(content) < len(payload) or not _SINGLE_BYTE_ENCODING.fullmatch(encoding):
        raise ValueError(_ENCODING_ERROR)
    # Only ASCII is compared, which these encodings share with Latin-1.
    return text[offset:]
