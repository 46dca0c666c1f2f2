"""Detects conflicting certificates. The two sides of a fork may have no connection other than a client."""

import threading
import time
from collections.abc import Sequence

from .certificate import Certificate, Checkpoint
from .configuration import Replica
from .errors import LemarkError, UnavailableError, VerificationError
from .merkle import verify_consistency
from .v1 import ledger_pb2
from .verifier import Verifier

_REPORT_INTERVAL_SECONDS = 1.0


def verify_certificate_message(verifier: Verifier, message: ledger_pb2.Certificate) -> Certificate:
    checkpoint = Checkpoint(message.tree_size, message.root, message.term, message.configuration_number)
    configuration = verifier.get_signing_configuration(checkpoint)
    replicas = {replica.id: replica for replica in configuration.replicas}
    entries = (entry for entry in message.signatures if entry.replica_id in replicas)
    signatures = {replicas[entry.replica_id]: entry.signature for entry in entries}
    return Certificate(configuration, checkpoint, signatures)


def verify_fork_proof(verifier: Verifier, proof: ledger_pb2.ForkProof) -> None:
    """Raises a LemarkError unless no log can hold both certificates of `proof`.

    Each must follow the latest disaster recovery, and have a signer that is still a replica.
    """
    shorter, longer = proof.shorter, proof.longer
    if shorter.tree_size >= longer.tree_size or shorter.term <= longer.term:
        hashes = list(proof.consistency_proof)
        verify_consistency(shorter.tree_size, proof.prefix_root, longer.tree_size, longer.root, hashes)
        if proof.prefix_root == shorter.root:
            raise VerificationError("the longer tree extends the shorter one")
    current_keys = {replica.public_key for replica in verifier.configuration.replicas}
    for message in (shorter, longer):
        certificate = verify_certificate_message(verifier, message)
        later_numbers = range(message.configuration_number + 1, verifier.configuration.number + 1)
        if any(map(verifier.is_created_by_recovery, later_numbers)):
            raise VerificationError(f"configuration {message.configuration_number} precedes a recovery")
        if not any(replica.public_key in current_keys for replica in certificate.signatures):
            raise VerificationError("every signer of the certificate has been removed")


def _find_fork(first: ledger_pb2.Certificate, second: ledger_pb2.Certificate) -> ledger_pb2.ForkProof | None:
    shorter, longer = sorted((first, second), key=lambda certificate: certificate.tree_size)
    has_equal_sizes = shorter.tree_size == longer.tree_size
    if shorter.root != longer.root if has_equal_sizes else shorter.term > longer.term:
        return ledger_pb2.ForkProof(shorter=shorter, longer=longer, prefix_root=longer.root)
    return None


class ForkDetector:
    """Compares each certificate with the latest one, and regularly shows that one to a replica.

    With a proof, it accepts no further certificate, and reports to every replica. Thread-safe.
    """

    def __init__(self) -> None:
        self.proof: ledger_pb2.ForkProof | None = None
        self._lock = threading.RLock()
        self._latest: ledger_pb2.Certificate | None = None
        # A client that has moved to the other side must show a certificate from before that move.
        self._sample: ledger_pb2.Certificate | None = None  # The latest one at the previous report.
        self._term_end: ledger_pb2.Certificate | None = None  # The last of an earlier term, until reported.
        self._next_report_time = time.monotonic() + _REPORT_INTERVAL_SECONDS
        self._report_count = 0

    def add_certificate(self, verifier: Verifier, message: ledger_pb2.Certificate) -> None:
        """`message` is verified."""
        with self._lock:
            latest = self._latest or message
            if proof := _find_fork(latest, message):
                self.add_proof(verifier, proof)
            if message.term > latest.term:
                self._term_end = latest
            if (message.term, message.tree_size) >= (latest.term, latest.tree_size):
                # A reference to `message` would keep its whole response in memory.
                self._latest = ledger_pb2.Certificate.FromString(message.SerializeToString())
            self._sample = self._sample or self._latest

    def add_proof(self, verifier: Verifier, proof: ledger_pb2.ForkProof) -> None:
        """Ignores a proof that does not verify."""
        with self._lock:
            if self.proof is not None:
                return
            try:
                verify_fork_proof(verifier, proof)
            except LemarkError:
                return
            self.proof, self._next_report_time = proof, 0.0

    def require_no_fork(self) -> None:
        if proof := self.proof:
            ids = [f"{side.term}.{side.tree_size - 1}" for side in (proof.shorter, proof.longer)]
            raise UnavailableError(
                f"the ledger has forked: the certified checkpoints {ids[0]} and {ids[1]} conflict"
            )

    def take_reports(self, replicas: Sequence[Replica]) -> dict[Replica, ledger_pb2.ForkReport]:
        """Returns the reports that are due."""
        with self._lock:
            if self._latest is None or time.monotonic() < self._next_report_time:
                return {}
            self._next_report_time = time.monotonic() + _REPORT_INTERVAL_SECONDS
            sample, self._sample = self._sample, self._latest
            term_end, self._term_end = self._term_end, None
            if self.proof or term_end:
                return dict.fromkeys(replicas, ledger_pb2.ForkReport(certificate=term_end, proof=self.proof))
            self._report_count += 1
            receiver = replicas[self._report_count % len(replicas)]
            return {receiver: ledger_pb2.ForkReport(certificate=sample)}
