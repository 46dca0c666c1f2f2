#!/usr/bin/python3
"""Measures the cases around the main one: reads, connections, accounts, payloads, bursts, replica counts."""

from dataclasses import replace

from harness.cluster import Load, start_cluster
from harness.common import create_parser, print_run, print_summary, summarize_runs

USUAL_LOAD = Load(25_000, duration=0)


def create_read_load(read_kind: str) -> Load:
    """19,000 reads and 1,000 transfers per second."""
    return Load(1000, duration=0, arguments=("--read-fraction", "0.95", "--read-kind", read_kind))


# Each case has a replica count and a load. Every load starts on an idle cluster, without a ramp.
CASES = {
    "usual": (7, USUAL_LOAD),
    "idle": (7, replace(USUAL_LOAD, rate=50)),
    "burst": (7, replace(USUAL_LOAD, rate=10 * USUAL_LOAD.rate)),
    "balance-reads": (7, create_read_load("balance")),
    "status-reads": (7, create_read_load("status")),
    "receipt-reads": (7, create_read_load("receipt")),
    "2000-connections": (7, replace(USUAL_LOAD, arguments=("--connections", "2000"))),
    "1000000-accounts": (7, replace(USUAL_LOAD, arguments=("--accounts", "1000000"))),
    "100-byte-payloads": (7, replace(USUAL_LOAD, payload="random", payload_bytes=100)),
    "8-kib-payloads": (7, replace(USUAL_LOAD, rate=5000, payload_bytes=8 * 1024)),
    "60-kib-payloads": (7, replace(USUAL_LOAD, rate=1000, payload_bytes=60 * 1024)),
    "3-replicas": (3, USUAL_LOAD),
    "5-replicas": (5, USUAL_LOAD),
}


def main() -> None:
    parser = create_parser(__doc__, 10)
    parser.add_argument("--cases", choices=CASES, nargs="+", default=list(CASES), help="the cases to run")
    options = parser.parse_args()
    results = {}
    for name in options.cases:
        replica_count, load = CASES[name]
        runs = []
        for _ in range(options.runs):
            with start_cluster(replica_count) as cluster:
                runs.append(cluster.measure_load(replace(load, duration=options.duration)))
            print_run(name, runs[-1])
        results[name] = summarize_runs(runs, [], ["p99_ms", "max_ms", "read_p99_ms", "missed_count"])
    print_summary(options, {"median_and_worst": results})


if __name__ == "__main__":
    main()
