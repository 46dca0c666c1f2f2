"""The Python package agrees with the public RFC 6962 vectors."""

import json
from base64 import b64decode

from lemark import VerificationError
from lemark.merkle import verify_consistency, verify_inclusion


def verify_vector(vector):
    """Returns whether the proof verifies."""
    proof = [b64decode(node) for node in vector["proof"] or []]
    try:
        if "leafHash" in vector:
            verify_inclusion(
                b64decode(vector["leafHash"]),
                vector["leafIdx"],
                vector["treeSize"],
                proof,
                b64decode(vector["root"]),
            )
        else:
            verify_consistency(
                vector["size1"],
                b64decode(vector["root1"]),
                vector["size2"],
                b64decode(vector["root2"]),
                proof,
            )
    except VerificationError:
        return False
    return True


def test_public_vectors(public_data_directory):
    vectors = {path: json.loads(path.read_text()) for path in public_data_directory.glob("rfc6962/**/*.json")}
    assert len(vectors) == 196
    assert [path for path, vector in vectors.items() if verify_vector(vector) == vector["wantErr"]] == []
