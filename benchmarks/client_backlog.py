#!/usr/bin/python3
"""How fast the C++ library drains a backlog, beside its peak rate. Other options go to `member_load`."""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster, start_cluster
from harness.common import BIN_DIRECTORY, Report, create_parser, print_run, print_summary, summarize_runs

PEAK_SECONDS = 3


def pause_replicas(process_ids: list[int], seconds: float) -> None:
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(seconds)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def run_members(cluster: Cluster, options: argparse.Namespace, outage_seconds: float,
                **flags: object) -> list[list[Report]]:
    """Returns the lines of each process. The last one is its summary."""
    process_ids = [replica["pid"] for replica in cluster.get_replicas()]
    command = [options.program, f"--directory={cluster.directory}", *options.load_arguments,
               *(f"--{name}={value}" for name, value in flags.items())]
    processes = [subprocess.Popen([*command, f"--member=bank{index % options.members + 1:02}"],
                                  stdout=subprocess.PIPE, text=True) for index in range(options.processes)]
    outputs = [process.stdout for process in processes if process.stdout is not None]
    first_lines = [output.readline() for output in outputs]
    with ThreadPoolExecutor(len(outputs)) as executor:
        other_lines = [executor.submit(output.readlines) for output in outputs]
        if outage_seconds > 0:
            time.sleep(1)
            pause_replicas(process_ids, outage_seconds)
        reports = [[json.loads(line) for line in [first, *lines.result()]]
                   for first, lines in zip(first_lines, other_lines)]
    if any([process.wait() for process in processes]):
        raise RuntimeError(f"{options.program} failed")
    return reports


def measure_drain(samples: list[Report], start_seconds: float, max_backlog: float) -> Report:
    """Covers the time from `start_seconds` until at most `max_backlog` transfers are unanswered."""
    first = next(sample for sample in samples if sample["seconds"] >= start_seconds)
    last = next((sample for sample in samples if sample["seconds"] > first["seconds"]
                 and sample["transfers"] - sample["receipts"] <= max_backlog), samples[-1])
    return {name: last[name] - first[name] for name in first}


def summarize_drains(drains: list[Report]) -> tuple[float, float]:
    """Returns the receipts per second, and the library's microseconds of CPU time for each."""
    receipt_count = sum(drain["receipts"] for drain in drains)
    return (receipt_count / max(drain["seconds"] for drain in drains),
            1e6 * sum(drain["library_cpu"] for drain in drains) / max(receipt_count, 1))


def measure_backlog(options: argparse.Namespace) -> Report:
    with start_cluster(3, ("worker_thread_count=2",)) as cluster:
        reports = run_members(cluster, options, 0, rate=1e9, duration=PEAK_SECONDS, resubmit_ms=0,
                              max_unanswered=options.max_unanswered // options.processes)
        peak_rate, peak_cpu_us = summarize_drains([measure_drain(lines[:-1], 0.5, 0) for lines in reports])
        rate = options.load * peak_rate / options.processes
        is_outage = options.fault == "outage"
        burst_rate = 0 if is_outage else 3 * peak_rate / options.processes - rate
        reports = run_members(cluster, options, options.duration if is_outage else 0, rate=rate,
                              duration=options.duration + options.recovery, burst_rate=burst_rate,
                              burst_duration=options.duration,
                              max_duration=options.duration + 2 * options.recovery)
    if options.verbose:
        print(*reports[0][:-1:4], sep="\n", file=sys.stderr)
    start_seconds = options.duration + 1 if is_outage else 0
    drains = [measure_drain(lines[:-1], start_seconds, rate / 2) for lines in reports]
    drain_rate, drain_cpu_us = summarize_drains(drains)
    summaries = [lines[-2] | lines[-1] for lines in reports]
    if any(summary["misordered_count"] for summary in summaries):
        raise RuntimeError(f"transfers executed out of order: {summaries}")
    return {"peak_rate": peak_rate, "share_of_peak": drain_rate / peak_rate, "peak_cpu_us": peak_cpu_us,
            "drain_cpu_us": drain_cpu_us, "drain_seconds": max(drain["seconds"] for drain in drains),
            **{name: sum(summary[name] for summary in summaries)
               for name in ("transfers", "calls", "errors", "read_errors", "unanswered_count")},
            **{name: max(summary[name] for summary in summaries)
               for name in ("max_write_seconds", "max_read_seconds")}}


def main() -> None:
    parser = create_parser(__doc__, 10)
    parser.add_argument("fault", choices=("outage", "burst"),
                        help="paused replicas, or three times the peak rate")
    parser.add_argument("--load", type=float, default=0.35, help="the usual fraction of the peak rate")
    parser.add_argument("--recovery", type=float, default=12, help="seconds of load after the fault")
    parser.add_argument("--processes", type=int, default=1, help="each has one context")
    parser.add_argument("--members", type=int, default=1, help="the processes take them in turn")
    parser.add_argument("--max-unanswered", type=int, default=2000, help="in the run for the peak rate")
    parser.add_argument("--program", default=BIN_DIRECTORY / "member_load", help="the target member_load")
    parser.add_argument("--verbose", action="store_true", help="print the first process's progress")
    options, load_arguments = parser.parse_known_args()
    options.load_arguments = load_arguments
    runs = []
    for _ in range(options.runs):
        runs.append(measure_backlog(options))
        print_run(options.fault, runs[-1])
    print_summary(options, {"median_and_worst": summarize_runs(
        runs, ["peak_rate", "share_of_peak"],
        ["drain_cpu_us", "unanswered_count", "max_write_seconds", "max_read_seconds"])})


if __name__ == "__main__":
    main()
