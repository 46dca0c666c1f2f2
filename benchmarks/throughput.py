#!/usr/bin/python3
"""Finds the highest of the given rates that 7 replicas on this host sustain within a p99 limit."""

import statistics

from harness.cluster import Load, start_cluster
from harness.common import Report, create_parser, print_run, print_summary, summarize_runs

# Each case has its payload, most transfers per signature, p99 limit in ms, and default rates.
CASES = {
    "xml": ("xml", 1024, 50, [25_000, 250_000]),
    "random": ("random", 1024, 50, [50_000, 100_000]),
    "single-signature": ("xml", 1, 25, [25_000]),
}


def compute_thread_costs(report: Report) -> Report:
    """Microseconds of CPU per completed transfer on the thread `replica`: leader and median follower."""
    costs = {name: 1e6 * cores / max(report["transfers_per_second"], 1)
             for name, cores in report["replica_thread_cores"].items()}
    leader_cost = costs.pop(report["leader"])
    return {"leader_thread_us": leader_cost, "follower_thread_us": statistics.median(costs.values())}


def measure_rate(load: Load, run_count: int) -> Report:
    runs = []
    for _ in range(run_count):
        with start_cluster() as cluster:
            report = cluster.measure_load(load)
        runs.append(report | compute_thread_costs(report))
        print_run(f"rate {load.rate}", runs[-1])
    return summarize_runs(
        runs, ["transfers_per_second", "transfers_per_signature", "disk_mb_per_second"],
        ["p50_ms", "p99_ms", "max_ms", "missed_count", "validator_lag_p99_ms", "replica_memory_mb",
         "leader_thread_us", "follower_thread_us"])


def main() -> None:
    parser = create_parser(__doc__, 60)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--rates", type=int, nargs="+", help="transfers per second, instead of the case's")
    options = parser.parse_args()
    payload, batch_size, p99_limit_ms, default_rates = CASES[options.case]
    arguments = ("--transfers-per-signature", str(batch_size))
    results = {rate: measure_rate(Load(rate, options.duration, payload, arguments=arguments), options.runs)
               for rate in options.rates or default_rates}
    sustained_rates = [rate for rate, result in results.items()
                       if result["p99_ms"][0] <= p99_limit_ms and result["missed_count"][1] == 0]
    print_summary(options, {"case": options.case, "median_and_worst": results, "p99_limit_ms": p99_limit_ms,
                            "highest_sustained_rate": max(sustained_rates, default=None)})


if __name__ == "__main__":
    main()
