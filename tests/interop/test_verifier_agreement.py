"""The C++, Python, browser and Go verifiers give the expected verdict on every shared vector."""

import subprocess

import pytest

from interop import receipt_vectors
from interop.epoch_vectors import EPOCH_VECTORS
from interop.queue_vectors import QUEUE_VECTORS
from interop.receipt_vectors import GENESIS, ORIGIN, format_verifier_key, write_vector_files
from interop.rule_vectors import RULE_VECTORS
from interop.shortcut_vectors import SHORTCUT_VECTORS
from interop.statement_vectors import STATEMENT_VECTORS
from interop.verifiers import get_browser_verdicts, get_cpp_verdicts, get_python_verdict

VECTORS = receipt_vectors.VECTORS | EPOCH_VECTORS | RULE_VECTORS | SHORTCUT_VECTORS | STATEMENT_VECTORS
VECTORS |= QUEUE_VECTORS


@pytest.fixture(scope="module")
def vector_paths(tmp_path_factory):
    return {
        name: write_vector_files(vector, tmp_path_factory.mktemp(name)) for name, vector in VECTORS.items()
    }


def check_verdicts(verdicts):
    assert dict(zip(VECTORS, verdicts)) == {name: vector.verdict for name, vector in VECTORS.items()}


def test_cpp_verifier(vector_paths):
    check_verdicts(
        get_cpp_verdicts(genesis, [path], history)[0] for genesis, path, history in vector_paths.values()
    )


def test_python_verifier(vector_paths):
    check_verdicts(get_python_verdict(*paths) for paths in vector_paths.values())


def test_browser_verifier(vector_paths, browser):
    check_verdicts(get_browser_verdicts(browser, vector_paths.values()))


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
