#!/usr/bin/python3
"""Compares an old ledger with a new one.

`window` gives one replica a synthesized duplicate window, and measures its restarts, and its peak throughput
in turn with that of an empty replica. 1,000,000,000 references take 43 GB of storage and 4 GB of memory.
`keys` does the same with permanent keys and real payments, and keeps evicting the keys from the page cache.
1,000,000,000 keys take 12 GB of storage and 3 GB of memory.
`age` runs the scale model of the history (age/age_model.cc) at several ages.
"""

import argparse
import os
import signal
import subprocess
import tempfile
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

from harness.cluster import LEMARK, Cluster, Load, start_cluster
from harness.common import (
    BIN_DIRECTORY,
    Report,
    create_parser,
    print_run,
    print_summary,
    run_json_command,
    summarize_runs,
    wait_until,
)
from harness.usage import read_thread_seconds

# Execution checks a UUID against the permanent keys, and any other reference only against the window.
KNOWN_REFERENCES = {"window": [f"synthesized-{number}" for number in range(5)],
                    "keys": [str(uuid.uuid4()) for _ in range(2)]}
PAYMENT_ARGUMENTS = ("--uuid-references", "--identities")
EVICTION_INTERVAL_SECONDS = 0.2
# A short load passes this interval, so the replica has a snapshot to add the window to.
INITIAL_SNAPSHOT_SETTING = "snapshot_interval_entry_count = 200\n"
SHORT_LOAD_ARGUMENTS = ("--accounts", "100")


def submit_transfer(cluster: Cluster, *options: str) -> str:
    """Returns the command's output, also for a rejection."""
    receipt_path = cluster.directory / f"{time.monotonic_ns()}.receipt"
    command = [str(LEMARK), "transfer", "--from=bank01", "--to=bank02", "--amount=1", "--currency=EUR",
               "--json", f"--directory={cluster.directory}", f"--receipt={receipt_path}", *options]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def check_known_references(cluster: Cluster, case: str) -> None:
    """A synthesized key has no entry, so the command gets neither a receipt nor the original's."""
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    expected_text = "AM05" if case == "window" else "outcome is unknown"
    for reference in KNOWN_REFERENCES[case]:
        output = submit_transfer(cluster, "--reference", reference, "--created-at", now, "--timeout=2")
        if expected_text not in output:
            raise RuntimeError(f"{reference} is not rejected as a duplicate: {output}")
    if "settled" not in (output := submit_transfer(cluster, "--reference", str(uuid.uuid4()))):
        raise RuntimeError(f"a new reference has not settled: {output}")


def evict_cached_pages(directory: Path) -> None:
    for path in filter(Path.is_file, directory.rglob("*")):
        with suppress(FileNotFoundError), path.open("rb") as file:  # A merge removes files.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def evict_snapshots_repeatedly(cluster: Cluster) -> Iterator[None]:
    is_finished = threading.Event()

    def evict_until_finished() -> None:
        while not is_finished.wait(EVICTION_INTERVAL_SECONDS):
            evict_cached_pages(cluster.directory / "data/r0/snapshots")

    thread = threading.Thread(target=evict_until_finished)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def measure_restart_seconds(cluster: Cluster, load: Load) -> float:
    """The time from the start of the killed replica, with a cold page cache, until it has receipted one
    second of new transfers like those of `load`. At 25,000 a second, they need every filter."""
    pid = cluster.get_replicas()[0]["pid"]
    os.kill(pid, signal.SIGKILL)
    cluster.run_command("cluster", "stop", "--replica", "r0")
    evict_cached_pages(cluster.directory / "data")
    start_time = time.monotonic()
    cluster.run_command("cluster", "start", "--replica", "r0")
    short_load = Load(min(load.rate, 25_000), 1, arguments=SHORT_LOAD_ARGUMENTS + load.arguments)
    report = cluster.start_bench(short_load).wait_for_report()
    if report["missed_count"] > 0:
        raise RuntimeError(f"the restarted replica has missed transfers: {report}")
    return time.monotonic() - start_time


def measure_replica(cluster: Cluster, load: Load, evicts_snapshots: bool = False) -> Report:
    pid = cluster.get_replicas()[0]["pid"]
    start_cpu_seconds = sum(read_thread_seconds(pid).values())
    with evict_snapshots_repeatedly(cluster) if evicts_snapshots else nullcontext():
        report = cluster.measure_load(load)
    cpu_seconds = sum(read_thread_seconds(pid).values()) - start_cpu_seconds
    return report | {"cpu_us_per_transfer": 1e6 * cpu_seconds / report["receipted_count"],
                     "restart_seconds": measure_restart_seconds(cluster, load)}


def synthesize_snapshot(cluster: Cluster, options: argparse.Namespace, overflow_directory: str) -> Report:
    config_path = cluster.directory / "config/r0.toml"
    config_text = config_path.read_text()
    cluster.run_command("cluster", "stop", "--replica", "r0")
    config_path.write_text(INITIAL_SNAPSHOT_SETTING + config_text)
    cluster.run_command("cluster", "start", "--replica", "r0")
    cluster.start_bench(Load(100, 1, arguments=SHORT_LOAD_ARGUMENTS)).wait_for_report()
    wait_until((cluster.directory / "data/r0/snapshots/certified").exists, "a snapshot is certified", 60)
    cluster.run_command("cluster", "stop", "--replica", "r0")
    config_path.write_text(config_text)
    count = f"--keys={options.keys}" if options.case == "keys" else f"--references={options.references}"
    report = run_json_command(
        BIN_DIRECTORY / "window_synthesizer", "--directory", cluster.directory, count,
        "--overflow-directory", overflow_directory, "--max-local-bytes", int(options.max_local_gb * 1e9),
        "--known-references", *KNOWN_REFERENCES[options.case])
    cluster.run_command("cluster", "start", "--replica", "r0")
    return report


def compare_with_empty_replica(options: argparse.Namespace) -> Report:
    has_keys = options.case == "keys"
    load = Load(options.rate, options.duration, options.payload, options.payload_bytes,
                PAYMENT_ARGUMENTS if has_keys else ())
    runs: dict[str, list[Report]] = {"empty": [], "full": []}
    with tempfile.TemporaryDirectory(dir=options.overflow_directory) as overflow_directory, \
            start_cluster(1) as full_cluster:
        summary = synthesize_snapshot(full_cluster, options, overflow_directory)
        for _ in range(options.runs):
            with start_cluster(1) as empty_cluster:
                runs["empty"].append(measure_replica(empty_cluster, load))
            runs["full"].append(measure_replica(full_cluster, load, evicts_snapshots=has_keys))
            for name, reports in runs.items():
                print_run(name, reports[-1])
        check_known_references(full_cluster, options.case)
    minimized = ["cpu_us_per_transfer", "restart_seconds", "replica_memory_mb", "p99_ms"]
    return summary | {name: summarize_runs(reports, ["transfers_per_second"], minimized)
                      for name, reports in runs.items()}


def measure_ages(options: argparse.Namespace) -> Report:
    summary = {}
    for day_count in options.days:
        command = (BIN_DIRECTORY / "age_model", "--days", day_count)
        runs = [run_json_command(*command) for _ in range(options.runs)]
        summary[f"{day_count}_days"] = summarize_runs(runs, [], list(runs[0]))
    return summary


def main() -> None:
    parser = create_parser(__doc__, duration_seconds=10)
    parser.add_argument("case", choices=["window", "keys", "age"])
    parser.add_argument("--keys", type=int, default=1_000_000_000, help="number of permanent keys")
    parser.add_argument("--references", type=int, default=1_000_000_000, help="size of the window")
    parser.add_argument("--rate", type=int, default=600_000, help="offered transfers per second")
    parser.add_argument("--payload", default="xml", choices=["xml", "random"], help="kind of payload")
    parser.add_argument("--payload-bytes", type=int, default=1024, help="size of each payload")
    parser.add_argument("--max-local-gb", type=float, default=1e6, help="records in the data directory")
    parser.add_argument("--overflow-directory", help="holds the other records, if one disk is too small")
    parser.add_argument("--days", type=int, nargs="+", default=[1, 365, 3653], help="ages of the model")
    options = parser.parse_args()
    measure_case = measure_ages if options.case == "age" else compare_with_empty_replica
    print_summary(options, measure_case(options))


if __name__ == "__main__":
    main()
