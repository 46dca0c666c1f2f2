#!/usr/bin/python3
"""Kills a leader that has at least 50,000 uncommitted entries, while clients retry. Measures the time from
the next election to the first certificate, in the traces."""

import json
import os
import signal
import subprocess
import time
from datetime import datetime

from harness.cluster import LEMARK, Cluster, Load, start_cluster
from harness.common import Report, create_parser, print_run, print_summary, summarize_runs

MIN_TAIL_LENGTH = 50_000
# Each case has its settings, and the number of followers that are paused while the tail grows.
CASES = {
    "unsigned": (("checkpoint_interval_ms=1500",), 0),
    "signed-on-minority": (("election_timeout_ms=1500",), 4),
}


def get_tail_length(replica: Report) -> int:
    return int(replica["last_index"] - replica["commit_index"])


def kill_leader_with_tail(cluster: Cluster, paused_count: int) -> Report:
    """Returns the leader's last status."""
    leader = cluster.get_leader()
    paused_pids = [replica["pid"] for replica in cluster.get_replicas() if replica["role"] == "follower"]
    del paused_pids[paused_count:]
    for pid in paused_pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        deadline = time.monotonic() + 5
        while get_tail_length(status := cluster.get_leader()) < MIN_TAIL_LENGTH:
            if time.monotonic() > deadline:
                raise RuntimeError(f"the tail has only {get_tail_length(status)} entries; raise --rate")
        os.kill(leader["pid"], signal.SIGKILL)
    finally:
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)
    return status


def measure_first_certificate_ms(cluster: Cluster, old_term: int) -> float:
    command = [str(LEMARK), "trace", "dump", str(cluster.directory / "traces"), "--json"]
    output = subprocess.check_output([*command, "--step", "become_leader,advance_commit"], text=True)
    times: dict[str, datetime] = {}
    for event in map(json.loads, output.splitlines()):
        if event["arguments"]["term"] > old_term:
            times.setdefault(event["step"], datetime.fromisoformat(event["time"]))
    return (times["advance_commit"] - times["become_leader"]).total_seconds() * 1000


def measure_case(case: str, load: Load) -> Report:
    settings, paused_count = CASES[case]
    with start_cluster(settings=("max_uncommitted_entry_count=55000", *settings)) as cluster:
        run = cluster.start_bench(load)
        run.wait_for_load()
        leader = kill_leader_with_tail(cluster, paused_count)
        return run.wait_for_report() | {
            "tail_length": get_tail_length(leader),
            "first_certificate_ms": measure_first_certificate_ms(cluster, leader["term"]),
        }


def main() -> None:
    parser = create_parser(__doc__, 4)
    parser.add_argument("--rate", type=int, default=100_000, help="transfers per second")
    options = parser.parse_args()
    load = Load(options.rate, options.duration, arguments=("--accounts", "200", "--read-fraction", "0"))
    results = {}
    for case in CASES:
        runs = []
        for _ in range(options.runs):
            runs.append(measure_case(case, load))
            print_run(case, runs[-1])
        results[case] = summarize_runs(runs, ["tail_length"], ["first_certificate_ms", "missed_count"])
    print_summary(options, {"median_and_worst": results})


if __name__ == "__main__":
    main()
