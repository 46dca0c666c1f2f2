#!/usr/bin/python3
"""Times lookups of random receipts from before the duplicate window, under write load.

Prints one JSON line per history size and case, with the figures of each repetition.
"""

import argparse
import importlib
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from harness.common import BIN_DIRECTORY
from harness.history_cluster import (
    SMALL_TRANSFER_OPTIONS,
    LocalCluster,
    create_parser,
    format_archive_settings,
    measure_wait_seconds,
    start_cluster,
)

REPLICA = "r1"
# The write load starts before the lookups and ends after them.
LOAD_MARGIN_SECONDS = 2


class Case(NamedTuple):
    source: str  # "cached" or "disk" for the directory archive with or without the page cache, or "s3".
    key: str
    rate: int


def parse_case(text: str) -> Case:
    source, key, rate = text.split(":")
    if source not in ("cached", "disk", "s3"):
        raise ValueError(source)
    return Case(source, key, int(rate))


@contextmanager
def start_s3_archive(directory: Path) -> Iterator[dict[str, str]]:
    """Runs SeaweedFS on loopback, as the tests do, and yields the archive's configuration."""
    sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
    s3_server = importlib.import_module("support.s3_server")

    credentials_path = directory / "credentials.toml"
    credentials_path.write_text(
        f'access_key_id = "{s3_server.ACCESS_KEY_ID}"\nsecret_access_key = "{s3_server.SECRET_ACCESS_KEY}"\n'
    )
    with s3_server.run_s3_server(directory, "ledger") as server:
        yield {"url": f"{server.url}/ledger", "credentials_file": str(credentials_path)}


def evict_cached_pages(*directories: Path) -> None:
    for directory in directories:
        for path in directory.rglob("*.index"):
            try:
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except FileNotFoundError:
                continue  # The replica has evicted the segment.


@contextmanager
def select_source(cluster: LocalCluster, archive: Path, source: str) -> Iterator[None]:
    """A replica reads from the archive that has answered last, so the S3 cases must come last."""
    if source == "disk":
        evict_cached_pages(archive, cluster.directory / "data" / REPLICA / "history")
    if source == "s3":
        archive.rename(archive.with_suffix(".offline"))
    yield
    if source == "s3":
        archive.with_suffix(".offline").rename(archive)


def measure_lookups(
    cluster: LocalCluster, arguments: argparse.Namespace, case: Case, max_index: int
) -> dict[str, float]:
    command = [BIN_DIRECTORY / "receipt_benchmark", "--directory", cluster.directory]
    command += ["--replica", REPLICA, "--key", case.key, "--rate", case.rate, "--max-index", max_index]
    command += ["--duration", arguments.duration]
    pipe = subprocess.PIPE
    with subprocess.Popen([*map(str, command)], stdin=pipe, stdout=pipe, stderr=pipe, text=True) as lookups:
        assert lookups.stderr is not None
        lookups.stderr.readline()  # It has drawn its transfers.
        archive = arguments.archive_directory
        with select_source(cluster, archive, case.source), ThreadPoolExecutor() as executor:
            load = executor.submit(
                cluster.run_load, arguments.rate, arguments.duration + LOAD_MARGIN_SECONDS, "--accounts", 1000
            )
            start_index = cluster.get_commit_index() + arguments.rate // 2
            measure_wait_seconds(lambda: load.done() or cluster.get_commit_index() > start_index)
            start_cpu_seconds = cluster.read_thread_cpu_seconds(REPLICA, "history")
            output, errors = lookups.communicate()
            cpu_seconds = cluster.read_thread_cpu_seconds(REPLICA, "history") - start_cpu_seconds
    if not output:
        raise RuntimeError(f"receipt_benchmark failed: {errors}")
    report = json.loads(output)
    return {
        **{key: report[key] for key in ("failed_count", "lookups_per_second", "p50_ms", "p99_ms")},
        "cpu_us_per_lookup": 1e6 * cpu_seconds / report["lookup_count"],
        "write_p99_ms": load.result()["p99_ms"],
    }


def measure_size(cluster: LocalCluster, arguments: argparse.Namespace, size: int) -> None:
    cluster.fill_ledger(size, arguments.fill_rate, *SMALL_TRANSFER_OPTIONS)
    result: dict[str, Any] = {"transfer_count": cluster.transfer_count}
    max_index = cluster.get_commit_index()
    time.sleep(arguments.duplicate_window)
    cluster.wait_until_archived()
    result["memory_bytes"] = cluster.read_memory_bytes(REPLICA, "VmRSS")
    cases = [case for case in arguments.cases if case.source != "s3"]
    if size == arguments.sizes[-1]:
        cases += [case for case in arguments.cases if case.source == "s3"]
    for case in cases:
        runs = [measure_lookups(cluster, arguments, case, max_index) for _ in range(arguments.repeats)]
        samples = {key: [run[key] for run in runs] for key in runs[0]}
        print(json.dumps({**result, **case._asdict(), **samples}), flush=True)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--archive-directory", type=Path, required=True, help="new directory for an archive")
    parser.add_argument(
        "--second-archive-directory",
        type=Path,
        required=True,
        help="new directory for the other archive, which SeaweedFS serves if a case needs S3",
    )
    parser.add_argument("--sizes", type=int, nargs="+", default=[10**6, 10**8], help="transfer counts")
    parser.add_argument(
        "--cases",
        type=parse_case,
        nargs="+",
        default=[Case("cached", "date", 10_000), Case("disk", "date", 10_000), Case("s3", "date", 2000)],
        help="cached|disk|s3:date|time|reference|id:RATE; the S3 cases run only at the last size",
    )
    parser.add_argument("--duration", type=float, default=10, help="seconds of lookups per run")
    parser.add_argument("--rate", type=int, default=25_000, help="xml transfers per second meanwhile")
    parser.add_argument("--duplicate-window", type=int, default=20, help="seconds")
    arguments = parser.parse_args()

    with ExitStack() as stack:
        archives = []
        for directory in (arguments.archive_directory, arguments.second_archive_directory):
            directory.mkdir(parents=True)
            stack.callback(shutil.rmtree, directory, ignore_errors=True)
            archives.append({"directory": str(directory.absolute())})
        if any(case.source == "s3" for case in arguments.cases):
            archives[1] = stack.enter_context(start_s3_archive(arguments.second_archive_directory.absolute()))
        options = [*format_archive_settings(archives), f"--duplicate-window={arguments.duplicate_window}"]
        cluster = stack.enter_context(start_cluster(arguments, arguments.directory, *options))
        for size in arguments.sizes:
            measure_size(cluster, arguments, size)


if __name__ == "__main__":
    main()
