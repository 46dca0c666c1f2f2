"""The parties and rules of a ledger, and their binary encoding."""

from dataclasses import dataclass, field
from decimal import Decimal
from functools import cached_property
from hashlib import sha256
from re import fullmatch

from .encoding import KEY_SIZE, ByteReader, encode_integer, encode_list, encode_string
from .errors import InvalidArgumentError

ED25519_ALGORITHM = b"\x01"


@dataclass(frozen=True)
class Currency:
    code: str
    minor_digits: int


@dataclass(frozen=True)
class Replica:
    id: int
    site: str
    key_name: str
    public_key: bytes
    peer_address: str
    client_address: str
    is_voter: bool

    @property
    def name(self) -> str:
        return f"r{self.id}"

    @cached_property
    def key_id(self) -> bytes:
        return sha256(self.key_name.encode() + b"\n" + ED25519_ALGORITHM + self.public_key).digest()[:4]


@dataclass(frozen=True)
class Member:
    name: str
    bic: str
    public_key: bytes
    is_suspended: bool
    debit_caps: tuple[tuple[str, int], ...]  # Pairs of a currency and an amount in minor units.


@dataclass(frozen=True)
class Party:
    name: str
    public_key: bytes


@dataclass(frozen=True)
class Configuration:
    origin: str
    number: int
    rules_version: int
    duplicate_window_seconds: int
    currencies: tuple[Currency, ...]
    replicas: tuple[Replica, ...]
    members: tuple[Member, ...]
    governor_threshold: int
    governors: tuple[Party, ...]
    auditors: tuple[Party, ...]
    operators: tuple[Party, ...]
    validators: tuple[Party, ...]
    # `drill = true` of a genesis file: its reader takes part in a drill. It is not encoded.
    expects_drill: bool = field(default=False, compare=False)

    def get_minor_digits(self, currency_code: str) -> int:
        for currency in self.currencies:
            if currency.code == currency_code:
                return currency.minor_digits
        raise InvalidArgumentError(f"currency {currency_code!r} is not a currency of {self.origin}")

    def parse_amount(self, amount: str | Decimal, currency_code: str) -> int:
        """Converts a decimal such as "12.50" to minor units, and refuses any rounding."""
        minor_digits = self.get_minor_digits(currency_code)
        text = format(amount, "f") if isinstance(amount, Decimal) else amount
        match = fullmatch(r"([0-9]{1,18})(?:\.([0-9]+))?", text) if isinstance(text, str) else None
        if not match or len(fraction := (match[2] or "").rstrip("0")) > minor_digits:
            raise InvalidArgumentError(
                f"amount {amount!r} must be an unsigned str or Decimal "
                f"with at most {minor_digits} decimal places"
            )
        return int(match[1] + fraction.ljust(minor_digits, "0"))

    def format_amount(self, amount_minor: int, currency_code: str) -> str:
        return format(Decimal(f"{amount_minor}e-{self.get_minor_digits(currency_code)}"), "f")

    def compute_digest(self) -> bytes:
        return sha256(encode_string("lemark/configuration/v1") + encode_configuration(self)).digest()


def _encode_replica(replica: Replica) -> bytes:
    return b"".join(
        [
            bytes([replica.id]),
            encode_string(replica.site),
            encode_string(replica.key_name),
            replica.public_key,
            encode_string(replica.peer_address),
            encode_string(replica.client_address),
            bytes([replica.is_voter]),
        ]
    )


def _encode_member(member: Member) -> bytes:
    return b"".join(
        [
            encode_string(member.name),
            encode_string(member.bic),
            member.public_key,
            bytes([member.is_suspended]),
            encode_list(member.debit_caps, lambda cap: encode_string(cap[0]) + encode_integer(cap[1], 8)),
        ]
    )


def encode_configuration(configuration: Configuration) -> bytes:
    party_lists = (
        configuration.governors,
        configuration.auditors,
        configuration.operators,
        configuration.validators,
    )
    return b"".join(
        [
            encode_string(configuration.origin),
            encode_integer(configuration.number, 8),
            encode_integer(configuration.rules_version, 4),
            encode_integer(configuration.duplicate_window_seconds, 8),
            encode_list(
                configuration.currencies,
                lambda currency: encode_string(currency.code) + bytes([currency.minor_digits]),
            ),
            encode_list(configuration.replicas, _encode_replica),
            encode_list(configuration.members, _encode_member),
            encode_integer(configuration.governor_threshold, 4),
            *(
                encode_list(parties, lambda party: encode_string(party.name) + party.public_key)
                for parties in party_lists
            ),
        ]
    )


def _read_currency(reader: ByteReader) -> Currency:
    return Currency(reader.read_string(), reader.read_integer(1))


def _read_replica(reader: ByteReader) -> Replica:
    return Replica(
        reader.read_integer(1),
        reader.read_string(),
        reader.read_string(),
        reader.read_raw(KEY_SIZE),
        reader.read_string(),
        reader.read_string(),
        reader.read_boolean(),
    )


def _read_member(reader: ByteReader) -> Member:
    return Member(
        reader.read_string(),
        reader.read_string(),
        reader.read_raw(KEY_SIZE),
        reader.read_boolean(),
        reader.read_list(lambda _: (reader.read_string(), reader.read_integer(8))),
    )


def _read_party(reader: ByteReader) -> Party:
    return Party(reader.read_string(), reader.read_raw(KEY_SIZE))


def read_configuration(reader: ByteReader) -> Configuration:
    return Configuration(
        origin=reader.read_string(),
        number=reader.read_integer(8),
        rules_version=reader.read_integer(4),
        duplicate_window_seconds=reader.read_integer(8),
        currencies=reader.read_list(_read_currency),
        replicas=reader.read_list(_read_replica),
        members=reader.read_list(_read_member),
        governor_threshold=reader.read_integer(4),
        governors=reader.read_list(_read_party),
        auditors=reader.read_list(_read_party),
        operators=reader.read_list(_read_party),
        validators=reader.read_list(_read_party),
    )
