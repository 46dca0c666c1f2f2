"""RFC 6962 Merkle trees, and the range proofs of docs/formats.md."""

from collections.abc import Sequence
from hashlib import sha256

from .encoding import DIGEST_SIZE
from .errors import VerificationError


def hash_leaf(leaf: bytes) -> bytes:
    return sha256(b"\x00" + leaf).digest()


def hash_leaves(leaves: Sequence[bytes]) -> list[bytes]:
    return [sha256(b"\x00" + leaf).digest() for leaf in leaves]


def hash_node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\x01" + left + right).digest()


def compute_root(leaf_hashes: Sequence[bytes]) -> bytes:
    """Requires at least one hash. An unpaired last node moves up a level unchanged."""
    nodes = list(leaf_hashes)
    while len(nodes) > 1:
        unpaired = nodes[-1:] if len(nodes) % 2 else []
        pairs = zip(nodes[0::2], nodes[1::2])
        nodes = [sha256(b"\x01" + left + right).digest() for left, right in pairs] + unpaired
    return nodes[0]


def _split_range(begin: int, end: int) -> int:
    return begin + (1 << (end - begin - 1).bit_length() - 1)


def compute_root_from_inclusion(
    leaf_hash: bytes, index: int, tree_size: int, proof: Sequence[bytes]
) -> bytes:
    if len(leaf_hash) != DIGEST_SIZE:
        raise VerificationError(f"leaf_hash has {len(leaf_hash)} bytes, expected {DIGEST_SIZE}")
    if index >= tree_size:
        raise VerificationError(f"index {index} is outside the tree of size {tree_size}")
    is_left_child = []
    begin, end = 0, tree_size
    while end - begin > 1:
        middle = _split_range(begin, end)
        is_left_child.append(index < middle)
        begin, end = (begin, middle) if index < middle else (middle, end)
    if len(proof) != len(is_left_child):
        raise VerificationError(f"the inclusion proof has {len(proof)} hashes, expected {len(is_left_child)}")
    node = leaf_hash
    for sibling, is_left in zip(proof, reversed(is_left_child)):
        node = hash_node(node, sibling) if is_left else hash_node(sibling, node)
    return node


def verify_inclusion(
    leaf_hash: bytes, index: int, tree_size: int, proof: Sequence[bytes], root: bytes
) -> None:
    computed_root = compute_root_from_inclusion(leaf_hash, index, tree_size, proof)
    if computed_root != root:
        raise VerificationError(
            f"the inclusion proof gives the root {computed_root.hex()}, expected {root.hex()}"
        )


def verify_consistency(
    old_size: int, old_root: bytes, new_size: int, new_root: bytes, proof: Sequence[bytes]
) -> None:
    if not 1 <= old_size <= new_size:
        raise VerificationError(f"old_size {old_size} is outside 1 to new_size {new_size}")
    unused_hashes = list(proof)

    def take_hash() -> bytes:
        if not unused_hashes:
            raise VerificationError("the consistency proof has too few hashes")
        return unused_hashes.pop()

    def compute_roots(begin: int, end: int) -> tuple[bytes, bytes]:
        """Returns the roots of the leaves from `begin` to old_size, and from `begin` to `end`."""
        if end == old_size:
            node = old_root if begin == 0 else take_hash()
            return node, node
        middle, sibling = _split_range(begin, end), take_hash()
        if old_size <= middle:
            old_node, new_node = compute_roots(begin, middle)
            return old_node, hash_node(new_node, sibling)
        old_node, new_node = compute_roots(middle, end)
        return hash_node(sibling, old_node), hash_node(sibling, new_node)

    if compute_roots(0, new_size) != (old_root, new_root) or unused_hashes:
        raise VerificationError("the consistency proof does not verify")


class RangeTree:
    """The part of a tree that a range of leaves and its proof determine."""

    def __init__(
        self, leaf_hashes: list[bytes], first_index: int, tree_size: int, proof: Sequence[bytes]
    ) -> None:
        if not leaf_hashes or first_index + len(leaf_hashes) > tree_size:
            raise VerificationError(
                f"{len(leaf_hashes)} leaves from index {first_index} are outside tree size {tree_size}"
            )
        self._leaf_hashes = leaf_hashes
        self._first_index = first_index
        self._tree_size = tree_size
        self._unused_proof = list(reversed(proof))
        self._nodes: dict[tuple[int, int], bytes] = {}
        self.root = self._evaluate_subtree(0, tree_size)
        if self._unused_proof:
            raise VerificationError(f"the range proof has {len(self._unused_proof)} extra hashes")

    def build_inclusion_proof(self, index: int) -> list[bytes]:
        proof = []
        begin, end = 0, self._tree_size
        while end - begin > 1:
            middle = _split_range(begin, end)
            proof.append(self._evaluate_subtree(*((middle, end) if index < middle else (begin, middle))))
            begin, end = (begin, middle) if index < middle else (middle, end)
        return proof[::-1]

    def _evaluate_subtree(self, begin: int, end: int) -> bytes:
        if (node := self._nodes.get((begin, end))) is not None:
            return node
        first, last = self._first_index, self._first_index + len(self._leaf_hashes)
        if end <= first or begin >= last:
            if not self._unused_proof:
                raise VerificationError("the range proof has too few hashes")
            node = self._unused_proof.pop()
        elif first <= begin and end <= last:
            node = compute_root(self._leaf_hashes[begin - first : end - first])
        else:
            middle = _split_range(begin, end)
            node = hash_node(self._evaluate_subtree(begin, middle), self._evaluate_subtree(middle, end))
        self._nodes[begin, end] = node
        return node
