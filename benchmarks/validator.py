#!/usr/bin/python3
"""Measures the trace validator, and what checking and syncing the traces cost the replicas."""

import argparse
import os
import re
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import LEMARK, Cluster, Load, start_cluster
from harness.common import (
    Report,
    create_parser,
    fetch_metrics,
    print_run,
    print_summary,
    run_json_command,
    summarize_runs,
)
from harness.usage import read_peak_memory_mb, read_proc_field

PAUSE_INTERVAL_SECONDS = 60
PAUSE_SECONDS = 0.8
OFFLINE_RUN_COUNT = 3
FAULT_SECONDS = 3
FAULT_NAMES = ("pause_leader", "kill_leader", "pause_site", "kill_site")
# Each pair of settings is run alternately.
COMPARISONS = {
    "check-cost": {"checked": (), "unchecked": ("check_steps=false",)},
    "sync-cost": {"rebuild": (), "sync": ("sync_trace_before_send=true",)},
}
# A CPU sample belongs to the first part whose pattern matches its thread name or a function on its stack.
CHECK_PARTS = {
    "streaming": r"\Atrace-",
    "recording": r"TraceWriter::",
    "step_checks": r"TraceRecorder::|CheckedTraceSink::|ReplicaChecker::|lemark::model::",
    "answer_checks": r"AnswerInspector::|summarize_receipts|passes_signature_check|AnswerGate::record_"
    r"|sample_executed_state|report_committed_state",
}


def pause_leader(cluster: Cluster) -> None:
    """The others elect a new leader, and the old one rolls back what it had not sent."""
    pid = cluster.get_leader()["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(PAUSE_SECONDS)
    finally:
        os.kill(pid, signal.SIGCONT)


def count_steps(cluster: Cluster, step_names: list[str]) -> Report:
    command = [
        str(LEMARK),
        "trace",
        "dump",
        str(cluster.directory / "traces"),
        "--step",
        ",".join(step_names),
    ]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    return {f"{name}_count": output.count(f" {name}(") for name in step_names}


def measure_offline_speed(cluster: Cluster) -> Report:
    """Validates the stopped cluster's traces on one core."""
    command = ("taskset", "-c", 0, LEMARK, "trace", "validate", cluster.directory / "traces", "--json")
    reports = [run_json_command(*command) for _ in range(OFFLINE_RUN_COUNT)]
    speeds = sorted(report["events_per_second"] for report in reports)
    return {
        "event_count": reports[0]["event_count"],
        "offline_events_per_second": speeds[len(speeds) // 2],
        "offline_speeds": speeds,
    }


def get_validator_pid(cluster: Cluster) -> int:
    status = run_json_command(LEMARK, "cluster", "status", "--directory", cluster.directory, "--json")
    return int(status["validator"]["pid"])


def measure_speed(options: argparse.Namespace) -> Report:
    """Each signed batch gets its own frame, which multiplies the events per transfer. So do reads."""
    arguments = (
        "--transfers-per-signature",
        str(options.transfers_per_signature),
        "--accounts",
        "1000",
        "--read-kind",
        "balance",
        "--read-fraction",
        str(options.read_fraction),
    )
    with start_cluster(settings=("frame_target_bytes=1", f"trace_retention_bytes={1 << 40}")) as cluster:
        validator_pid = get_validator_pid(cluster)
        run = cluster.start_bench(Load(options.rate, options.duration, "random", 8, arguments))
        run.wait_for_load()
        memory_samples = []
        for _ in range(int(options.duration / PAUSE_INTERVAL_SECONDS) - 1):
            time.sleep(PAUSE_INTERVAL_SECONDS - PAUSE_SECONDS)
            memory_samples.append(read_proc_field(validator_pid, "status", "VmRSS") // 1024)
            pause_leader(cluster)
        report = run.wait_for_report()
        peak_memory_mb = read_peak_memory_mb(validator_pid)
        cluster.run_command("cluster", "down")
        print_run("live", report | {"validator_memory_mb": memory_samples})
        return (
            report
            | measure_offline_speed(cluster)
            | count_steps(cluster, ["become_leader", "truncate_log"])
            | {"validator_memory_mb": memory_samples, "validator_peak_memory_mb": peak_memory_mb}
        )


def sample_max_lag_ms(metrics_address: str, seconds: float) -> tuple[int, int]:
    """Returns the highest reported lag, and the longest time in which the validator saw no commit."""
    progress_time = time.monotonic()
    end_time, max_lag_seconds, max_gap_seconds, certified_index = progress_time + seconds, 0.0, 0.0, 0.0
    while time.monotonic() < end_time:
        metrics = fetch_metrics(metrics_address)
        max_lag_seconds = max(max_lag_seconds, metrics["lemark_validator_lag_seconds"])
        max_gap_seconds = max(max_gap_seconds, time.monotonic() - progress_time)
        if metrics["lemark_validator_certified_index"] > certified_index:
            certified_index, progress_time = metrics["lemark_validator_certified_index"], time.monotonic()
        time.sleep(0.01)
    return round(1000 * max_lag_seconds), round(1000 * max_gap_seconds)


def measure_fault_lag(options: argparse.Namespace) -> Report:
    """Returns the validator's highest lag during each fault, and in the same time after its repair."""
    report: Report = {}
    with start_cluster() as cluster:
        status = run_json_command(LEMARK, "cluster", "status", "--directory", cluster.directory, "--json")
        metrics_address = status["validator"]["monitoring_address"]

        def record_lag(name: str) -> None:
            lag_ms, gap_ms = sample_max_lag_ms(metrics_address, FAULT_SECONDS)
            report.update({f"{name}_lag_ms": lag_ms, f"{name}_gap_ms": gap_ms})

        run = cluster.start_bench(Load(options.rate, (2 * FAULT_SECONDS + 1) * len(FAULT_NAMES)))
        run.wait_for_load()
        for fault_name in FAULT_NAMES:
            action, target = fault_name.split("_")
            key = "id" if target == "leader" else "site"
            leader = cluster.get_leader()
            replicas = [replica for replica in cluster.get_replicas() if replica[key] == leader[key]]
            for replica in replicas:
                os.kill(replica["pid"], signal.SIGSTOP if action == "pause" else signal.SIGKILL)
            record_lag(fault_name)
            with ThreadPoolExecutor(len(replicas)) as executor:
                for replica in replicas:
                    if action == "pause":
                        os.kill(replica["pid"], signal.SIGCONT)
                    else:
                        executor.submit(cluster.run_command, "cluster", "start", "--replica", replica["id"])
                record_lag(f"after_{fault_name}")
        run.wait_for_report()
    return report


def compare_settings(options: argparse.Namespace) -> Report:
    runs: dict[str, list[Report]] = {}
    for _ in range(options.runs):
        for name, settings in COMPARISONS[options.case].items():
            with start_cluster(settings=settings) as cluster:
                report = cluster.measure_load(Load(options.rate, options.duration))
            report["replica_cores"] = sum(
                cores for owner, cores in report["cores"].items() if owner != "bench"
            )
            print_run(name, report)
            runs.setdefault(name, []).append(report)
    return {
        name: summarize_runs(reports, ["transfers_per_second"], ["p50_ms", "p99_ms", "replica_cores"])
        for name, reports in runs.items()
    }


def profile_checks(options: argparse.Namespace) -> Report:
    """Returns each part's percentage of the replicas' CPU time, kernel included."""
    with start_cluster() as cluster:
        profile_path = cluster.directory / "perf.data"
        pids = ",".join(str(replica["pid"]) for replica in cluster.get_replicas())
        run = cluster.start_bench(Load(options.rate, options.duration))
        run.wait_for_load()
        subprocess.run(["perf", "record", "--quiet", "--event=cpu-clock", "--freq=499", "--call-graph=dwarf",
                        f"--pid={pids}", f"--output={profile_path}", "sleep", str(options.duration - 2)],
                       check=True)
        report = run.wait_for_report()
        command = ["perf", "script", "--no-inline", "--fields=comm,ip,sym", f"--input={profile_path}"]
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    samples = output.strip().split("\n\n")
    counts = Counter(
        next((part for part, pattern in CHECK_PARTS.items() if re.search(pattern, sample)), "other")
        for sample in samples)
    counts["total"] = len(samples) - counts["other"]
    return report | {"sample_count": len(samples)} | {
        f"{part}_percent": round(100 * counts[part] / len(samples), 2) for part in (*CHECK_PARTS, "total")}


def main() -> None:
    parser = create_parser(__doc__, 10)
    parser.add_argument("case", choices=["speed", "faults", "check-profile", *COMPARISONS])
    parser.add_argument("--rate", type=int, default=25_000, help="transfers per second")
    parser.add_argument("--transfers-per-signature", type=int, default=8, help="and per frame, for speed")
    parser.add_argument("--read-fraction", type=float, default=0.86, help="share of reads, for speed")
    options = parser.parse_args()
    if options.case in COMPARISONS:
        return print_summary(options, {"rate": options.rate, "median_and_worst": compare_settings(options)})
    maximized = ["transfers_per_second", "validator_events_per_second"]
    minimized = ["validator_lag_p99_ms"]
    if options.case == "speed":
        measure_run = measure_speed
        maximized.append("offline_events_per_second")
        minimized.append("validator_peak_memory_mb")
    elif options.case == "faults":
        measure_run, maximized = measure_fault_lag, []
        minimized = [f"{prefix}{name}_{kind}_ms" for name in FAULT_NAMES for prefix in ("", "after_")
                     for kind in ("lag", "gap")]
    else:
        measure_run = profile_checks
        minimized += [f"{part}_percent" for part in (*CHECK_PARTS, "total")]
    runs = []
    for _ in range(options.runs):
        runs.append(measure_run(options))
        print_run(options.case, runs[-1])
    summary = summarize_runs(runs, maximized, minimized)
    print_summary(options, {"rate": options.rate, "median_and_worst": summary})


if __name__ == "__main__":
    main()
