"""Reads genesis.toml, the one file that a verifier trusts."""

import re
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from .configuration import ED25519_ALGORITHM, Configuration, Currency, Member, Party, Replica
from .configuration_rules import MAX_REPLICA_ID, validate_configuration
from .encoding import KEY_SIZE, parse_base64, read_file
from .errors import InvalidArgumentError

Value = TypeVar("Value")

_DEFAULT_DUPLICATE_WINDOW_SECONDS = 5 * 24 * 3600
_MAX_GENESIS_BYTES = 4 << 20


class _TableReader:
    """Removes each key that it reads, so that the remaining keys are the unknown ones."""

    def __init__(self, table: dict[str, Any]) -> None:
        self._table = table

    def take_value(self, key: str, value_type: type[Value], default: Value | None = None) -> Value:
        value = self._table.pop(key, default)
        if type(value) is not value_type:
            raise InvalidArgumentError(f"key {key} is missing or is not of type {value_type.__name__}")
        assert isinstance(value, value_type)
        return value

    def take_string(self, key: str, default: str | None = None) -> str:
        if not re.fullmatch("[ -~]{0,255}", value := self.take_value(key, str, default)):
            raise InvalidArgumentError(f"key {key} must have at most 255 printable ASCII characters")
        return value

    def take_integer(self, key: str, byte_count: int, default: int | None = None) -> int:
        if not 0 <= (value := self.take_value(key, int, default)) < 256**byte_count:
            raise InvalidArgumentError(f"key {key} has the value {value}, which is out of range")
        return value

    def take_tables(self, key: str, read_table: Callable[["_TableReader"], Value]) -> tuple[Value, ...]:
        return tuple(_read_whole_table(table, read_table) for table in self.take_value(key, list, []))


def _read_whole_table(table: object, read_table: Callable[[_TableReader], Value]) -> Value:
    if not isinstance(table, dict):
        raise InvalidArgumentError(f"{table!r} is not a table")
    record = read_table(_TableReader(table))
    if table:
        raise InvalidArgumentError(f"unknown key {', '.join(table)}")
    return record


def _read_replica(table: _TableReader) -> Replica:
    name = table.take_string("id")
    if not re.fullmatch("r(0|[1-9][0-9]?)", name) or int(name[1:]) > MAX_REPLICA_ID:
        raise InvalidArgumentError(f"replica id {name!r} is not r0 to r{MAX_REPLICA_ID}")
    parts = table.take_value("verifier_key", str).split("+", 2)
    if len(parts) != 3:
        raise InvalidArgumentError(f"the verifier_key of {name} is not name+key_id+key")
    key = parse_base64("verifier_key", parts[2], 1 + KEY_SIZE)
    replica = Replica(
        int(name[1:]),
        table.take_string("site"),
        parts[0],
        key[1:],
        table.take_string("peer_address"),
        table.take_string("client_address"),
        table.take_value("is_voter", bool, True),
    )
    if key[:1] != ED25519_ALGORITHM or replica.key_id.hex() != parts[1]:
        raise InvalidArgumentError(f"the key ID of {name} does not match its name and Ed25519 key")
    return replica


def _read_party(table: _TableReader) -> Party:
    return Party(
        table.take_string("name"), parse_base64("public_key", table.take_string("public_key"), KEY_SIZE)
    )


def _read_member(table: _TableReader) -> Member:
    party = _read_party(table)
    debit_caps = table.take_tables(
        "debit_caps", lambda cap: (cap.take_string("currency"), cap.take_integer("amount_minor", 8))
    )
    return Member(
        party.name,
        table.take_string("bic", ""),
        party.public_key,
        table.take_value("is_suspended", bool, False),
        debit_caps,
    )


def _read_genesis(table: _TableReader) -> Configuration:
    if (version := table.take_integer("version", 8)) != 1:
        raise InvalidArgumentError(f"version is {version}, expected 1")
    return Configuration(
        origin=table.take_string("origin"),
        number=0,
        rules_version=table.take_integer("rules_version", 4, 1),
        duplicate_window_seconds=table.take_integer(
            "duplicate_window_seconds", 8, _DEFAULT_DUPLICATE_WINDOW_SECONDS
        ),
        currencies=table.take_tables(
            "currencies", lambda row: Currency(row.take_string("code"), row.take_integer("minor_digits", 1))
        ),
        replicas=table.take_tables("replicas", _read_replica),
        members=table.take_tables("members", _read_member),
        governor_threshold=table.take_integer("governor_threshold", 4),
        governors=table.take_tables("governors", _read_party),
        auditors=table.take_tables("auditors", _read_party),
        operators=table.take_tables("operators", _read_party),
        validators=table.take_tables("validators", _read_party),
        expects_drill=table.take_value("drill", bool, False),
    )


def load_genesis(path: str | Path) -> Configuration:
    data = read_file(path, _MAX_GENESIS_BYTES)
    try:
        genesis = _read_whole_table(tomllib.loads(data.decode("utf-8-sig")), _read_genesis)
        validate_configuration(genesis)
    except (ValueError, RecursionError) as error:
        raise InvalidArgumentError(f"{path}: {error}") from None
    return genesis
