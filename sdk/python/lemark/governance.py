"""Signed proposals, each of which replaces one configuration by the next."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from datetime import datetime
from hashlib import sha256

from .certificate import Checkpoint
from .configuration import Configuration, read_configuration
from .configuration_rules import validate_configuration, validate_transition
from .encoding import DIGEST_SIZE, SIGNATURE_SIZE, ByteReader, encode_string
from .errors import InvalidArgumentError, VerificationError
from .keys import is_signature_valid


@dataclass(frozen=True)
class Proposal:
    configuration: Configuration
    resume_checkpoint: Checkpoint | None  # Set for a disaster recovery.
    certified_index: int = 0  # Of a disaster recovery: it revokes the feed cursors above this index.
    reset_time: int | None = None  # The new ledger time, in microseconds since the Unix epoch.
    first_term: int = 0  # Of the epoch that a disaster recovery starts. Releases before 1.3.0 signed none.
    lost_ranges: tuple[range, ...] = ()  # The indexes that no source of that recovery could prove.
    is_drill: bool = False
    # The keys of the governors who have signed, and how many had to. A member's freeze needs none.
    signer_keys: tuple[bytes, ...] = field(default=(), compare=False)
    required_signer_count: int = field(default=0, compare=False)
    start_index: int = field(default=0, compare=False)  # The configuration applies after this entry.
    start_time: datetime | None = field(default=None, compare=False)  # Of that entry. A recovery has none.


def format_drill_origin(base_origin: str, first_term: int) -> str:
    return f"drill.invalid/{sha256(base_origin.encode()).hexdigest()[:16]}/{first_term}"


def _read_checkpoint(reader: ByteReader) -> Checkpoint:
    term, index = reader.read_integer(8), reader.read_integer(8)
    return Checkpoint(index + 1, reader.read_raw(DIGEST_SIZE), term, reader.read_integer(8))


def _read_lost_range(reader: ByteReader) -> range:
    indexes = range(reader.read_integer(8), reader.read_integer(8) + 1)
    reader.read_integer(8)  # Only replicas use missing_index and the anchor.
    reader.read_bytes()
    return indexes


def _read_epoch_start(reader: ByteReader, proposal: Proposal, checkpoint: Checkpoint) -> Proposal:
    first_term, resume_index = reader.read_integer(8), checkpoint.tree_size - 1
    lost_ranges = reader.read_list(_read_lost_range)
    if (drill_flag := reader.read_integer(1)) > 1:
        raise InvalidArgumentError(f"the drill flag is {drill_flag}, expected 0 or 1")
    if first_term <= checkpoint.term or proposal.certified_index >= resume_index:
        raise InvalidArgumentError(
            f"first_term {first_term} must be above, and certified_index {proposal.certified_index} below, "
            f"the resume checkpoint {checkpoint.term}.{resume_index}"
        )
    next_index = 1
    for indexes in lost_ranges:
        if not next_index <= indexes.start < indexes.stop <= resume_index:
            raise InvalidArgumentError(f"the lost {indexes} is not within {range(next_index, resume_index)}")
        next_index = indexes.stop
    return replace(proposal, first_term=first_term, lost_ranges=lost_ranges, is_drill=drill_flag == 1)


def _read_proposal(reader: ByteReader) -> Proposal:
    configuration, tag = read_configuration(reader), reader.read_integer(1)
    if tag > 4:
        raise InvalidArgumentError(f"the recovery tag is {tag}, expected 0 to 4")
    if tag == 0:
        return Proposal(configuration, None)
    if tag == 3:
        return Proposal(configuration, None, reset_time=reader.read_integer(8))
    checkpoint = _read_checkpoint(reader)
    certified_index = checkpoint.tree_size - 2 if tag == 1 else reader.read_integer(8)
    proposal = Proposal(configuration, checkpoint, certified_index)
    return _read_epoch_start(reader, proposal, checkpoint) if tag == 4 else proposal


def _is_freeze(base: Configuration, proposal: Proposal, signer_names: list[str]) -> bool:
    """A member alone may suspend itself, and change nothing else."""
    members = tuple(
        replace(member, is_suspended=True) if [member.name] == signer_names else member
        for member in base.members
    )
    return (
        members != base.members
        and proposal.resume_checkpoint is None
        and proposal.reset_time is None
        and proposal.configuration == replace(base, number=base.number + 1, members=members)
    )


def verify_proposal(
    history: Sequence[Configuration], signed_proposal: bytes, is_base_exact: bool = True
) -> Proposal:
    """Returns the proposal if it extends the last configuration of `history`.

    Unless `is_base_exact`, that configuration has only the number and the signers of the real base.
    """
    base = history[-1]
    reader = ByteReader(signed_proposal)
    base_digest = reader.read_raw(DIGEST_SIZE)
    proposal = _read_proposal(reader)
    message = encode_string("lemark/governance/v1") + signed_proposal[: reader.offset]
    signatures = reader.read_list(lambda _: (reader.read_string(), reader.read_raw(SIGNATURE_SIZE)))
    reader.expect_end()

    configuration = proposal.configuration
    origin = format_drill_origin(base.origin, proposal.first_term) if proposal.is_drill else base.origin
    if (configuration.origin, configuration.number) != (origin, base.number + 1) or (
        base_digest != base.compute_digest() if is_base_exact else proposal.resume_checkpoint
    ):
        raise VerificationError(f"the proposal does not extend configuration {base.number} of this ledger")
    resumed = proposal.resume_checkpoint
    if resumed and resumed.configuration_number != base.number:
        raise VerificationError(f"the resume checkpoint does not name configuration {base.number}")
    if is_base_exact:
        validate_transition(history, configuration, is_recovery=resumed is not None)
    else:
        validate_configuration(configuration)
    signer_names = [name for name, _ in signatures]
    is_freeze = _is_freeze(base, proposal, signer_names)
    keys = (
        {member.name: member.public_key for member in base.members}
        if is_freeze
        else {governor.name: governor.public_key for governor in base.governors}
    )
    for name, signature in signatures:
        if (
            name not in keys
            or signer_names.count(name) > 1
            or not is_signature_valid(keys[name], message, signature)
        ):
            raise VerificationError(
                f"the proposal's signature of {name!r} is unauthorised, repeated or invalid"
            )
    if not is_freeze and len(signatures) < base.governor_threshold:
        raise VerificationError(
            f"the proposal has {len(signatures)} governor signatures, "
            f"the threshold is {base.governor_threshold}"
        )
    if is_freeze:
        return proposal
    signer_keys = tuple(keys[name] for name in signer_names)
    return replace(proposal, signer_keys=signer_keys, required_signer_count=base.governor_threshold)
