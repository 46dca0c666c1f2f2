"""The options and the states of a payment that may wait for funds. docs/execution.md has the rules."""

from enum import IntEnum
from typing import TypeVar

from .errors import InvalidArgumentError

Enumeration = TypeVar("Enumeration", bound=IntEnum)


class Mode(IntEnum):
    IMMEDIATE = 0  # Without funds, the transfer is rejected with AM04.
    QUEUE = 1


class Priority(IntEnum):
    URGENT = 0
    HIGH = 1
    NORMAL = 2


class PaymentState(IntEnum):
    QUEUED = 1
    PAUSED = 2  # After a disaster recovery, it cannot settle until Client.resume_payments.
    CANCELLING = 3  # It can no longer settle, and its final entry follows.


def parse_option(enumeration: type[Enumeration], value: Enumeration | str) -> Enumeration:
    """Accepts a member of `enumeration`, or its name in any letter case."""
    if isinstance(value, enumeration):
        return value
    if isinstance(value, str) and value.upper() in enumeration.__members__:
        return enumeration[value.upper()]
    names = ", ".join(member.name.lower() for member in enumeration)
    raise InvalidArgumentError(f"{enumeration.__name__.lower()} is {value!r}, expected one of {names}")
