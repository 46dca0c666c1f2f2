"""Offline verification of the files that `lemark evidence export` writes."""

from dataclasses import dataclass

from .authorization import Authorization, verify_authorization
from .certificate import Checkpoint
from .encoding import DIGEST_SIZE, KEY_SIZE, SIGNATURE_SIZE, ByteReader, LineReader
from .errors import PayloadMismatchError, VerificationError
from .merkle import verify_consistency
from .payload import PayloadVerdict, compare_payload
from .proof_file import ProofFileReader
from .receipt import Receipt
from .verifier import Verifier

EVIDENCE_HEADERS = ("lemark/evidence/v1", "lemark/evidence/v2")


@dataclass(frozen=True)
class Evidence:
    receipt: Receipt
    payload: bytes
    linked_checkpoint: Checkpoint | None  # Consistent with that of the receipt.
    unknown_recoveries: tuple[int, ...] = ()  # The configuration numbers of those that only the file proves.
    is_payload_match: bool = False  # The result of check_payload. False with `allow_mismatch`.
    payload_verdict: PayloadVerdict = "unchecked"  # "mismatch" only with `allow_mismatch`.


def _read_proof(reader: ByteReader) -> tuple[bytes, ...]:
    return reader.read_list(lambda _: reader.read_raw(DIGEST_SIZE))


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


def verify_evidence(
    verifier: Verifier, text: str, checkpoint_text: str | None = None, *, allow_mismatch: bool = False
) -> Evidence:
    """`checkpoint_text` is an independently obtained checkpoint or receipt that the evidence must link to.

    Without `allow_mismatch`, the payload must also pass check_payload.
    """
    verifier = verifier.copy_history()
    # Every link is read before anything is verified, since a later one may revoke a certificate.
    lines = ProofFileReader(verifier, text, EVIDENCE_HEADERS)
    receipt_text = lines.read_value("receipt").decode(errors="replace")
    reader = ByteReader(lines.read_value("authorization"))
    encoded_link = lines.read_optional_value("consistency")
    lines.expect_end()
    receipt = verifier.verify_receipt(receipt_text)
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
    linked = None if encoded_link is None else _verify_checkpoint_link(verifier, receipt, encoded_link)
    if checkpoint_text is not None and linked != verifier.verify_checkpoint(checkpoint_text):
        raise VerificationError("the evidence has no consistency proof to the given checkpoint")
    try:
        verdict = compare_payload(verifier, receipt, payload)
    except PayloadMismatchError:
        if not allow_mismatch:
            raise
        verdict = "mismatch"
    is_payload_match = not allow_mismatch and verdict == "match"
    return Evidence(receipt, payload, linked, lines.report_added_recoveries(), is_payload_match, verdict)
