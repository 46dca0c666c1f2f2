"""The resources that processes use, from /proc."""

import time
from pathlib import Path

from harness.common import Report


def read_proc_field(pid: int, file_name: str, field_name: str) -> int:
    lines = Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
    return int(dict(line.split(":", 1) for line in lines)[field_name].split()[0])


def read_peak_memory_mb(pid: int) -> int:
    return read_proc_field(pid, "status", "VmHWM") // 1024


def read_thread_seconds(pid: int, state: str = "running") -> dict[tuple[str, str], float]:
    """Maps the (ID, name) of each thread to its time as `running`, or as `runnable` without a core."""
    column = ("running", "runnable").index(state)
    seconds = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            name = (task / "comm").read_text().strip()
            seconds[task.name, name] = int((task / "schedstat").read_text().split()[column]) / 1e9
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread has exited.
    return seconds


def measure_usage(pids: dict[str, int], seconds: float) -> Report:
    """Watches the named processes for `seconds`."""
    start_time = time.monotonic()
    start_threads = {name: read_thread_seconds(pid) for name, pid in pids.items()}
    start_bytes = sum(read_proc_field(pid, "io", "write_bytes") for pid in pids.values())
    time.sleep(seconds)
    elapsed_seconds = time.monotonic() - start_time
    thread_loads = [
        ((cpu_seconds - start_threads[name].get(thread, 0)) / elapsed_seconds, name, thread[1])
        for name, pid in pids.items() for thread, cpu_seconds in read_thread_seconds(pid).items()]
    written_bytes = sum(read_proc_field(pid, "io", "write_bytes") for pid in pids.values()) - start_bytes
    return {
        "cores": {name: round(sum(load for load, owner, _ in thread_loads if owner == name), 2)
                  for name in pids},
        "replica_thread_cores": {name: round(load, 4) for load, name, thread_name in sorted(thread_loads)
                                 if thread_name == "replica"},
        "busiest_threads": [f"{name}/{thread_name} {load:.0%}"
                            for load, name, thread_name in sorted(thread_loads, reverse=True)[:4]],
        "disk_mb_per_second": round(written_bytes / elapsed_seconds / 1e6, 1),
    }
