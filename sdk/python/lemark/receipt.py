"""Verified receipts."""

from collections.abc import Callable

from .certificate import Certificate
from .cursor import CursorCodec
from .encoding import to_base64
from .errors import InvalidArgumentError
from .leaf import KIND_OFFSET, OUTCOME_OFFSET, EntryKind, ExecutedTransfer, Leaf, Outcome, parse_leaf

RECEIPT_HEADER = "c2sp.org/tlog-proof@v1"
# Reading a member of an enumeration is slow.
_TRANSFER = int(EntryKind.TRANSFER)
_SETTLED = int(Outcome.SETTLED)


class Receipt:
    """Proves that a ledger entry is committed. A rejected or open payment has one too: check `is_settled`."""

    __slots__ = (
        "leaf_bytes", "index", "certificate", "feed_payload", "_build_proof", "_cursor_codec", "_leaf"
    )

    def __init__(
        self,
        leaf_bytes: bytes,
        index: int,
        certificate: Certificate,
        build_proof: Callable[[int], list[bytes]],
        cursor_codec: CursorCodec,
    ) -> None:
        """`build_proof(index)` returns the inclusion proof, which the caller has verified."""
        self.leaf_bytes = leaf_bytes
        self.index = index
        self.certificate = certificate
        self.feed_payload: bytes | None = None  # For Client.get_payload. Only its digest is verified.
        self._build_proof = build_proof
        self._cursor_codec = cursor_codec
        self._leaf: Leaf | None = None

    @property
    def leaf(self) -> Leaf:
        if self._leaf is None:
            self._leaf = parse_leaf(self.leaf_bytes)
        return self._leaf

    @property
    def cursor(self) -> int:
        """Resumes a feed after this entry. It equals `index` until the ledger's first disaster recovery."""
        return self._cursor_codec.encode_index(self.index)

    @property
    def transfer(self) -> ExecutedTransfer:
        leaf = self._leaf or self.leaf
        if not isinstance(leaf.body, ExecutedTransfer):
            raise InvalidArgumentError(f"entry {self.index} is of kind {leaf.kind.name}, not a transfer")
        return leaf.body

    @property
    def is_settled(self) -> bool:
        leaf = self.leaf_bytes
        return leaf[KIND_OFFSET] == _TRANSFER and leaf[OUTCOME_OFFSET] == _SETTLED

    @property
    def is_opening_event(self) -> bool:
        """Whether the entry has queued a payment. It does not show how or whether that has ended."""
        leaf = self.leaf_bytes
        return leaf[KIND_OFFSET] == EntryKind.EVENT and leaf[OUTCOME_OFFSET] == Outcome.QUEUED

    @property
    def is_applied(self) -> bool:
        """Whether the entry is a command that has taken effect."""
        leaf = self.leaf_bytes
        return leaf[KIND_OFFSET] == EntryKind.EVENT and leaf[OUTCOME_OFFSET] == Outcome.SETTLED

    @property
    def outcome_name(self) -> str:
        """One of "settled", "rejected", "open" and "applied". Requires that the entry has a `transfer`."""
        if self.transfer.outcome.reason_code:
            return "rejected"
        return "open" if self.is_opening_event else "applied" if self.is_applied else "settled"

    @property
    def signer_names(self) -> list[str]:
        return [replica.name for replica in self.certificate.signatures]

    def format_text(self) -> str:
        """Returns the C2SP tlog-proof file, which must be saved as UTF-8."""
        lines = [
            RECEIPT_HEADER,
            f"extra {to_base64(self.leaf_bytes)}",
            f"index {self.index}",
            *map(to_base64, self._build_proof(self.index)),
        ]
        return "\n".join(lines) + "\n\n" + self.certificate.format_note()

    def __repr__(self) -> str:
        return f"Receipt({self.leaf})"
