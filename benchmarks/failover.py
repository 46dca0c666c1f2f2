#!/usr/bin/python3
"""Measures the longest wait of any transfer or read while the leader fails or hands over under load."""

import argparse
import os
import signal
import time
from collections import Counter

from harness.cluster import Cluster, Load, start_cluster
from harness.common import Report, create_parser, print_run, print_summary, summarize_runs
from harness.usage import measure_usage

IDLE_SECONDS = 1
# A paused process closes no connection, so to the others it is like a machine that is cut off.
FAULTS = ["leader-killed", "leader-paused", "site-killed", "site-paused", "handover"]


def inject_fault(cluster: Cluster, fault: str) -> list[int]:
    """Returns the processes that it paused."""
    leader = cluster.get_leader()
    if fault == "handover":
        cluster.run_command("replica", "transfer-leadership")
        return []
    scope, action = fault.split("-")
    pids = [replica["pid"] for replica in cluster.get_replicas()
            if replica["id"] == leader["id"] or (scope == "site" and replica["site"] == leader["site"])]
    for pid in pids:
        os.kill(pid, signal.SIGKILL if action == "killed" else signal.SIGSTOP)
    return pids if action == "paused" else []


def demote_replicas(cluster: Cluster, voter_count: int) -> None:
    """Makes learners of all replicas but `voter_count`, which are spread over the sites."""
    replicas = cluster.get_replicas()
    site_indexes: Counter[str] = Counter()
    for replica in replicas:
        replica["site_index"] = site_indexes[replica["site"]]
        site_indexes[replica["site"]] += 1
    learners = sorted(replicas, key=lambda replica: int(replica["site_index"]))[voter_count:]
    if learners:
        cluster.change_configuration(*(f"--demote-replica={replica['id']}" for replica in learners))


def measure_fault(fault: str, options: argparse.Namespace) -> Report:
    load = Load(options.rate, options.duration, arguments=("--accounts", str(options.accounts)))
    start_time = time.monotonic()
    with start_cluster(options.replicas) as cluster:
        start_seconds = time.monotonic() - start_time
        demote_replicas(cluster, options.voters or options.replicas)
        pids = {replica["id"]: replica["pid"] for replica in cluster.get_replicas()}
        idle_cores = sum(measure_usage(pids, IDLE_SECONDS)["cores"].values())
        initial_term = cluster.get_leader()["term"]
        run = cluster.start_bench(load)
        run.wait_for_load()
        time.sleep(max(load.duration / 3 - 1, 0))
        paused_pids = inject_fault(cluster, fault)
        try:
            report = run.wait_for_report()
            new_term_count = cluster.get_leader()["term"] - initial_term
        finally:
            for pid in paused_pids:
                os.kill(pid, signal.SIGCONT)
    if new_term_count == 0:
        raise RuntimeError(f"the leader did not change after the fault {fault}")
    return report | {"new_term_count": new_term_count, "start_seconds": start_seconds,
                     "idle_cores": idle_cores}


def main() -> None:
    parser = create_parser(__doc__, 8)
    parser.add_argument("--rate", type=int, default=25_000, help="transfers per second")
    parser.add_argument("--faults", choices=FAULTS, nargs="+", default=FAULTS, help="the cases to run")
    parser.add_argument("--accounts", type=int, default=10_000, help="accounts to open before the load")
    parser.add_argument("--replicas", type=int, default=7, help="voters and learners")
    parser.add_argument("--voters", type=int, help="makes learners of the other replicas")
    options = parser.parse_args()
    results = {}
    for fault in options.faults:
        runs = []
        for _ in range(options.runs):
            runs.append(measure_fault(fault, options))
            print_run(fault, runs[-1])
        results[fault] = summarize_runs(runs, [], ["p50_ms", "max_ms", "read_max_ms", "missed_count",
                                                   "new_term_count", "start_seconds", "idle_cores"])
    print_summary(options, {"rate": options.rate, "median_and_worst": results})


if __name__ == "__main__":
    main()
