#!/usr/bin/python3
"""Applies years of governance to 7 replicas and 40 members, and measures what depends on their number."""

import argparse
import importlib
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from harness.cluster import LEMARK
from harness.common import Report, create_parser, print_run, print_summary, run_json_command, summarize_runs
from harness.usage import read_peak_memory_mb

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1]


def import_support(name: str) -> Any:
    return importlib.import_module(f"support.{name}")


def apply_year(cluster: Any, submitter: Any, replaces_replicas: bool) -> None:
    """116 changes: one per week, and a new key for each member, governor and replica in turn."""
    submitter.change_caps(52)
    for role in ("members", "governors"):
        for party in getattr(submitter.configuration, role):
            submitter.rotate_key(role, party.name)
    *other_replicas, last_replica = submitter.configuration.replicas
    if replaces_replicas:
        for replica in submitter.configuration.replicas:
            cluster.stopped_names.add(replica.name)
            cluster.run_command("cluster", "replace", "--replica", replica.name)
            shutil.rmtree(cluster.directory / "data" / replica.name)
    else:
        submitter.change_caps(13)
        for is_voter in [False, True] * 4:
            submitter.apply_change(replicas=(*other_replicas, replace(last_replica, is_voter=is_voter)))


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def measure_costs(cluster: Any, reference: str) -> Report:
    root = cluster.directory.parent
    name = list(cluster.get_replicas())[0]

    def restart_replica() -> None:
        cluster.start_replica(name)
        cluster.wait_until_healthy(name)

    actions = {
        "transfer_command": partial(import_support("governance").run_transfer, cluster, "bank01", "bank02",
                                    "--reference", reference, check=True),
        "evidence_export": partial(cluster.run_command, "evidence", "export", "--member", "bank01",
                                   "--reference", reference, "--output", root / reference),
        "evidence_verify": partial(run_json_command, LEMARK, "evidence", "verify", root / reference, "--json",
                                   "--genesis", shutil.copy(cluster.genesis_path, root)),
    }
    report = {f"{key}_seconds": measure_seconds(action) for key, action in actions.items()}
    cluster.stop_replica(name)
    report["restart_seconds"] = measure_seconds(restart_replica)
    report["memory_mb"] = read_peak_memory_mb(cluster.get_pid(name))
    cluster.stop_replica(name)
    shutil.rmtree(cluster.directory / "data" / name)
    return report | {"empty_disk_seconds": measure_seconds(restart_replica),
                     "evidence_kb": (root / reference).stat().st_size / 1e3,
                     "history_mb": (cluster.directory / "history.txt").stat().st_size / 1e6}


def measure_ages(cluster: Any, options: argparse.Namespace) -> Report:
    cluster.start_all("--replicas", 7, "--members", 40,
                      settings={"snapshot_interval_entry_count": 2000, "snapshot_catch_up_entry_count": 500})
    reports = {}
    for year in range(1, max(options.years) + 1):
        if year <= options.replacement_years + 1:
            submitter = import_support("change_submitter").ChangeSubmitter(cluster)
        apply_year(cluster, submitter, year <= options.replacement_years)
        if year not in options.years:
            continue
        cluster.run_command("bench", "--rate", 1000, "--duration", options.duration, "--accounts", 100)
        runs = [measure_costs(cluster, f"year{year}-{run}") for run in range(options.runs)]
        reports[f"year {year}"] = summarize_runs(runs, [], list(runs[0]))
        print_run(f"year {year}", reports[f"year {year}"])
    return reports


def main() -> None:
    parser = create_parser(__doc__, 5)
    parser.add_argument("--years", type=int, nargs="+", default=[1, 10, 100], help="the ages to measure")
    parser.add_argument("--replacement-years", type=int, default=10,
                        help="later years demote and promote a replica instead of replacing all")
    options = parser.parse_args()
    sys.path[:0] = [str(SOURCE_DIRECTORY / "tests"), str(SOURCE_DIRECTORY / "sdk/python")]
    with tempfile.TemporaryDirectory(prefix="lemark-benchmark-") as root:
        cluster = import_support("cluster").Cluster(Path(root) / "cluster")
        try:
            reports = measure_ages(cluster, options)
        finally:
            cluster.tear_down()
    print_summary(options, reports)


if __name__ == "__main__":
    main()
