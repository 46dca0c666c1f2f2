"""The benchmark cases, and their parameters on the command line."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any

OVERLOAD_FACTOR = 3


@dataclass(frozen=True)
class Case:
    label: str = ""
    traffic: str = "bank"
    rates: tuple[int, ...] = (25_000,)
    duration: int = 60
    members: int = 0  # If not 0, it replaces --members.
    leader: str = ""  # The replica that gets the leadership before the load. By default nobody places it.
    lost_site: str = ""  # Its replicas are down throughout the load.
    lag: int = 0  # A follower misses this many transfers before the load, and returns at fault_start.
    fill_rate: int = 150_000  # The rate of those transfers.
    capacity: int = 0  # If not 0, the fault is a load of OVERLOAD_FACTOR times this rate.
    burst_factor: int = 0  # If not 0, the fault is this multiple of the load.
    fault: str = ""  # A key of faults.ACTIONS. With none, fault_start can mark a fault from outside.
    target: str = "leader"
    fault_start: int = 0  # Seconds into the load; 0 for a case without a fault.
    fault_duration: int = 0  # 0 for the rest of the load.
    loses_power: bool = False
    etcd_request_size: int = 0  # Puts per request; 0 for a case that etcd does not run.
    etcd_concurrency: tuple[int, ...] = ()
    bench_options: tuple[tuple[str, str], ...] = ()

    def get_fault_end(self) -> int:
        return min(self.fault_start + (self.fault_duration or self.duration), self.duration)


FAILOVER = Case(duration=20, fault_start=8)
OVERLOAD = Case(fault_start=10, fault_duration=30, capacity=100_000)
OUTAGE = Case(fault="killed", target="all", fault_start=10)
BATCHED = Case(traffic="batched", etcd_request_size=128, etcd_concurrency=(12, 96))
CASES = {
    "T1": Case(rates=(5000, 10_000, 25_000, 50_000, 75_000, 100_000, 125_000), etcd_request_size=1,
               etcd_concurrency=(384, 3072)),
    "T2": replace(BATCHED, rates=(25_000, 100_000, 200_000, 300_000, 400_000, 500_000)),
    "T3": replace(BATCHED, rates=(25_000, 50_000, 100_000, 150_000), bench_options=(("payload", "random"),)),
    "T4-steady": Case(duration=600),
    "T4-site-lost": Case(duration=600, lost_site="a"),
    "T4-bulk-files": Case(bench_options=(("bulk-transfers", "250000"),)),
    "T4-old-receipts": Case(bench_options=(("read-kind", "old-receipt"), ("read-fraction", "0.286"))),
    **{f"T5-{target}-{fault}": replace(FAILOVER, target=target, fault=fault)
       for target in ("leader", "follower", "site") for fault in ("killed", "paused")},
    "T5-handover": replace(FAILOVER, fault="handover"),
    **{f"T6-{target}-{fault}": replace(FAILOVER, target=target, fault=fault)
       for target in ("leader", "follower") for fault in ("slow-sync", "starved", "preempted")},
    "T7-all-members": OVERLOAD,
    "T7-one-member": replace(OVERLOAD, bench_options=(("surge-member", "bank01"),)),
    "T7-burst": Case(duration=30, fault_start=10, fault_duration=2, burst_factor=10),
    "T7-chain": Case(duration=90, fault_start=5, fault_duration=2, burst_factor=10, fault="chain"),
    "T7-outage": replace(OUTAGE, fault_duration=10),
    "T7-leader-killed": Case(fault="killed", fault_start=10),
    "T8-restart": replace(OUTAGE, duration=30, fault_duration=2),
    "T8-lag-1m": Case(fault_start=10, lag=1_000_000),
    "T8-lag-20m": Case(fault_start=10, lag=20_000_000),
    "T9": replace(FAILOVER, traffic="batched", rates=(200_000,), fault="long-tail"),
    "T12": Case(bench_options=(("feeds", "true"),)),
    "T13-members": Case(members=2000),
    "T13-accounts": Case(bench_options=(("accounts", "10000000"),)),
    "external-fault": Case(duration=30, fault_start=10),
    "external-power-loss": Case(duration=40, fault_start=10, loses_power=True),
}


def parse_count(text: str) -> int:
    if not text.isdecimal():
        raise ValueError(f"'{text}' is not a non-negative integer")
    return int(text)


def parse_counts(text: str) -> tuple[int, ...]:
    return tuple(sorted(map(parse_count, text.split("/"))))


PARAMETER_PARSERS: dict[str, Callable[[str], Any]] = {
    "traffic": str, "leader": str, "lost-site": str, "rate": parse_counts, "etcd-concurrency": parse_counts,
    "duration": parse_count, "lag": parse_count, "fill-rate": parse_count, "capacity": parse_count,
    "fault-start": parse_count, "fault-duration": parse_count, "members": parse_count,
}


def apply_parameter(case: Case, parameter: str) -> Case:
    key, _, value = parameter.partition("=")
    if not value:
        raise ValueError(f"the parameter '{parameter}' is not KEY=VALUE")
    if key not in PARAMETER_PARSERS:
        return replace(case, bench_options=tuple((dict(case.bench_options) | {key: value}).items()))
    field_name = "rates" if key == "rate" else key.replace("-", "_")
    return replace(case, **{field_name: PARAMETER_PARSERS[key](value)})


def parse_cases(argument: str, common_parameters: Sequence[str]) -> list[Case]:
    """`argument` is NAME[,KEY=VALUE...]. A name such as T5 selects all cases that start with T5-."""
    prefix, *parameters = argument.split(",")
    cases = []
    for name, case in CASES.items():
        if not f"{name}-".startswith(f"{prefix}-"):
            continue
        for parameter in [*common_parameters, *parameters]:
            case = apply_parameter(case, parameter)
        if case.fault_start >= case.duration:
            raise ValueError(f"{name} has fault-start {case.fault_start}, but duration {case.duration}")
        cases.append(replace(case, label=",".join([name, *parameters])))
    if not cases:
        raise ValueError(f"unknown case '{prefix}'; expected one of {', '.join(CASES)}")
    return cases
