"""The Python package agrees with the public RFC 6962 vectors."""

import json
from base64 import b64decode
from itertools import combinations

import pytest

from lemark import VerificationError
from lemark.merkle import RangeTree, hash_leaves, hash_node, verify_consistency, verify_inclusion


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


def compute_range_proof(hashes, begin, end, index_range):
    """Returns the root of the subtree from `begin` to `end`, and its part of the proof, by the definition."""
    root, proof = hashes[begin], []
    if end - begin > 1:
        middle = begin + (1 << (end - begin - 1).bit_length() - 1)
        left, left_proof = compute_range_proof(hashes, begin, middle, index_range)
        right, right_proof = compute_range_proof(hashes, middle, end, index_range)
        root, proof = hash_node(left, right), left_proof + right_proof
    return root, [root] if end <= index_range.start or begin >= index_range.stop else proof


@pytest.mark.parametrize("tree_size", range(1, 21))
def test_range_tree_agrees_with_the_definition(tree_size):
    hashes = hash_leaves([bytes([index]) for index in range(tree_size)])
    for begin, end in combinations(range(tree_size + 1), 2):
        root, proof = compute_range_proof(hashes, 0, tree_size, range(begin, end))
        tree = RangeTree(hashes[begin:end], begin, tree_size, proof)
        assert tree.root == root
        for index in range(begin, end):
            verify_inclusion(hashes[index], index, tree_size, tree.build_inclusion_proof(index), root)
        for wrong_proof in [[*proof, root], *(proof[:count] for count in range(len(proof)))]:
            with pytest.raises(VerificationError, match="the range proof has"):
                RangeTree(hashes[begin:end], begin, tree_size, wrong_proof)
