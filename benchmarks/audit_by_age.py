#!/usr/bin/python3
"""Grows an archived ledger in equal steps, and measures the audits and a disaster recovery at each age."""

import argparse
import shutil
import subprocess
from pathlib import Path

from harness.cluster import LEMARK, Cluster, Load, start_cluster
from harness.common import Report, create_parser, print_run, print_summary, summarize_runs
from harness.history_cluster import format_archive_settings, measure_disk_bytes


def measure_command(name: str, *arguments: object) -> Report:
    command = ["/usr/bin/time", "--format", "%e %U %S %M", LEMARK, *arguments]
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command} failed: {result.stdout}{result.stderr}")
    seconds, user_seconds, system_seconds, peak_kb = map(float, result.stderr.split()[-4:])
    return {f"{name}_seconds": seconds, f"{name}_cpu_seconds": user_seconds + system_seconds,
            f"{name}_memory_mb": peak_kb / 1000}


def measure_recovery(name: str, cluster: Cluster, archive: Path, *options: object) -> Report:
    output_directory = cluster.directory.parent / "recovery"
    output_directory.mkdir()
    measure_command("keygen", "keygen", "replica", "--name", "r9", "--site", "a", "--signer-directory",
                    output_directory / "r9", "--peer-address", "127.0.0.1:7400", "--client-address",
                    "127.0.0.1:7401", "--output", output_directory / "r9.toml")
    report = measure_command(
        name, "recovery", "prepare", "--genesis", cluster.directory / "genesis.toml", "--source",
        cluster.directory / "data/r0", archive, "--replica", output_directory / "r9.toml", "--data-directory",
        output_directory / "data", "--output", output_directory / "proposal", "--allow-site-majority",
        *options)
    report[f"{name}_written_mb"] = measure_disk_bytes(output_directory) / 1e6
    shutil.rmtree(output_directory)
    return report


def measure_age(cluster: Cluster, archive: Path, age: int, run_count: int) -> Report:
    root = cluster.directory.parent
    shutil.copytree(cluster.directory / "data/r0/snapshots", root / f"snapshot{age}")
    audit = ("audit", "--genesis", cluster.directory / "genesis.toml", cluster.directory / "data/r0",
             "--archive", archive, "--key", cluster.directory / "keys/auditor.pem")
    resume_options = ("--resume", root / f"result{age - 1}") if age > 1 else ()
    runs = []
    for _ in range(run_count):
        shutil.rmtree(root / f"result{age}", ignore_errors=True)
        runs.append(
            measure_command("resumed_audit", *audit, *resume_options, "--save-result", root / f"result{age}")
            | measure_recovery("recovery", cluster, archive))
    # These read the whole ledger, so each runs once.
    report = (summarize_runs(runs, [], list(runs[0]))
              | measure_command("whole_audit", *audit)
              | measure_command("split_audit", *audit, "--split-at", *root.glob("snapshot*"))
              | measure_recovery("genesis_recovery", cluster, archive, "--from-genesis"))
    print_run(f"age {age}", report)
    return report


def measure_ages(options: argparse.Namespace) -> list[Report]:
    reports = []
    transfer_count = 0
    load = Load(options.rate, options.duration, arguments=("--read-fraction", "0"))
    with start_cluster(1, options=("--duplicate-window", options.window)) as cluster:
        cluster.run_command("cluster", "down")
        archives = [cluster.directory.parent / f"archive{number}" for number in range(2)]
        for archive in archives:
            archive.mkdir()
        settings = format_archive_settings([{"directory": str(archive)} for archive in archives])
        for age in range(1, options.ages + 1):
            cluster.run_command("cluster", "up", *settings)
            transfer_count += cluster.measure_load(load)["receipted_count"]
            cluster.run_command("cluster", "down")
            report = measure_age(cluster, archives[0], age, options.runs)
            reports.append({"transfer_count": transfer_count} | report)
    return reports


def main() -> None:
    parser = create_parser(__doc__, 25)
    parser.add_argument("--rate", type=int, default=100_000, help="transfers per second in each step")
    parser.add_argument("--ages", type=int, default=4, help="steps, each of --duration")
    parser.add_argument("--window", type=int, default=10, help="the duplicate window in seconds")
    options = parser.parse_args()
    print_summary(options, {"ages": measure_ages(options)})


if __name__ == "__main__":
    main()
