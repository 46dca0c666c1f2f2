"""A three-replica cluster on this host, for the benchmarks of a long history."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness.cluster import LEMARK, check_report, validate_traces
from harness.usage import read_proc_field, read_thread_seconds

REPLICAS = ("r0", "r1", "r2")
TIMEOUT_SECONDS = 1800
# The load generator keeps a record per transfer, so a long fill is split into runs of this size.
FILL_RUN_TRANSFER_COUNT = 10_000_000
SMALL_TRANSFER_OPTIONS = ("--accounts", 1000, "--payload", "random", "--payload-bytes", 0)
LOCAL_RETENTION_BYTES = 64 << 20


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--directory", type=Path, required=True, help="new directory, removed afterwards")
    parser.add_argument("--fill-rate", type=int, default=250_000, help="transfers per second while filling")
    parser.add_argument("--repeats", type=int, default=3, help="repetitions of each measurement")
    parser.add_argument(
        "--set", action="append", default=[], help="KEY=VALUE for the replicas' configuration"
    )
    return parser


def format_archive_settings(archives: list[dict[str, str]]) -> list[str]:
    """Returns the options of `lemark cluster up` that keep little history outside `archives`."""
    tables = (", ".join(f"{key} = {json.dumps(value)}" for key, value in keys.items()) for keys in archives)
    return [
        "--set=archives=[" + ", ".join("{" + table + "}" for table in tables) + "]",
        f"--set=history.local_retention_bytes={LOCAL_RETENTION_BYTES}",
    ]


def measure_wait_seconds(is_done: Callable[[], bool]) -> float:
    start = time.monotonic()
    while not is_done():
        if time.monotonic() - start > TIMEOUT_SECONDS:
            raise TimeoutError(f"the condition is still false after {TIMEOUT_SECONDS} s")
        time.sleep(0.05)
    return time.monotonic() - start


def measure_disk_bytes(directory: Path) -> int:
    if not directory.exists():
        return 0
    # du fails if a file vanishes during the scan, but still prints the total.
    result = subprocess.run(["du", "--summarize", "--block-size=1", directory], capture_output=True)
    return int(result.stdout.split()[0])


class LocalCluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.transfer_count = 0

    def run_command(self, *arguments: object, check: bool = True) -> Any:
        command = [str(part) for part in (LEMARK, *arguments, "--directory", self.directory, "--json")]
        result = subprocess.run(command, capture_output=True, text=True)
        if not result.stdout or (check and result.returncode != 0):
            raise RuntimeError(f"{' '.join(command)}\n{result.stdout}{result.stderr[-2000:]}")
        return json.loads(result.stdout)

    def run_load(self, rate: int, seconds: float, *options: object) -> dict[str, Any]:
        """Fails unless every receipt verifies, the balances match, and the live validator agrees."""
        report: dict[str, Any] = self.run_command(
            "bench", "--rate", rate, "--duration", seconds, "--timeout", 300, *options
        )
        self.transfer_count += report["receipted_count"]
        return report

    def run_overload(self, rate: int, seconds: float, *options: object) -> dict[str, Any]:
        """Like run_load, but the clients may refuse what does not fit their queues."""
        report: dict[str, Any] = self.run_command(
            "bench", "--rate", rate, "--duration", seconds, *options, check=False
        )
        check_report(report, allow_silent_replicas=False)
        self.transfer_count += report["receipted_count"]
        return report

    def fill_ledger(self, transfer_count: int, rate: int, *options: object) -> None:
        while self.transfer_count < transfer_count:
            run_count = min(transfer_count - self.transfer_count, FILL_RUN_TRANSFER_COUNT)
            self.run_load(rate, (run_count + 1) / rate, "--read-fraction", 0, *options)

    def get_replicas(self) -> dict[str, dict[str, Any]]:
        return {replica["id"]: replica for replica in self.run_command("cluster", "status")["replicas"]}

    def get_commit_index(self) -> int:
        return int(max(replica.get("commit_index") or 0 for replica in self.get_replicas().values()))

    def wait_until_archived(self) -> None:
        """Waits until no replica holds more sealed history than it retains."""
        directories = [self.directory / "data" / replica / "history" for replica in REPLICAS]
        measure_wait_seconds(lambda: max(map(measure_disk_bytes, directories)) <= LOCAL_RETENTION_BYTES)

    def is_healthy(self, replica: str) -> bool:
        return bool(self.get_replicas()[replica]["is_healthy"])

    def read_memory_bytes(self, replica: str, field: str) -> int:
        """`field` is a line of /proc/PID/status, such as VmRSS."""
        return 1024 * read_proc_field(self.get_replicas()[replica]["pid"], "status", field)

    def read_cpu_seconds(self) -> float:
        """The user and system time of all replicas."""
        pids = [replica["pid"] for replica in self.get_replicas().values()]
        return sum(sum(read_thread_seconds(pid).values()) for pid in pids)

    def read_thread_cpu_seconds(self, replica: str, thread_name: str) -> float:
        threads = read_thread_seconds(self.get_replicas()[replica]["pid"])
        return sum(seconds for (_, name), seconds in threads.items() if name == thread_name)

    def kill_replica(self, replica: str) -> None:
        os.kill(self.get_replicas()[replica]["pid"], signal.SIGKILL)
        measure_wait_seconds(lambda: not self.get_replicas()[replica].get("pid"))

    def measure_restart_seconds(self, replica: str) -> float:
        """The time from the start of a killed replica until it is healthy."""
        self.kill_replica(replica)
        start = time.monotonic()
        self.run_command("cluster", "start", "--replica", replica)
        measure_wait_seconds(lambda: self.is_healthy(replica))
        return time.monotonic() - start


@contextmanager
def start_cluster(
    arguments: argparse.Namespace, directory: Path, *options: str, keep_files: bool = False
) -> Iterator[LocalCluster]:
    """Validates the traces and removes `directory` afterwards. After a failure, the files stay."""
    if directory.exists():
        raise FileExistsError(directory)
    cluster = LocalCluster(directory)
    try:
        settings = (f"--set={setting}" for setting in arguments.set)
        cluster.run_command("cluster", "up", "--replicas", 3, *settings, *options)
        yield cluster
    finally:
        cluster.run_command("cluster", "down")
    validate_traces(directory)
    if not keep_files:
        shutil.rmtree(directory)
