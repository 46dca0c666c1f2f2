"""The `lemark bench` processes of one member host."""

import json
import subprocess

from harness.common import Report
from multisite.cases import OVERLOAD_FACTOR
from multisite.layout import Port, format_member_name, partition_members
from multisite.run import Run

# `lemark bench --coordinated` starts its load this long after it is released.
START_DELAY_SECONDS = 1


def list_local_members(run: Run) -> list[int]:
    hosts = run.layout.member_hosts
    if run.host not in hosts:
        return []
    return partition_members(range(1, run.point.case.members + 1), len(hosts))[hosts.index(run.host)]


def build_load_options(run: Run) -> Report:
    case = run.point.case
    options: Report = {"traffic": case.traffic, "rate": run.point.load, "duration": case.duration}
    if surge_total := OVERLOAD_FACTOR * case.capacity or case.burst_factor * run.point.load:
        options |= {"surge-rate": surge_total - run.point.load,
                    "surge-start": case.fault_start,
                    "surge-duration": case.get_fault_end() - case.fault_start}
    return options | dict(case.bench_options)


def build_fill_options(run: Run) -> Report:
    case = run.point.case
    return {"traffic": "batched", "accounts": 1000, "read-fraction": 0, "timeout": 300,
            "rate": case.fill_rate, "duration": case.lag / case.fill_rate}


class Generators:
    """Each process opens its accounts, and waits for release_processes before and after its load."""

    def __init__(self, run: Run, label: str, options: Report) -> None:
        self._run = run
        self._processes = {}
        layout = run.layout
        command = [run.get_program("lemark"), "bench", "--directory", run.directory, "--json",
                   "--move-real-funds", "--ledger-wide", "--coordinated", "--uuid-references",
                   *(f"--{key}={value}" for key, value in options.items())]
        monitor_options = ["--validator", layout.coordinator.format_address(Port.VALIDATOR),
                           "--metrics", *(host.format_address(Port.METRICS) for host in layout.replica_hosts)]
        for index, numbers in enumerate(partition_members(list_local_members(run), run.options.generators)):
            name = f"{run.host.name}-{label}{index}"
            self._processes[name] = run.start_process(
                name, *command, *(monitor_options if 1 in numbers else []),
                "--members", *(format_member_name(number, run.point.case.members) for number in numbers),
                stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def wait_for_state(self, state: str) -> None:
        for name, process in self._processes.items():
            assert process.stdout is not None
            if process.stdout.readline() != f"{state}\n":
                raise RuntimeError(self._run.describe_exit(name, process))

    def release_processes(self) -> None:
        for process in self._processes.values():
            print(file=process.stdin, flush=True)

    def collect_reports(self) -> list[Report]:
        """Lets the processes check their balances."""
        self.release_processes()
        reports = []
        for name, process in self._processes.items():
            assert process.stdout is not None
            if not (output := process.stdout.read()):
                raise RuntimeError(self._run.describe_exit(name, process))
            reports.append(json.loads(output) | {"site": self._run.host.site})
        return reports
