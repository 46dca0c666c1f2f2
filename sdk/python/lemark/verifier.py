"""Offline verification of receipts against genesis.toml and the configuration history."""

import re
from bisect import bisect_right
from dataclasses import replace
from datetime import datetime, timedelta
from pathlib import Path

from .certificate import Certificate, Checkpoint, read_checkpoint, read_signatures, require_origin
from .configuration import Configuration
from .cursor import CursorCodec
from .encoding import (
    DIGEST_SIZE,
    LineReader,
    normalize_text_file,
    parse_base64,
    parse_decimal,
    read_text_file,
    strip_white_space,
)
from .errors import InvalidArgumentError, UnknownConfigurationError, VerificationError
from .genesis import load_genesis
from .governance import Proposal, verify_proposal
from .leaf import EntryKind
from .merkle import hash_leaf, verify_inclusion
from .receipt import RECEIPT_HEADER, Receipt

_HISTORY_HEADER = "lemark/history/v1\n"
RECOVERY_HEADER = "lemark/recovery/v1"
_LINK_START = re.compile(f"^(?=(?:{re.escape(RECEIPT_HEADER)}|{RECOVERY_HEADER})$)", re.MULTILINE)
MAX_RECEIPT_SIZE = 16 << 20
_QUEUE_RULES_VERSION = 2
_MAX_CLOCK_SKEW = timedelta(seconds=5)  # By which created_at can be ahead of the ledger time.


class Verifier:
    """Trusts `genesis`, and the later configurations that verified links lead to."""

    def __init__(self, genesis: Configuration) -> None:
        self._proposals = [Proposal(genesis, None)]
        self.cursor_codec = CursorCodec()

    @classmethod
    def load_files(cls, genesis_path: str | Path, history_path: str | Path | None = None) -> "Verifier":
        """`history_path` is a file that `lemark history export` wrote.

        The default is history.txt beside the genesis file, if that exists.
        """
        verifier = cls(load_genesis(genesis_path))
        if history_path is None and (default_path := Path(genesis_path).with_name("history.txt")).exists():
            history_path = default_path
        if history_path is not None:
            verifier.add_history(read_text_file(history_path))
        verifier._require_expected_drill()
        return verifier

    @property
    def is_drill(self) -> bool:
        """Whether the history is that of a recovery drill, whose transfers move no real money."""
        return self.configuration.origin != self._proposals[0].configuration.origin

    def _require_expected_drill(self) -> None:
        """Otherwise a program that is configured for a drill would reach production."""
        if self._proposals[0].configuration.expects_drill and not self.is_drill:
            raise InvalidArgumentError("the genesis file has drill = true, but the history has no drill")

    @property
    def configuration(self) -> Configuration:
        """The latest known configuration."""
        return self._proposals[-1].configuration

    @property
    def configurations(self) -> list[Configuration]:
        return [proposal.configuration for proposal in self._proposals]

    def _count_through(self, number: int) -> int:
        return bisect_right(self._proposals, number, key=lambda proposal: proposal.configuration.number)

    def find_configuration(self, number: int) -> Configuration | None:
        configuration = self._proposals[self._count_through(number) - 1].configuration
        return configuration if configuration.number == number else None

    def find_entry_configuration(self, receipt: Receipt) -> Configuration | None:
        """Returns the one under which the entry executed, or None if the history may omit it."""
        offset = max(
            offset for offset, proposal in enumerate(self._proposals) if proposal.start_index < receipt.index
        )
        configuration = self._proposals[offset].configuration
        is_certifying = configuration.number >= receipt.certificate.configuration.number
        return configuration if is_certifying or self.find_configuration(configuration.number + 1) else None

    def list_opening_configurations(
        self, executing: Configuration, created_at: datetime
    ) -> list[Configuration | None]:
        """Returns those before `executing` under which a queued payment can have opened. None is omitted."""
        openings = (
            self.find_configuration(proposal.configuration.number - 1)
            for proposal in self._proposals[1 : self._count_through(executing.number)]
            if proposal.configuration.rules_version >= _QUEUE_RULES_VERSION
            and (proposal.start_time is None or proposal.start_time >= created_at - _MAX_CLOCK_SKEW)
        )
        return [
            opening for opening in openings if not opening or opening.rules_version >= _QUEUE_RULES_VERSION
        ]

    def is_created_by_recovery(self, number: int) -> bool:
        proposal = self._proposals[self._count_through(number) - 1]
        return proposal.configuration.number == number and proposal.resume_checkpoint is not None

    def copy_history(self) -> "Verifier":
        """Returns a verifier whose further links do not affect this one."""
        verifier = Verifier(self._proposals[0].configuration)
        verifier._proposals = list(self._proposals)
        verifier.cursor_codec = self.cursor_codec
        return verifier

    def list_recoveries(self) -> list[Proposal]:
        return [proposal for proposal in self._proposals if proposal.resume_checkpoint]

    def list_unknown_recoveries(self, known: "Verifier") -> list[Proposal]:
        known_recoveries = known.list_recoveries()
        return [recovery for recovery in self.list_recoveries() if recovery not in known_recoveries]

    def _depends_on_revoked_governors(self, known: "Verifier") -> bool:
        """Whether a link that `known` lacks reaches its threshold only with keys that `known` has revoked."""
        revoked_keys = {party.public_key for earlier in known.configurations for party in earlier.governors}
        revoked_keys -= {party.public_key for party in known.configuration.governors}
        recoveries = self.list_unknown_recoveries(known)
        for proposal in self._proposals:
            number = proposal.configuration.number
            existing = known.find_configuration(number)
            is_new = existing != proposal.configuration if existing else number > known.configuration.number
            signer_count = sum(key not in revoked_keys for key in proposal.signer_keys)
            if signer_count < proposal.required_signer_count and (is_new or proposal in recoveries):
                return True
        return False

    def select_later_epoch(self, proved: "Verifier") -> "Verifier":
        """Returns this verifier, or if `proved` has a later epoch, that with the configurations of both."""
        own_tail, proved_tail = self.list_unknown_recoveries(proved), proved.list_unknown_recoveries(self)
        if not proved_tail or proved.configuration.origin != self.configuration.origin:
            return self
        if own_tail and proved_tail[-1].first_term <= own_tail[-1].first_term:
            return self
        if proved._depends_on_revoked_governors(self):
            return self
        end_number = min(recovery.configuration.number for recovery in own_tail + proved_tail)
        merged = proved.copy_history()
        for proposal in self._proposals[: self._count_through(end_number - 1)]:
            if not merged.find_configuration(proposal.configuration.number):
                merged._insert_proposal(proposal)
        return merged

    def has_new_recovery(self, known: "Verifier") -> bool:
        """Whether the latest disaster recovery of this history is one that `known` lacks."""
        recoveries = self.list_recoveries()
        return bool(recoveries) and recoveries[-1] not in known._proposals

    def add_history(self, text: str) -> None:
        """Requires that no link has been added yet."""
        history = normalize_text_file(text)
        if not history.startswith(_HISTORY_HEADER):
            raise InvalidArgumentError(
                f"the history starts with {history[:80]!r}, expected {_HISTORY_HEADER!r}"
            )
        for link in filter(strip_white_space, _LINK_START.split(history.removeprefix(_HISTORY_HEADER))):
            self.add_link(link)
        self._require_expected_drill()

    def add_link(self, link: str) -> None:
        """Verifies the link from the latest configuration to the next."""
        self._insert_proposal(self._verify_link(link))

    def add_shortcut(self, number: int, link: str) -> None:
        """Verifies the link to the unknown configuration `number` with the nearest earlier one's signers."""
        base = self._proposals[self._count_through(number) - 1].configuration
        if not (is_base_exact := base.number + 1 == number):
            # Without members, no freeze verifies.
            base = replace(base, number=number - 1, members=())
        self._insert_proposal(Verifier(base)._verify_link(link, is_base_exact))

    def _verify_link(self, link: str, is_base_exact: bool = True) -> Proposal:
        base = self.configuration
        link = normalize_text_file(link)
        is_recovery = link.startswith(RECOVERY_HEADER + "\n")
        if is_recovery:
            signed_proposal = parse_base64(
                "recovery link", link[len(RECOVERY_HEADER) + 1 :].removesuffix("\n")
            )
        else:
            receipt = self.verify_receipt(link)
            if receipt.leaf.kind != EntryKind.GOVERNANCE or receipt.certificate.configuration is not base:
                raise VerificationError(f"the link is not a governance entry of configuration {base.number}")
            assert isinstance(receipt.leaf.body, bytes)
            signed_proposal = receipt.leaf.body
        proposal = verify_proposal(self.configurations, signed_proposal, is_base_exact)
        if is_recovery != (proposal.resume_checkpoint is not None):
            raise VerificationError("a link has a resume checkpoint exactly if it is a recovery link")
        if resumed := proposal.resume_checkpoint:
            return replace(proposal, start_index=resumed.tree_size - 1)
        return replace(proposal, start_index=receipt.index, start_time=receipt.leaf.ledger_time)

    def _insert_proposal(self, proposal: Proposal) -> None:
        if proposal.is_drill and not self._proposals[0].configuration.expects_drill:
            raise VerificationError(
                "it is from a recovery DRILL, which needs that drill's genesis and history files"
            )
        if proposal.resume_checkpoint:
            self.cursor_codec = self.cursor_codec.add_recovery(
                proposal.configuration, proposal.certified_index, proposal.is_drill
            )
        self._proposals.insert(self._count_through(proposal.configuration.number), proposal)

    def get_signing_configuration(self, checkpoint: Checkpoint) -> Configuration:
        """Returns the configuration that `checkpoint` names, unless a recovery has revoked the checkpoint."""
        number = checkpoint.configuration_number
        if not (configuration := self.find_configuration(number)):
            relation = "ends at" if number > self.configuration.number else "omits it before"
            has_recovery = bool(self.list_recoveries())
            exception = ", unless a disaster recovery has discarded that configuration" * has_recovery
            raise UnknownConfigurationError(
                f"the checkpoint names configuration {number}, but the history {relation} "
                f"{self.configuration.number}; `lemark history export` writes a newer one{exception}"
            )
        for proposal in self._proposals[self._count_through(number) :]:
            resumed = proposal.resume_checkpoint
            if not resumed or checkpoint == resumed:
                continue
            if checkpoint.tree_size >= resumed.tree_size or checkpoint.term > resumed.term:
                if proposal.is_drill:
                    raise VerificationError("the checkpoint is not of this drill; use production's files")
                raise VerificationError(
                    f"the recovery to configuration {proposal.configuration.number} revoked this checkpoint"
                )
        return configuration

    def is_resume_checkpoint_id(self, term: int, index: int) -> bool:
        """A resume checkpoint can have the ID of the first entry that its recovery discarded."""
        checkpoints = filter(None, (proposal.resume_checkpoint for proposal in self._proposals))
        return any((resumed.term, resumed.tree_size) == (term, index + 1) for resumed in checkpoints)

    def read_certificate(self, reader: LineReader) -> Certificate:
        """Verifies the signed note that is the rest of `reader`."""
        origin, checkpoint = read_checkpoint(reader)
        # A drill keeps the earlier checkpoints of production.
        if origin != self._proposals[0].configuration.origin:
            require_origin(origin, self.configuration)
        configuration = self.get_signing_configuration(checkpoint)
        require_origin(origin, configuration)
        signatures = read_signatures(configuration, checkpoint, reader)
        for recovery in [] if signatures else reversed(self.list_recoveries()):
            if recovery.configuration.number <= configuration.number:
                raise VerificationError(
                    f"no replica of configuration {configuration.number} has signed it; it may be from "
                    "entries that the disaster recovery to configuration "
                    f"{recovery.configuration.number} discarded"
                )
        return Certificate(configuration, checkpoint, signatures)

    def verify_checkpoint(self, text: str) -> Checkpoint:
        """Verifies a signed checkpoint, or a receipt for the sake of its checkpoint."""
        text = normalize_text_file(text)
        if text.startswith(RECEIPT_HEADER):
            return self.verify_receipt(text).certificate.checkpoint
        return self.read_certificate(LineReader(text)).checkpoint

    def verify_receipt(self, text: str) -> Receipt:
        """Verifies a tlog-proof file, or raises a LemarkError that says what is wrong."""
        if (byte_count := len(text.encode(errors="replace"))) > MAX_RECEIPT_SIZE:
            raise InvalidArgumentError(
                f"the receipt has {byte_count} bytes, the limit is {MAX_RECEIPT_SIZE}"
            )
        reader = LineReader(normalize_text_file(text))
        reader.expect_line("receipt header", RECEIPT_HEADER)
        leaf_bytes = parse_base64("extra", reader.read_line("extra", "extra "))
        index = parse_decimal("index", reader.read_line("index", "index "))
        proof = []
        while line := reader.read_line("proof"):
            proof.append(parse_base64("proof hash", line, DIGEST_SIZE))
        certificate = self.read_certificate(reader)
        checkpoint = certificate.checkpoint
        verify_inclusion(hash_leaf(leaf_bytes), index, checkpoint.tree_size, proof, checkpoint.root)
        receipt = Receipt(leaf_bytes, index, certificate, lambda _: proof, self.cursor_codec)
        transaction_id = receipt.leaf.transaction_id
        if transaction_id.log_index != index or transaction_id.term > checkpoint.term:
            raise VerificationError(
                f"the leaf has the ID {transaction_id}, but is at index {index} "
                f"under a checkpoint of term {checkpoint.term}"
            )
        return receipt
