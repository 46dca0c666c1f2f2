#!/usr/bin/python3
"""One member offers a multiple of the cluster's capacity, while the other 39 offer their usual load."""

import argparse

from harness.cluster import Load, start_cluster
from harness.common import Report, create_parser, print_run, print_summary, require_disk_space, summarize_runs

OTHER_MEMBERS = ",".join(f"bank{number:02}" for number in range(2, 41))
# Together, these connections send more than a replica admits from one member.
OVERLOADING_ARGUMENTS = ("--members", "bank01", "--connections", "8", "--read-fraction", "0")


def measure_overload(options: argparse.Namespace) -> Report:
    require_disk_space(7 * 2 * Load(options.capacity, options.duration).estimate_stored_bytes())
    with start_cluster() as cluster:
        initial_term = cluster.get_leader()["term"]
        # The overload starts earlier and ends later than the other members' load.
        overloading_run = cluster.start_bench(
            Load(options.factor * options.capacity, options.duration + 2, arguments=OVERLOADING_ARGUMENTS))
        overloading_run.wait_for_load()
        others = cluster.start_bench(Load(options.rate, options.duration, arguments=(
            "--members", OTHER_MEMBERS, "--accounts", "1000"))).wait_for_report()
        overloading = overloading_run.wait_for_report()
        new_term_count = cluster.get_leader()["term"] - initial_term
    goodput = (overloading["receipted_count"] + others["receipted_count"]) / overloading["duration_seconds"]
    return {"goodput": goodput, "share_of_capacity": goodput / options.capacity,
            "others_p99_ms": others["p99_ms"], "others_read_p99_ms": others["read_p99_ms"],
            "others_missed_count": others["missed_count"], "new_term_count": new_term_count,
            "generator_delay_max_ms": overloading["generator_delay_max_ms"]}


def main() -> None:
    parser = create_parser(__doc__, 10)
    parser.add_argument("--capacity", type=int, required=True, help="the peak goodput, from throughput.py")
    parser.add_argument("--factor", type=float, default=3, help="the offered multiple of the capacity")
    parser.add_argument("--rate", type=int, default=25_000, help="the other members' transfers per second")
    options = parser.parse_args()
    runs = []
    for _ in range(options.runs):
        runs.append(measure_overload(options))
        print_run("overload", runs[-1])
    print_summary(options, {"capacity": options.capacity, "median_and_worst": summarize_runs(
        runs, ["goodput", "share_of_capacity"],
        ["others_p99_ms", "others_read_p99_ms", "others_missed_count", "new_term_count"])})


if __name__ == "__main__":
    main()
