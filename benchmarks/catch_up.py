#!/usr/bin/python3
"""Times the catch-up of a replica that is far behind, under load. Prints one JSON line per repetition."""

import argparse
import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.history_cluster import (
    LocalCluster,
    create_parser,
    measure_disk_bytes,
    measure_wait_seconds,
    start_cluster,
)

LAGGING_REPLICA = "r2"
LOAD_OPTIONS = ("--accounts", 1000)


def rejoin_cluster(cluster: LocalCluster) -> dict[str, float]:
    history_directory = cluster.directory / "data" / LAGGING_REPLICA / "history"
    stale_bytes = measure_disk_bytes(history_directory)
    previous_commit_index = cluster.get_commit_index()

    def has_caught_up() -> bool:
        """True once the replica votes and has committed what any replica had at the previous poll."""
        nonlocal previous_commit_index
        replicas = cluster.get_replicas()
        replica = replicas[LAGGING_REPLICA]
        has_committed = replica["role"] == "follower" and replica["commit_index"] >= previous_commit_index
        previous_commit_index = max(other.get("commit_index") or 0 for other in replicas.values())
        return bool(has_committed)

    start = time.monotonic()
    cluster.run_command("cluster", "start", "--replica", LAGGING_REPLICA)
    measure_wait_seconds(has_caught_up)
    voting_seconds = time.monotonic() - start
    voting_bytes = measure_disk_bytes(history_directory)
    backfill_seconds = measure_wait_seconds(lambda: cluster.is_healthy(LAGGING_REPLICA))
    healthy_bytes = measure_disk_bytes(history_directory)
    return {
        "voting_seconds": voting_seconds,
        "healthy_seconds": time.monotonic() - start,
        "history_megabytes": (healthy_bytes - stale_bytes) / 1e6,
        "backfill_megabytes_per_second": (healthy_bytes - voting_bytes) / 1e6 / backfill_seconds,
    }


def measure_catch_up(cluster: LocalCluster, arguments: argparse.Namespace) -> dict[str, Any]:
    is_healthy = threading.Event()

    def run_load() -> float:
        return float(cluster.run_load(arguments.rate, arguments.load_seconds, *LOAD_OPTIONS)["p99_ms"])

    def run_load_until_healthy() -> list[float]:
        latencies = [run_load()]
        while not is_healthy.is_set():
            latencies.append(run_load())
        return latencies

    baseline_p99_ms = run_load()
    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_load_until_healthy)
        try:
            start_index = cluster.get_commit_index() + arguments.rate // 2
            measure_wait_seconds(lambda: load.done() or cluster.get_commit_index() > start_index)
            result = rejoin_cluster(cluster)
        finally:
            is_healthy.set()
    return {
        **result,
        "baseline_p99_ms": baseline_p99_ms,
        "catch_up_p99_ms_by_run": load.result(),
        "restart_seconds": cluster.measure_restart_seconds(LAGGING_REPLICA),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--transfers", type=int, default=20_000_000, help="xml transfers to fall behind by")
    parser.add_argument("--accounts", type=int, default=1_000_000, help="accounts to open meanwhile")
    parser.add_argument("--rate", type=int, default=25_000, help="transfers per second during the catch-up")
    parser.add_argument("--load-seconds", type=float, default=16, help="length of each run of that load")
    arguments = parser.parse_args()

    with start_cluster(arguments, arguments.directory) as cluster:
        data_directory = cluster.directory / "data" / LAGGING_REPLICA
        stale_directory = cluster.directory / "stale-data"
        cluster.run_load(1000, 0.1, *LOAD_OPTIONS)
        cluster.kill_replica(LAGGING_REPLICA)
        shutil.copytree(data_directory, stale_directory)
        cluster.run_load(arguments.rate, 1, "--accounts", arguments.accounts)
        cluster.fill_ledger(arguments.transfers, arguments.fill_rate, *LOAD_OPTIONS)
        for _ in range(arguments.repeats):
            transfer_count = cluster.transfer_count
            print(
                json.dumps({"transfer_count": transfer_count, **measure_catch_up(cluster, arguments)}),
                flush=True,
            )
            cluster.kill_replica(LAGGING_REPLICA)
            shutil.rmtree(data_directory)
            shutil.copytree(stale_directory, data_directory)


if __name__ == "__main__":
    main()
