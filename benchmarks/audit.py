#!/usr/bin/python3
"""Fills a ledger with `xml` transfers, and measures `lemark audit` of one replica's data directory."""

import subprocess

from harness.cluster import LEMARK, Load, start_cluster
from harness.common import create_parser, print_run, print_summary, run_json_command, summarize_runs


def main() -> None:
    parser = create_parser(__doc__, 50)
    parser.add_argument("--rate", type=int, default=200_000, help="transfers per second while filling")
    parser.add_argument("--replicas", type=int, default=7, help="signers of each certificate")
    options = parser.parse_args()
    runs = []
    with start_cluster(options.replicas) as cluster:
        load = cluster.measure_load(Load(options.rate, options.duration, arguments=("--read-fraction", "0")))
        cluster.run_command("cluster", "down")
        subprocess.run(["sync"], check=True)
        genesis_path = cluster.directory / "genesis.toml"
        for _ in range(options.runs):
            runs.append(run_json_command(LEMARK, "audit", "--json", "--genesis", genesis_path,
                                         cluster.directory / "data" / "r0"))
            print_run("audit", runs[-1])
    print_summary(options, {
        "transfer_count": runs[0]["directories"][0]["transfer_count"],
        "transfers_per_signature": load["transfers_per_signature"],
        "median_and_worst": summarize_runs(runs, ["transfers_per_second"], []),
    })


if __name__ == "__main__":
    main()
