#!/usr/bin/python3
"""Plots p99 against the offered rate for the cases T1 to T3, from the runs.jsonl files of sites.py."""

import argparse
import json
from collections import defaultdict
from operator import itemgetter
from pathlib import Path
from statistics import median

from harness.common import Report
from matplotlib.axes import Axes
from matplotlib.figure import Figure

TITLES = {"T1": "bank", "T2": "batched", "T3": "batched, incompressible"}
GOAL_MS = 50


def plot_series(axes: Axes, runs: list[Report], key: str, label: str, line_style: str) -> None:
    """Draws the median of each rate, and a band from the best to the worst run."""
    samples: dict[float, list[float]] = defaultdict(list)
    for run in sorted(runs, key=itemgetter("load")):
        samples[run["load"] / 1000].append(run[key])
    rates = list(samples)
    line, = axes.plot(rates, [median(samples[rate]) for rate in rates], line_style, label=label)
    axes.fill_between(rates, [min(samples[rate]) for rate in rates], [max(samples[rate]) for rate in rates],
                      color=line.get_color(), alpha=0.15)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+", help="runs.jsonl files")
    parser.add_argument("--output", type=Path, required=True, help="the image to write")
    options = parser.parse_args()
    runs = [json.loads(line) for path in options.reports for line in path.read_text().splitlines()]
    runs = [run for run in runs if not run["errors"] and run["system"] != "etcd"]
    figure = Figure(figsize=(11, 3.6), layout="constrained")
    for axes, (case, title) in zip(figure.subplots(1, len(TITLES), sharey=True), TITLES.items()):
        case_runs = [run for run in runs if run["case"].split(",")[0] == case]
        plot_series(axes, case_runs, "echo_p99_ms", "TCP echo", "x:")
        for system in sorted({run["system"] for run in case_runs}):
            plot_series(axes, [run for run in case_runs if run["system"] == system], "p99_ms", system, "o-")
        axes.axhline(GOAL_MS, color="grey", linewidth=0.8)
        axes.set(title=title, yscale="log", xlabel="Offered transfers/s, thousands", xlim=(0, None))
        axes.legend()
    figure.supylabel("p99, ms")
    figure.savefig(options.output)


if __name__ == "__main__":
    main()
