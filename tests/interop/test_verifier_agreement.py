"""The C++, Python, browser and Go verifiers give the expected verdict on every shared vector."""

import json

import subprocess

import pytest

from interop import receipt_vectors
from interop.receipt_vectors import GENESIS, ORIGIN, format_verifier_key, write_vector_files
from interop.rule_vectors import RULE_VECTORS
from interop.verifier_page import VerifierPage
from lemark import EntryKind, LemarkError, Verifier, verify_evidence
from support.programs import run_lemark

VECTORS = receipt_vectors.VECTORS | RULE_VECTORS


@pytest.fixture(scope="module")
def vector_paths(tmp_path_factory):
    return {
        name: write_vector_files(vector, tmp_path_factory.mktemp(name)) for name, vector in VECTORS.items()
    }


def is_evidence(path):
    return b"lemark/evidence/" in path.read_bytes()


def check_verdicts(vector_paths, get_verdict):
    verdicts = {name: get_verdict(*paths) for name, paths in vector_paths.items()}
    assert verdicts == {name: vector.verdict for name, vector in VECTORS.items()}


def test_cpp_verifier(vector_paths):
    def get_verdict(genesis, receipt, history):
        arguments = [receipt, "--genesis", genesis, "--json", *(["--history", history] if history else [])]
        result = run_lemark(
            "evidence" if is_evidence(receipt) else "receipt",
            "verify",
            *arguments,
            check=False,
        )
        report = json.loads(result.stdout)
        assert result.returncode == (0 if report["valid"] else 1)
        return report.get("outcome", "committed") if report["valid"] else "invalid"

    check_verdicts(vector_paths, get_verdict)


def test_python_verifier(vector_paths):
    def get_verdict(genesis, receipt_path, history):
        try:
            verifier, text = Verifier.load_files(genesis, history), receipt_path.read_bytes().decode()
            receipt = (
                verify_evidence(verifier, text).receipt
                if is_evidence(receipt_path)
                else verifier.verify_receipt(text)
            )
        except LemarkError:
            return "invalid"
        if receipt.leaf.kind != EntryKind.TRANSFER:
            return "committed"
        return "settled" if receipt.is_settled else "rejected"

    check_verdicts(vector_paths, get_verdict)


def test_browser_verifier(vector_paths, browser):
    def get_verdict(*paths):
        page = VerifierPage(browser)
        page.add_files(*paths)
        return page.get_verdict()

    check_verdicts(vector_paths, get_verdict)


def test_go_verifier(vector_paths, go_verifier):
    keys = [format_verifier_key(replica) for replica in GENESIS.replicas if replica.is_voter]
    vectors = [vector for vector in VECTORS.values() if vector.is_checked_by_go]
    exit_statuses = {
        vector.name: subprocess.run(
            [go_verifier, vector_paths[vector.name][1], ORIGIN, *keys], capture_output=True
        ).returncode
        for vector in vectors
    }
    assert exit_statuses == {vector.name: 1 if vector.verdict == "invalid" else 0 for vector in vectors}
