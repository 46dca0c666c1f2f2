#!/usr/bin/python3
"""Measures a replica's cost as the history grows, with empty payloads. Prints one JSON line per size."""

import argparse
import json
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import Any

from harness.history_cluster import (
    REPLICAS,
    SMALL_TRANSFER_OPTIONS,
    LocalCluster,
    create_parser,
    format_archive_settings,
    measure_disk_bytes,
    start_cluster,
)

# The samples span about one snapshot interval at 25,000 transfers/s.
MEMORY_SAMPLE_INTERVAL_SECONDS = 0.5
MEMORY_SAMPLE_COUNT = 32
FIRST_TRANSFER = ("transfer", "--from", "bank01", "--to", "bank02", "--amount", "1", "--currency", "JPY")
# The offered rate and the options of each throughput run: the main job, and transfers without payloads.
PEAK_WORKLOADS: dict[str, tuple[int, tuple[object, ...]]] = {
    "xml": (500_000, ()),
    "small": (1_000_000, ("--read-fraction", 0, *SMALL_TRANSFER_OPTIONS)),
}
# Title, then the label and the key of each series, then the unit's divisor.
PANELS = (
    (
        "Resident memory, MB",
        {
            "at the fill rate": "fill_memory_bytes",
            "at 25,000 xml transfers/s": "loaded_memory_bytes",
            "after a restart": "restarted_memory_bytes",
        },
        1e6,
    ),
    ("Local disk, GB", {"data directory": "disk_bytes", "of it snapshots": "snapshot_bytes"}, 1e9),
    ("Restart until healthy, s", {"after kill -9": "restart_seconds"}, 1),
    (
        "Peak transfers/s, thousands",
        {
            "xml": "xml_transfers_per_second",
            "xml, empty cluster": "empty_xml_transfers_per_second",
            "no payload": "small_transfers_per_second",
            "no payload, empty cluster": "empty_small_transfers_per_second",
        },
        1e3,
    ),
)


def create_archive_settings(directory: Path) -> list[str]:
    roots = [directory.absolute() / name for name in ("first", "second")]
    for root in roots:
        root.mkdir(parents=True)
    return format_archive_settings([{"directory": str(root)} for root in roots])


def measure_memory_bytes(cluster: LocalCluster, run_load: Callable[[], object]) -> list[float]:
    """Returns each replica's median resident size over the end of `run_load`."""
    samples: list[list[int]] = []
    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_load)
        while not samples or not load.done():
            samples.append([cluster.read_memory_bytes(replica, "VmRSS") for replica in REPLICAS])
            time.sleep(MEMORY_SAMPLE_INTERVAL_SECONDS)
        load.result()
    return [median(sizes) for sizes in zip(*samples[-MEMORY_SAMPLE_COUNT:])]


def measure_peak(cluster: LocalCluster, arguments: argparse.Namespace, workload: str) -> dict[str, float]:
    """Offers more than the cluster can take, so that the receipt rate is its capacity."""
    rate, options = PEAK_WORKLOADS[workload]
    start_cpu_seconds = cluster.read_cpu_seconds()
    report = cluster.run_overload(rate, arguments.peak_transfers / rate, *options)
    cpu_seconds = cluster.read_cpu_seconds() - start_cpu_seconds
    return {
        f"{workload}_transfers_per_second": report["transfers_per_second"],
        f"{workload}_cpu_us_per_transfer": 1e6 * cpu_seconds / report["receipted_count"],
    }


def compare_peak_with_empty_cluster(
    cluster: LocalCluster, arguments: argparse.Namespace
) -> dict[str, list[float]]:
    samples: dict[str, list[float]] = {}
    for workload in list(PEAK_WORKLOADS) * arguments.repeats:
        archive_directory = arguments.archive_directory / "empty"
        settings = create_archive_settings(archive_directory)
        with start_cluster(arguments, cluster.directory / "empty", *settings) as empty_cluster:
            for key, value in measure_peak(empty_cluster, arguments, workload).items():
                samples.setdefault(f"empty_{key}", []).append(value)
        shutil.rmtree(archive_directory)
        for key, value in measure_peak(cluster, arguments, workload).items():
            samples.setdefault(key, []).append(value)
        cluster.wait_until_archived()
    return samples


def measure_fill(cluster: LocalCluster, arguments: argparse.Namespace, size: int) -> dict[str, Any]:
    fill_memory_bytes = measure_memory_bytes(
        cluster, lambda: cluster.fill_ledger(size, arguments.fill_rate, *SMALL_TRANSFER_OPTIONS)
    )
    return {
        "transfer_count": cluster.transfer_count,
        "fill_memory_bytes": fill_memory_bytes,
        "loaded_memory_bytes": measure_memory_bytes(
            cluster, lambda: cluster.run_load(arguments.rate, arguments.load_seconds, "--accounts", 1000)
        ),
    }


def measure_replicas(cluster: LocalCluster) -> dict[str, list[float]]:
    data_directory = cluster.directory / "data"
    cluster.wait_until_archived()
    return {
        "peak_memory_bytes": [cluster.read_memory_bytes(replica, "VmHWM") for replica in REPLICAS],
        "disk_bytes": [measure_disk_bytes(data_directory / replica) for replica in REPLICAS],
        "snapshot_bytes": [
            measure_disk_bytes(data_directory / replica / "snapshots") for replica in REPLICAS
        ],
        "restart_seconds": [cluster.measure_restart_seconds(replica) for replica in REPLICAS],
        "restarted_memory_bytes": [cluster.read_memory_bytes(replica, "VmRSS") for replica in REPLICAS],
    }


def retry_first_transfer(cluster: LocalCluster, original: Any) -> None:
    retry = cluster.run_command(*FIRST_TRANSFER, "--reference", "first")
    balance = cluster.run_command("balance", "--account", "bank02", "--currency", "JPY")["balance_minor"]
    if retry["transaction_id"] != original["transaction_id"] or balance != 1:
        raise RuntimeError(f"the retry got {retry}, expected {original}; balance_minor is {balance}")


def plot_results(results: list[dict[str, Any]], path: Path) -> None:
    from matplotlib.figure import Figure

    figure = Figure(figsize=(9, 6), layout="constrained")
    millions = [result["transfer_count"] / 1e6 for result in results]
    for axes, (title, series, divisor) in zip(figure.subplots(2, 2).flat, PANELS):
        for label, key in series.items():
            samples = [[value / divisor for value in result[key]] for result in results]
            axes.plot(millions, [median(values) for values in samples], marker="o", label=label)
            axes.fill_between(millions, list(map(min, samples)), list(map(max, samples)), alpha=0.2)
        axes.set(title=title, xscale="log", xlabel="Transfers in the ledger, millions", ylim=(0, None))
        axes.legend()
    figure.savefig(path, metadata={"Date": None})


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument(
        "--archive-directory", type=Path, required=True, help="new directory for two archives"
    )
    parser.add_argument(
        "--sizes", type=int, nargs="+", default=[10**6, 10**7, 10**8], help="transfer counts"
    )
    parser.add_argument("--rate", type=int, default=25_000, help="xml transfers per second after a fill")
    parser.add_argument("--load-seconds", type=float, default=32, help="length of that load")
    parser.add_argument("--peak-transfers", type=int, default=2_000_000, help="transfers of a throughput run")
    parser.add_argument("--plot", type=Path, help="SVG file to write; needs Matplotlib")
    parser.add_argument("--keep", action="store_true", help="keep the stopped cluster and its archives")
    arguments = parser.parse_args()

    arguments.archive_directory.mkdir(parents=True)
    settings = create_archive_settings(arguments.archive_directory)
    results = []
    with start_cluster(arguments, arguments.directory, *settings, keep_files=arguments.keep) as cluster:
        original = cluster.run_command(*FIRST_TRANSFER, "--reference", "first")
        for size in arguments.sizes:
            result = {**measure_fill(cluster, arguments, size), **measure_replicas(cluster)}
            retry_first_transfer(cluster, original)
            results.append({**result, **compare_peak_with_empty_cluster(cluster, arguments)})
            print(json.dumps(results[-1]), flush=True)
    if not arguments.keep:
        shutil.rmtree(arguments.archive_directory)
    if arguments.plot:
        plot_results(results, arguments.plot)


if __name__ == "__main__":
    main()
