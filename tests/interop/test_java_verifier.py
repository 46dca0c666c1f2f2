"""The Java verifier agrees with the others on receipts and histories. It reads no evidence or statement."""

import random
import struct

import pytest

from interop import test_mutated_inputs as mutations
from interop.receipt_vectors import (
    GENESIS,
    TIME,
    Vector,
    encode_leaf,
    encode_transfer_leaf,
    format_genesis,
    format_receipt,
    write_vector_files,
)
from interop.test_verifier_agreement import VECTORS
from interop.verifiers import get_file_kind, get_python_verdict
from lemark import EntryKind, Operation, Outcome, Transfer
from lemark.transfer import encode_transfer
from support.java import JavaError


def verify_vector(java, vector, directory):
    return java.verify_receipt(*write_vector_files(vector, directory))


def test_shared_vectors(java, tmp_path):
    verdicts, expected = {}, {}
    for name, vector in VECTORS.items():
        paths = write_vector_files(vector, tmp_path / name)
        verdicts[name] = java.get_verdict(*paths)
        expected[name] = vector.verdict if get_file_kind(paths[1]) == "receipt" else "invalid"
    assert verdicts == expected


def test_errors_name_their_cause(java, tmp_path):
    causes = {
        "beyond_resume_checkpoint": "RevokedReceiptException: the disaster recovery to configuration 1",
        "discarded_by_epoch": "RevokedReceiptException",
        "history_missing": "the history ends at 0",
        "leaf_has_unknown_kind": "unknown entry kind",
        "leaf_has_unknown_outcome": "unknown outcome",
        "event_has_unknown_operation": "unknown operation 255",
        "genesis_float": "the genesis file is invalid: line 3",
    }
    for name, cause in causes.items():
        with pytest.raises(JavaError, match=cause):
            verify_vector(java, VECTORS[name], tmp_path / name)


def test_every_operation_and_outcome_is_known_and_only_a_transfer_or_return_settles(java, tmp_path):
    for operation in Operation:
        transfer = Transfer("R", "bank01", "bank02", 5, "EUR", operation=operation)
        fields = encode_transfer("bank01", transfer, TIME)[1] + bytes(32)
        for kind in (EntryKind.TRANSFER, EntryKind.EVENT):
            for outcome in (Outcome.SETTLED, Outcome.QUEUED, Outcome.FORBIDDEN):
                leaf = encode_leaf(kind, fields + struct.pack("<BQQq", outcome, 1, 1, 0))
                vector = Vector("leaf", format_receipt(leaf), "")
                paths = write_vector_files(vector, tmp_path)
                assert java.get_verdict(*paths) == (verdict := get_python_verdict(*paths)), operation
                if verdict != "invalid":
                    receipt = verify_vector(java, vector, tmp_path)
                    assert receipt["operation"] == operation.name
                    assert receipt["is_settled_payment"] == (
                        verdict == "settled" and operation in (Operation.TRANSFER, Operation.RETURN_PAYMENT)
                    )
    for outcome in (outcome for outcome in Outcome if outcome.reason_code):
        vector = Vector("leaf", format_receipt(encode_transfer_leaf(outcome)), "")
        assert verify_vector(java, vector, tmp_path)["reason_code"] == outcome.reason_code


def test_spellings_of_toml(java, tmp_path):
    genesis = format_genesis(GENESIS)
    cap = '{ currency = "EUR", amount_minor = 999999999999999999 }'
    caps, cap_table = f"debit_caps = [{cap}]", '[[members.debit_caps]]\ncurrency = "EUR"\namount_minor = '
    edits = [
        ('"paris"', '"""\npa\\\n   ris"""'),
        ('"paris"', '"p\\U00000061ris"'),
        ('"paris"', "'paris"),
        ("site =", "'site'\t="),
        ("site =", "site.name ="),
        ("[[members]]", '[[ "members" ]] # comment'),
        ("[[members]]", "[members]"),
        (caps, cap_table + "+1_000"),
        (caps, "debit_caps = []\n" + cap_table + "1"),
        (f"[{cap}]", "[" * 100_000),
        ("threshold = 2", "threshold = 0b1_0"),
        ("threshold = 2", "threshold = 02"),
        ("threshold = 2", "threshold = 2\ngovernor_threshold = 2"),
        ("threshold = 2", "threshold = " + "2_2" * 100_000),
    ]
    for edit in edits:
        assert edit[0] in genesis
        vector = Vector("toml", format_receipt(), "", genesis=genesis.replace(*edit))
        paths = write_vector_files(vector, tmp_path)
        assert java.get_verdict(*paths) == get_python_verdict(*paths), edit[1][:80]


def test_mutated_inputs(java, tmp_path):
    cases = [
        ("unknown_signer_added", mutations.PROOF_INDEX, mutations.mutate_text),
        ("majority", mutations.PROOF_INDEX, mutations.sign_mutated_leaf),
        ("majority", mutations.GENESIS_INDEX, mutations.mutate_text),
        ("new_voters", mutations.HISTORY_INDEX, mutations.mutate_text),
        ("epoch_with_lost_ranges", mutations.HISTORY_INDEX, mutations.mutate_text),
        ("old_receipt_with_history", mutations.HISTORY_INDEX, mutations.sign_mutated_proposal),
    ]
    for name, file_index, mutate_file in cases:
        paths, generator = write_vector_files(VECTORS[name], tmp_path), random.Random(1)
        original = paths[file_index].read_bytes()
        for _ in range(mutations.MUTATION_COUNT):
            paths[file_index].write_bytes(mutate_file(original, generator))
            expected = get_python_verdict(*paths)
            try:
                receipt = java.verify_receipt(*paths)
                assert receipt["verdict"] == expected, paths[file_index].read_bytes()
            except JavaError as error:
                # No replica accepts an amount that a long cannot hold.
                assert expected == "invalid" or "amount_minor exceeds" in str(error), error
                assert str(error).startswith("lemark.verifier."), error
