"""The conditions of docs/formats.md on a configuration, and on the step from one to the next."""

import re
from collections import Counter
from collections.abc import Iterable, Sequence

from .configuration import Configuration, Member, Party, Replica
from .encoding import to_base64
from .errors import InvalidArgumentError, VerificationError
from .transfer import MAX_AMOUNT_MINOR

MAX_REPLICA_ID = 63
_MAX_RECORD_COUNT = 4096
_MAX_MINOR_DIGITS = 8
_MAX_DUPLICATE_WINDOW_SECONDS = 3660 * 24 * 3600


def _validate_text(field_name: str, text: str, pattern: str, description: str) -> None:
    if not re.fullmatch(pattern, text):
        raise InvalidArgumentError(f"{field_name} {text[:80]!r} must be {description}")


def _validate_range(field_name: str, value: int, min_value: int, max_value: int) -> None:
    if not min_value <= value <= max_value:
        raise InvalidArgumentError(f"{field_name} {value} is outside {min_value} to {max_value}")


def _validate_unique(field_name: str, values: Iterable[str]) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise InvalidArgumentError(f"{field_name} {value} appears more than once")


def _validate_name(field_name: str, name: str) -> None:
    description = "1 to 32 letters, digits, '.', '_' or '-', starting with a letter or digit"
    _validate_text(field_name, name, "[A-Za-z0-9][A-Za-z0-9._-]{0,31}", description)


def _validate_token(field_name: str, text: str) -> None:
    description = "1 to 200 printable ASCII characters, without spaces or '+'"
    _validate_text(field_name, text, "[!-*,-~]{1,200}", description)


def _validate_replica(replica: Replica) -> None:
    _validate_range("replica id", replica.id, 0, MAX_REPLICA_ID)
    _validate_name(f"{replica.name} site", replica.site)
    _validate_token(f"{replica.name} key name", replica.key_name)
    for address in (replica.peer_address, replica.client_address):
        _validate_token(f"{replica.name} address", address)
        _validate_text(f"{replica.name} address", address, ".+:[1-9][0-9]*", "host:port")
        _validate_range(f"{replica.name} port", int(address.rpartition(":")[2]), 1, 65535)


def _validate_member(member: Member, currency_codes: set[str]) -> None:
    _validate_text(
        f"{member.name} bic", member.bic, "|[A-Za-z0-9]{8}|[A-Za-z0-9]{11}", "8 or 11 letters or digits"
    )
    for code, amount_minor in member.debit_caps:
        if code not in currency_codes:
            raise InvalidArgumentError(f"{member.name} debit_caps currency {code!r} is not in currencies")
        _validate_range(f"{member.name} debit_caps amount_minor", amount_minor, 0, MAX_AMOUNT_MINOR)
    _validate_unique(f"{member.name} debit_caps currency", (code for code, _ in member.debit_caps))


def validate_configuration(configuration: Configuration) -> None:
    currencies, replicas, members = configuration.currencies, configuration.replicas, configuration.members
    parties: list[Replica | Member | Party] = [
        *replicas,
        *members,
        *configuration.governors,
        *configuration.auditors,
        *configuration.operators,
        *configuration.validators,
    ]
    _validate_token("origin", configuration.origin)
    _validate_range("rules_version", configuration.rules_version, 1, 2**32 - 1)
    _validate_range(
        "duplicate_window_seconds", configuration.duplicate_window_seconds, 1, _MAX_DUPLICATE_WINDOW_SECONDS
    )
    record_count = len(currencies) + len(parties) - len(replicas)
    _validate_range("the number of currencies and parties", record_count, 0, _MAX_RECORD_COUNT)
    if not currencies:
        raise InvalidArgumentError("currencies is empty")
    for currency in currencies:
        _validate_text("currency", currency.code, "[A-Z]{3}", "three upper-case letters")
        _validate_range(f"{currency.code} minor_digits", currency.minor_digits, 0, _MAX_MINOR_DIGITS)
    for party in parties:
        _validate_name("name", party.name)
    for replica in replicas:
        _validate_replica(replica)
    currency_codes = {currency.code for currency in currencies}
    for member in members:
        _validate_member(member, currency_codes)
    _validate_unique("currency", (currency.code for currency in currencies))
    _validate_unique("name", (party.name for party in parties))
    _validate_unique("public_key", (to_base64(party.public_key) for party in parties))
    _validate_unique("key name", (replica.key_name for replica in replicas))
    _validate_unique(
        "address", (text for replica in replicas for text in (replica.peer_address, replica.client_address))
    )
    _validate_unique("bic", (member.bic for member in members if member.bic))
    if not any(replica.is_voter for replica in replicas):
        raise InvalidArgumentError("replicas has no voter")
    _validate_range("governor_threshold", configuration.governor_threshold, 1, len(configuration.governors))


def _validate_replica_changes(base: Configuration, successor: Configuration) -> None:
    removed_replicas = {replica.id: replica for replica in base.replicas}
    for replica in successor.replicas:
        previous = removed_replicas.pop(replica.id, None)
        if previous is None and replica.is_voter:
            raise VerificationError(f"{replica.name} must join as a learner before it votes")
        if previous and (previous.key_name, previous.public_key) != (replica.key_name, replica.public_key):
            raise VerificationError(f"the key of {replica.name} cannot change")
    for replica in removed_replicas.values():
        if replica.is_voter:
            raise VerificationError(f"{replica.name} must become a learner before it is removed")


def validate_transition(
    history: Sequence[Configuration], successor: Configuration, is_recovery: bool
) -> None:
    """Requires that `successor` may follow the last configuration of `history`."""
    base = history[-1]
    validate_configuration(successor)
    if successor.rules_version < base.rules_version:
        raise VerificationError(
            f"rules_version cannot fall from {base.rules_version} to {successor.rules_version}"
        )
    if not set(base.currencies) <= set(successor.currencies):
        raise VerificationError("a currency cannot be changed or removed")
    if not {member.name for member in base.members} <= {member.name for member in successor.members}:
        raise VerificationError("a member cannot be removed")
    if not is_recovery:
        _validate_replica_changes(base, successor)
    # A recovery replaces every replica.
    retained_ids = set() if is_recovery else {replica.id for replica in base.replicas}
    new_replicas = [replica for replica in successor.replicas if replica.id not in retained_ids]
    if not new_replicas:
        return
    earlier_replicas = [replica for configuration in history for replica in configuration.replicas]
    used_keys = {replica.public_key for replica in earlier_replicas}
    reserved_ids = {replica.id for replica in earlier_replicas}
    if len(reserved_ids | {replica.id for replica in new_replicas}) > MAX_REPLICA_ID:
        reserved_ids = {replica.id for replica in base.replicas}
    for replica in new_replicas:
        if replica.id in reserved_ids or replica.public_key in used_keys:
            raise VerificationError(f"new replica {replica.name} reuses the ID or key of an earlier replica")
