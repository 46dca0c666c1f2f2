"""The `shortcut` lines of a proof file, each of which holds a link as its difference from a configuration."""

from .configuration import encode_configuration
from .encoding import ByteReader, to_base64
from .errors import InvalidArgumentError
from .verifier import MAX_RECEIPT_SIZE, Verifier


def apply_shortcut(verifier: Verifier, encoded: bytes) -> None:
    reader = ByteReader(encoded)
    number, base_number, prefix = reader.read_integer(8), reader.read_integer(8), reader.read_bytes()
    parts = reader.read_list(lambda _: (reader.read_bytes(), reader.read_integer(4), reader.read_integer(4)))
    suffix = reader.read_bytes()
    reader.expect_end()
    if verifier.find_configuration(number):
        return
    if not (base_configuration := verifier.find_configuration(base_number)):
        raise InvalidArgumentError(
            f"the shortcut to configuration {number} needs the unknown configuration {base_number}"
        )
    base, content = encode_configuration(base_configuration), bytearray()
    for literal, offset, size in parts:
        content += literal + base[offset : offset + size]
        if offset + size > len(base) or len(content) > MAX_RECEIPT_SIZE:
            raise InvalidArgumentError(
                f"a copy of {size} bytes from offset {offset} exceeds the base of {len(base)} bytes, "
                f"or the limit of {MAX_RECEIPT_SIZE}"
            )
    link = prefix + to_base64(bytes(content)).encode() + suffix
    verifier.add_shortcut(number, link.decode(errors="replace"))
