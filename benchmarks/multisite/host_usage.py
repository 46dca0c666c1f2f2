"""The cores that a host uses, and the bytes that it sends to each other host."""

import os
import re
import subprocess
import time
from collections import defaultdict
from pathlib import Path

from harness.common import Report
from multisite.run import Run


def read_cpu_seconds() -> dict[str, float]:
    """Stolen time is what the hypervisor gave to other tenants."""
    user, nice, system, _, _, irq, soft_irq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"busy": user + nice + system + irq + soft_irq, "stolen": steal}
    return {name: count / os.sysconf("SC_CLK_TCK") for name, count in ticks.items()}


def read_free_memory_gb() -> float:
    return os.sysconf("SC_AVPHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 1e9


def read_sent_bytes(address: str) -> dict[tuple[str, str, str], int]:
    """Maps the local port, peer address and peer port of each connection of `address` to its byte count."""
    output = subprocess.check_output(["ss", "--tcp", "--info", "--numeric", "--oneline"], text=True)
    output = re.sub(r"\[::ffff:([\d.]+)\]", r"\1", output)
    rows = re.findall(rf" {re.escape(address)}:(\d+) +([\d.]+):(\d+)\b.* bytes_acked:(\d+)", output)
    return {(port, peer, peer_port): int(count) for port, peer, peer_port, count in rows}


def measure_host_usage(run: Run) -> Report:
    """Measures the load's time before the fault, since a connection that closes takes its count with it."""
    initial_bytes = read_sent_bytes(run.host.address)
    run.sleep_until(0)
    initial_cpu_seconds = read_cpu_seconds()
    seconds = run.point.case.fault_start or run.point.case.duration
    run.sleep_until(max(seconds - 1, seconds / 2))
    elapsed_seconds = time.monotonic() - run.start_time
    cores = {f"{name}_cores": round((total - initial_cpu_seconds[name]) / elapsed_seconds, 1)
             for name, total in read_cpu_seconds().items()}
    rates: dict[str, float] = defaultdict(float)
    for connection, count in read_sent_bytes(run.host.address).items():
        rates[connection[1]] += max(count - initial_bytes.get(connection, 0), 0) / elapsed_seconds
    return {**cores, "byte_rates": rates}
