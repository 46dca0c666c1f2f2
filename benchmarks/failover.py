#!/usr/bin/python3
"""Measures the longest wait of any transfer or read while the leader fails or hands over under load."""

import os
import signal
import time

from harness.cluster import Cluster, Load, start_cluster
from harness.common import Report, create_parser, print_run, print_summary, summarize_runs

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


def measure_fault(fault: str, load: Load) -> Report:
    with start_cluster() as cluster:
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
    return report | {"new_term_count": new_term_count}


def main() -> None:
    parser = create_parser(__doc__, 8)
    parser.add_argument("--rate", type=int, default=25_000, help="transfers per second")
    parser.add_argument("--faults", choices=FAULTS, nargs="+", default=FAULTS, help="the cases to run")
    options = parser.parse_args()
    results = {}
    for fault in options.faults:
        runs = []
        for _ in range(options.runs):
            runs.append(measure_fault(fault, Load(options.rate, options.duration)))
            print_run(fault, runs[-1])
        results[fault] = summarize_runs(runs, [], ["max_ms", "read_max_ms", "missed_count", "new_term_count"])
    print_summary(options, {"rate": options.rate, "median_and_worst": results})


if __name__ == "__main__":
    main()
