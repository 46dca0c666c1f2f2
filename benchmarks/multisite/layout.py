"""The hosts, their roles and their ports."""

import socket
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum


class Port(IntEnum):
    PEER = 7400
    CLIENT = 7401
    METRICS = 7402
    VALIDATOR = 7410
    EXCHANGE = 7420
    ECHO = 7421


@dataclass(frozen=True)
class Host:
    name: str  # r0, r1, ... for replicas, m0, m1, ... for members, or `validator`.
    site: str
    address: str

    def format_address(self, port: Port) -> str:
        return f"{self.address}:{port}"


@dataclass(frozen=True)
class Layout:
    replica_hosts: tuple[Host, ...]
    member_hosts: tuple[Host, ...]
    # Runs the validator and the exchange, and prints the results. It may be a member host.
    coordinator: Host

    def list_hosts(self) -> list[Host]:
        return list(dict.fromkeys([*self.replica_hosts, *self.member_hosts, self.coordinator]))

    def get_host(self, name: str) -> Host:
        return next(host for host in self.list_hosts() if host.name == name)

    def find_local_host(self) -> Host:
        local_hosts = [host for host in self.list_hosts() if is_local_address(host.address)]
        if len(local_hosts) != 1:
            raise ValueError(f"{len(local_hosts)} of the listed addresses belong to this host, expected 1")
        return local_hosts[0]


def is_local_address(address: str) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((address, 0))
        except OSError:
            return False
    return True


def parse_hosts(arguments: Sequence[str], name_pattern: str) -> tuple[Host, ...]:
    """Each argument is SITE=HOST[,HOST...]."""
    hosts: list[Host] = []
    for argument in arguments:
        site, _, names = argument.partition("=")
        for name in names.split(","):
            if not site or not name:
                raise ValueError(f"'{argument}' is not SITE=HOST[,HOST...]")
            try:
                hosts.append(Host(name_pattern.format(len(hosts)), site, socket.gethostbyname(name)))
            except OSError as error:
                raise ValueError(f"cannot resolve the host '{name}': {error}") from error
    return tuple(hosts)


def partition_members(numbers: Sequence[int], group_count: int) -> list[list[int]]:
    """Splits members into groups of similar load. The load of member n is proportional to 1 / n."""
    groups: list[list[int]] = [[] for _ in range(min(group_count, len(numbers)))]
    for number in sorted(numbers):
        min(groups, key=lambda group: sum(1 / member for member in group)).append(number)
    return groups


def format_member_name(number: int, member_count: int) -> str:
    """The names sort like the numbers, so the configuration lists the busiest member first."""
    return f"bank{number:0{max(2, len(str(member_count)))}}"
