#!/usr/bin/python3
"""Runs Lemark, etcd (7 members each, syncs on, 1 KB values) and fio on this host, and plots latency
against throughput. The systems alternate, so that a change in the host's speed affects both."""

import argparse
from collections import defaultdict
from functools import partial
from pathlib import Path

from matplotlib.figure import Figure

from harness.cluster import Load, start_cluster
from harness.common import Report, create_parser, print_run, print_summary, summarize_runs
from harness.disk import measure_disk
from harness.etcd import measure_etcd

DEFAULT_RATES = {"xml": [25_000, 100_000, 250_000, 350_000, 500_000],
                 "random": [25_000, 50_000, 100_000, 150_000]}
P99_LIMIT_MS = 50
ETCD_MAX_TRANSACTION_PUTS = 128

# Maps a system's name to its points, each with the [median, worst] of its runs.
Curves = dict[str, list[Report]]


def measure_lemark_point(rate: int, duration: float, payload: str) -> Report:
    with start_cluster() as cluster:
        report = cluster.measure_load(Load(rate, duration, payload))
    return report | {"rate": report["transfers_per_second"]}


def measure_etcd_point(puts_per_request: int, concurrency: int, duration: float, payload: str) -> Report:
    report = measure_etcd(puts_per_request, concurrency, duration, payload)
    return report | {"rate": report["puts_per_second"]}


def measure_curves(options: argparse.Namespace) -> tuple[Curves, Report]:
    points = [("lemark", partial(measure_lemark_point, rate))
              for rate in options.rates or DEFAULT_RATES[options.payload]]
    points += [("etcd_single", partial(measure_etcd_point, 1, count)) for count in options.single_concurrency]
    points += [("etcd_batched", partial(measure_etcd_point, ETCD_MAX_TRANSACTION_PUTS, count))
               for count in options.batched_concurrency]
    runs: list[list[Report]] = [[] for _ in points]
    disk_runs = []
    for _ in range(options.runs):
        disk_runs.append(measure_disk(min(options.duration, 5)))
        print_run("fio", disk_runs[-1])
        for (name, measure_point), point_runs in zip(points, runs):
            point_runs.append(measure_point(options.duration, options.payload))
            print_run(f"{name} {measure_point.args}", point_runs[-1])
    curves: Curves = defaultdict(list)
    for (name, _), point_runs in zip(points, runs):
        maximized = ["rate", "disk_mb_per_second"] if name == "lemark" else ["rate"]
        curves[name].append(summarize_runs(point_runs, maximized, ["p99_ms"]))
    return curves, summarize_runs(disk_runs, ["mb_per_second", "syncs_per_second"], [])


def plot_curves(curves: Curves, payload: str, path: Path) -> None:
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.add_subplot(xscale="log", yscale="log", title=f"7 replicas, one host, 1 KB {payload}",
                              xlabel="receipted transfers or puts per second", ylabel="p99 latency (ms)")
    for name, points in curves.items():
        axes.plot([point["rate"][0] for point in points], [point["p99_ms"][0] for point in points],
                  marker="o", label=name.replace("_", ", "))
    axes.axhline(P99_LIMIT_MS, color="gray", linestyle=":")
    axes.grid(which="both", alpha=0.25)
    axes.legend()
    figure.savefig(path)


def compare_curves(curves: Curves, disk: Report) -> Report:
    """Lemark's best point must meet the p99 limit, and etcd's may have any latency."""
    etcd_rate = max(point["rate"][0] for point in curves["etcd_single"] + curves["etcd_batched"])
    eligible_points = [point for point in curves["lemark"] if point["p99_ms"][0] <= P99_LIMIT_MS]
    if not eligible_points:
        return {"etcd_best_rate": etcd_rate, "lemark_best_rate": None}
    best = max(eligible_points, key=lambda point: float(point["rate"][0]))
    return {"etcd_best_rate": etcd_rate, "lemark_best_rate": best["rate"][0],
            "ratio_to_etcd": round(best["rate"][0] / etcd_rate, 2),
            "share_of_disk": round(best["disk_mb_per_second"][0] / disk["mb_per_second"][0], 2)}


def main() -> None:
    parser = create_parser(__doc__, 10)
    parser.add_argument("--payload", choices=DEFAULT_RATES, default="xml", help="the values of both systems")
    parser.add_argument("--rates", type=int, nargs="+", help=f"Lemark's offered rates, or {DEFAULT_RATES}")
    parser.add_argument("--single-concurrency", type=int, nargs="+", default=[32, 256, 2048],
                        help="etcd's outstanding puts")
    parser.add_argument("--batched-concurrency", type=int, nargs="+", default=[2, 8, 32, 128],
                        help=f"etcd's outstanding transactions of {ETCD_MAX_TRANSACTION_PUTS} puts")
    parser.add_argument("--plot", type=Path, default=Path("build/latency-throughput.svg"), help="image file")
    options = parser.parse_args()
    options.plot.parent.mkdir(parents=True, exist_ok=True)
    curves, disk = measure_curves(options)
    plot_curves(curves, options.payload, options.plot)
    print_summary(options, {"payload": options.payload, "median_and_worst": curves | {"fio": disk}}
                  | compare_curves(curves, disk))


if __name__ == "__main__":
    main()
