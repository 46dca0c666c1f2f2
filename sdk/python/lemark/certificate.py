"""Checkpoints, their co-signatures, and the C2SP signed notes that hold both."""

from dataclasses import dataclass

from .configuration import Configuration, Replica
from .encoding import DIGEST_SIZE, LineReader, parse_base64, parse_decimal, to_base64
from .errors import InvalidArgumentError, VerificationError
from .keys import is_signature_valid

_SIGNATURE_PREFIX = "\u2014 "
_KEY_ID_SIZE = 4
_MAX_SIGNATURE_LINE_COUNT = 100


@dataclass(frozen=True)
class Checkpoint:
    tree_size: int
    root: bytes
    term: int
    configuration_number: int

    def format_text(self, origin: str) -> str:
        return (
            f"{origin}\n{self.tree_size}\n{to_base64(self.root)}\n"
            f"term {self.term}\nconfig {self.configuration_number}\n"
        )


def _verify_signature(replica: Replica, signed_text: str, signature: bytes) -> None:
    if not is_signature_valid(replica.public_key, signed_text.encode(), signature):
        raise VerificationError(f"the signature of {replica.name} does not verify")


@dataclass(frozen=True)
class Certificate:
    """A checkpoint that a majority of the voters of `configuration` has signed. Construction verifies it."""

    configuration: Configuration
    checkpoint: Checkpoint
    signatures: dict[Replica, bytes]

    def __post_init__(self) -> None:
        signed_text = self.checkpoint.format_text(self.configuration.origin)
        for replica, signature in self.signatures.items():
            _verify_signature(replica, signed_text, signature)
        voter_count = sum(replica.is_voter for replica in self.configuration.replicas)
        signer_count = sum(replica.is_voter for replica in self.signatures)
        if 2 * signer_count <= voter_count:
            raise VerificationError(
                f"the certificate has co-signatures from {signer_count} of {voter_count} "
                f"voters, a majority is {voter_count // 2 + 1}"
                + ("" if self.signatures else "; it may be from another ledger with the same origin")
            )

    def format_note(self) -> str:
        lines = (
            f"{_SIGNATURE_PREFIX}{replica.key_name} {to_base64(replica.key_id + signature)}\n"
            for replica, signature in self.signatures.items()
        )
        return self.checkpoint.format_text(self.configuration.origin) + "\n" + "".join(lines)


def require_origin(note_origin: str, configuration: Configuration) -> None:
    if note_origin != (origin := configuration.origin):
        raise InvalidArgumentError(
            f"it is from another ledger: its origin is {note_origin[:200]!r}, expected {origin!r}"
        )


def read_checkpoint(reader: LineReader) -> tuple[str, Checkpoint]:
    """Reads a note up to its signature lines, and returns its origin and its checkpoint."""
    note_origin = reader.read_line("origin")
    checkpoint = Checkpoint(
        tree_size=parse_decimal("tree size", reader.read_line("tree size")),
        root=parse_base64("root", reader.read_line("root"), DIGEST_SIZE),
        term=parse_decimal("term", reader.read_line("term", "term ")),
        configuration_number=parse_decimal("config", reader.read_line("config", "config ")),
    )
    reader.expect_line("separator", "")
    if checkpoint.tree_size == 0:
        raise InvalidArgumentError("tree size is 0")
    return note_origin, checkpoint


def read_signatures(
    configuration: Configuration, checkpoint: Checkpoint, reader: LineReader
) -> dict[Replica, bytes]:
    """Reads the remaining lines of a note. Ignores unknown keys, and verifies a replica's later lines."""
    replicas = {(replica.key_name, replica.key_id): replica for replica in configuration.replicas}
    signatures: dict[Replica, bytes] = {}
    for _ in range(_MAX_SIGNATURE_LINE_COUNT):
        if not reader.has_lines():
            break
        key_name, _separator, encoded = reader.read_line("signature", _SIGNATURE_PREFIX).partition(" ")
        data = parse_base64("signature", encoded)
        if len(data) < _KEY_ID_SIZE:
            raise InvalidArgumentError(f"the signature line of {key_name[:80]!r} has no key ID")
        if replica := replicas.get((key_name, data[:_KEY_ID_SIZE])):
            signature = data[_KEY_ID_SIZE:]
            if signatures.setdefault(replica, signature) != signature:
                _verify_signature(replica, checkpoint.format_text(configuration.origin), signature)
    if reader.has_lines():
        raise InvalidArgumentError(f"the note has more than {_MAX_SIGNATURE_LINE_COUNT} signature lines")
    return signatures
