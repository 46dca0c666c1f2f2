"""The cores that a host and its threads use, and the bytes that it sends to each other host."""

import os
import re
import subprocess
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

from harness.common import Report
from harness.usage import read_thread_seconds
from multisite.layout import Port
from multisite.run import Run

PROFILE_START_SECONDS = 5
PROFILE_SECONDS = 3
MIN_REPORTED_CORES = 0.02
THREAD_STATE_KEYS = {"running": "thread_cores", "runnable": "thread_runnable_cores"}


def read_cpu_seconds() -> dict[str, float]:
    """Stolen time is what the hypervisor gave to other tenants."""
    user, nice, system, _, _, irq, soft_irq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"busy": user + nice + system + irq + soft_irq, "stolen": steal}
    return {name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}


def read_all_thread_seconds(state: str) -> dict[tuple[str, str], float]:
    """Maps the (ID, name) of each thread of this host to its time in `state`."""
    seconds: dict[tuple[str, str], float] = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            seconds |= read_thread_seconds(int(directory.name), state)
    return seconds


def measure_thread_cores(state: str, initial_seconds: dict[tuple[str, str], float],
                         elapsed_seconds: float) -> Report:
    """Maps each thread name to [the cores of all its threads, those of the busiest one]."""
    loads = defaultdict(list)
    for thread, seconds in read_all_thread_seconds(state).items():
        loads[thread[1]].append((seconds - initial_seconds.get(thread, 0)) / elapsed_seconds)
    return {name: [round(sum(cores), 2), round(max(cores), 2)] for name, cores in sorted(loads.items())
            if sum(cores) >= MIN_REPORTED_CORES}


def record_profile(run: Run) -> None:
    run.sleep_until(PROFILE_START_SECONDS)
    subprocess.run(["perf", "record", "--quiet", "--all-cpus", "--freq=999", "--output=perf.data",
                    "sleep", str(PROFILE_SECONDS)], cwd=run.directory, check=True)


def write_profile_report(run: Run) -> None:
    with run.get_log_path(f"{run.host.name}-profile").open("w") as file:
        subprocess.run(["perf", "report", "--stdio", "--quiet", "--show-nr-samples", "--sort=comm,dso,symbol",
                        "--field-separator=\t", "--input=perf.data"],
                       cwd=run.directory, stdout=file, check=True)


def read_free_memory_gb() -> float:
    return os.sysconf("SC_AVPHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 1e9


def read_socket_counts(address: str) -> Counter[tuple[str, str, str, str]]:
    """Maps the local port, peer address, peer port and counter name of each connection to a count."""
    output = subprocess.check_output(["ss", "--tcp", "--info", "--numeric", "--oneline"], text=True)
    output = re.sub(r"\[::ffff:([\d.]+)\]", r"\1", output)
    rows = re.findall(rf" {re.escape(address)}:(\d+) +([\d.]+):(\d+)\b(.*)", output)
    return Counter({(port, peer, peer_port, name): int(count) for port, peer, peer_port, details in rows
                    for name, count in re.findall(r" (bytes_acked|segs_out|data_segs_out):(\d+)", details)})


def measure_host_usage(run: Run) -> Report:
    """Measures the load's time before the fault, since a connection that closes takes its count with it."""
    initial_counts = read_socket_counts(run.host.address)
    run.sleep_until(0)
    initial_cpu_seconds = read_cpu_seconds()
    initial_thread_seconds = {state: read_all_thread_seconds(state) for state in THREAD_STATE_KEYS}
    if run.options.profile:
        record_profile(run)
    seconds = run.point.case.fault_start or run.point.case.duration
    run.sleep_until(max(seconds - 1, seconds / 2))
    elapsed_seconds = time.monotonic() - run.start_time
    cores: Report = {f"{name}_cores": round((total - initial_cpu_seconds[name]) / elapsed_seconds, 1)
                     for name, total in read_cpu_seconds().items()}
    cores |= {key: measure_thread_cores(state, initial_thread_seconds[state], elapsed_seconds)
              for state, key in THREAD_STATE_KEYS.items()}
    if not run.point.case.fault_start:
        # Listing tens of thousands of sockets competes with the load. They stay open until the next barrier.
        run.sleep_until(seconds + 0.5)
        elapsed_seconds = seconds
    byte_rates: dict[str, float] = defaultdict(float)
    packet_rates: Counter[str] = Counter()
    counts = read_socket_counts(run.host.address) - initial_counts
    for (port, peer, peer_port, name), count in counts.items():
        if name == "bytes_acked":
            byte_rates[peer] += count / elapsed_seconds
            continue
        service = next((known.name for known in Port if str(known.value) in (port, peer_port)), "other")
        packet_rates[f"{service.lower()}_{name}"] += round(count / elapsed_seconds)
    return {**cores, "byte_rates": byte_rates, "packet_rates": packet_rates}
