"""RFC 6962 Merkle trees, and the range proofs of docs/formats.md."""

from collections.abc import Sequence
from hashlib import sha256

from .encoding import DIGEST_SIZE
from .errors import VerificationError

# From the leaves to the root: the index of a level's first known node, which is even, and the known nodes.
_Levels = list[tuple[int, list[bytes]]]


def hash_leaf(leaf: bytes) -> bytes:
    return sha256(b"\x00" + leaf).digest()


def hash_leaves(leaves: Sequence[bytes]) -> list[bytes]:
    return [sha256(b"\x00" + leaf).digest() for leaf in leaves]


def hash_node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\x01" + left + right).digest()


def _hash_level(nodes: Sequence[bytes]) -> list[bytes]:
    """An unpaired last node moves up a level unchanged."""
    if len(nodes) == 2:  # Nearly every level of a short range.
        return [sha256(b"\x01" + nodes[0] + nodes[1]).digest()]
    parents = [sha256(b"\x01" + left + right).digest() for left, right in zip(nodes[0::2], nodes[1::2])]
    return [*parents, nodes[-1]] if len(nodes) % 2 else parents


def compute_root(leaf_hashes: Sequence[bytes]) -> bytes:
    """Requires at least one hash."""
    nodes = leaf_hashes
    while len(nodes) > 1:
        nodes = _hash_level(nodes)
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
        self._proof = proof
        self._levels: _Levels | None = None  # Most ranges never need an inclusion proof.
        self.root = self._compute_levels()[-1][1][0]

    def build_inclusion_proof(self, index: int) -> list[bytes]:
        """Requires an `index` within the range."""
        levels = self._levels = self._levels or self._compute_levels()
        proof = []
        for height, (first_index, nodes) in enumerate(levels):
            if (sibling_offset := (index >> height ^ 1) - first_index) < len(nodes):
                proof.append(nodes[sibling_offset])
        return proof

    def _compute_levels(self) -> _Levels:
        nodes, first_index, max_index = self._leaf_hashes, self._first_index, self._tree_size - 1
        # The proof runs from left to right, so the lowest hash of each side is next to the range.
        left_count = first_index.bit_count()
        left_hashes, right_hashes = list(self._proof[:left_count]), list(self._proof[left_count:][::-1])
        levels = []
        try:
            while max_index:
                if first_index & 1:
                    nodes, first_index = [left_hashes.pop(), *nodes], first_index - 1
                if len(nodes) & 1 and first_index + len(nodes) <= max_index:
                    nodes = [*nodes, right_hashes.pop()]
                levels.append((first_index, nodes))
                nodes, first_index, max_index = _hash_level(nodes), first_index >> 1, max_index >> 1
        except IndexError:
            raise VerificationError("the range proof has too few hashes") from None
        if right_hashes:
            raise VerificationError(f"the range proof has {len(right_hashes)} extra hashes")
        return [*levels, (0, nodes)]
