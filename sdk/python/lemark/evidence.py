"""Offline verification of the files that `lemark evidence export` writes."""

from dataclasses import dataclass

from .authorization import Authorization, verify_authorization
from .certificate import Checkpoint
from .encoding import (
    DIGEST_SIZE,
    KEY_SIZE,
    SIGNATURE_SIZE,
    ByteReader,
    LineReader,
    normalize_text_file,
    parse_base64,
)
from .errors import InvalidArgumentError, VerificationError
from .merkle import verify_consistency
from .receipt import Receipt
from .verifier import Verifier

EVIDENCE_HEADER = "lemark/evidence/v1"


@dataclass(frozen=True)
class Evidence:
    receipt: Receipt
    payload: bytes
    linked_checkpoint: Checkpoint | None  # Consistent with that of the receipt.


def _read_proof(reader: ByteReader) -> tuple[bytes, ...]:
    return reader.read_list(lambda _: reader.read_raw(DIGEST_SIZE))


def _read_values(verifier: Verifier, text: str) -> dict[str, bytes]:
    """Adds the file's new links to `verifier`, and returns the values of the other lines by name."""
    reader = LineReader(normalize_text_file(text))
    reader.expect_line("evidence header", EVIDENCE_HEADER)
    names, values = [], {}
    link_count = 0
    while reader.has_lines():
        name, _, encoded = reader.read_line("evidence").partition(" ")
        if name == "link":
            if (link_count := link_count + 1) > verifier.configuration.number:
                verifier.add_link(parse_base64(name, encoded).decode(errors="replace"))
        elif name or encoded:
            names.append(name[:80])
            values[name] = parse_base64(name[:80], encoded)
    if names not in (["receipt", "authorization"], ["receipt", "authorization", "consistency"]):
        raise InvalidArgumentError(
            f"the lines are named {names[:4]}, expected receipt, authorization and optionally consistency"
        )
    return values


def _verify_checkpoint_link(verifier: Verifier, receipt: Receipt, encoded: bytes) -> Checkpoint:
    reader = ByteReader(encoded)
    note, proof = reader.read_bytes().decode(errors="replace"), _read_proof(reader)
    reader.expect_end()
    linked = verifier.read_certificate(LineReader(note)).checkpoint
    older, newer = sorted(
        (receipt.certificate.checkpoint, linked), key=lambda checkpoint: checkpoint.tree_size
    )
    verify_consistency(older.tree_size, older.root, newer.tree_size, newer.root, proof)
    return linked


def verify_evidence(verifier: Verifier, text: str, checkpoint_text: str | None = None) -> Evidence:
    """`checkpoint_text` is an independently obtained checkpoint or receipt that the evidence must link to."""
    verifier = verifier.copy_history()
    values = _read_values(verifier, text)
    receipt = verifier.verify_receipt(values["receipt"].decode(errors="replace"))
    reader = ByteReader(values["authorization"])
    payload = reader.read_bytes()
    authorization = Authorization(
        reader.read_raw(KEY_SIZE),
        reader.read_raw(SIGNATURE_SIZE),
        reader.read_integer(4),
        reader.read_integer(4),
        reader.read_raw(DIGEST_SIZE),
        _read_proof(reader),
    )
    reader.expect_end()
    verify_authorization(verifier.configurations, receipt, payload, authorization)
    linked = (
        _verify_checkpoint_link(verifier, receipt, values["consistency"]) if "consistency" in values else None
    )
    if checkpoint_text is not None and linked != verifier.verify_checkpoint(checkpoint_text):
        raise VerificationError("the evidence has no consistency proof to the given checkpoint")
    return Evidence(receipt, payload, linked)
