"""The coordinator's record of all runs, and their medians."""

import json
import math
import statistics
from collections import defaultdict
from pathlib import Path

from harness.common import Report, print_run
from multisite.run import Point

P99_LIMIT_MS = 50
MAXIMIZED_KEYS = ("goodput", "fault_goodput", "drain_goodput", "final_goodput", "tail_length")
MINIMIZED_KEYS = (
    "p50_ms", "p99_ms", "max_ms", "read_p99_ms", "missed_count", "new_term_count", "initial_p99_ms",
    "fault_p99_ms", "recovery_seconds", "other_members_p99_ms", "first_receipt_ms", "caught_up_seconds",
    "voting_seconds", "first_certificate_ms", "bulk_file_max_ms", "echo_p99_ms", "max_stolen_cores",
    "drained_seconds", "small_member_p99_ms", "limited_generator_count", "feed_p50_ms", "feed_p99_ms",
    "feed_missing_count")


def summarize_reports(reports: list[Report]) -> Report:
    """Gives [median, worst] of each figure. None stands for an event that did not occur, and is the worst."""
    summary = {}
    for key in (*MAXIMIZED_KEYS, *MINIMIZED_KEYS):
        values = [math.inf if report[key] is None else report[key] for report in reports if key in report]
        if values:
            figures = statistics.median(values), min(values) if key in MAXIMIZED_KEYS else max(values)
            summary[key] = [round(figure, 2) if math.isfinite(figure) else None for figure in figures]
    return summary


class Results:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._reports: dict[Point, list[Report]] = defaultdict(list)
        self.errors: list[str] = []

    def add_report(self, point: Point, report: Report) -> None:
        """Appends the report to the file, and prints its scalars. A run with errors is in no summary."""
        method = {"case": point.case.label, "system": point.system, "load": point.load,
                  "traffic": point.case.traffic, "duration": point.case.duration}
        with self._path.open("a") as file:
            print(json.dumps(method | report), file=file)
        label = f"{point.case.label} {point.system} {point.load}"
        print_run(label, {key: value for key, value in report.items()
                          if key == "errors" or not isinstance(value, dict | list)})
        self.errors += [f"{label}: {error}" for error in report["errors"]]
        if not report["errors"]:
            self._reports[point].append(report)

    def is_beyond_capacity(self, point: Point) -> bool:
        """Whether the system has completed under 90% of a lower rate of the case, in every run."""
        return point.system != "etcd" and any(
            (other.case, other.system) == (point.case, point.system) and other.load < point.load
            and all(report["goodput"] < 0.9 * other.load for report in reports)
            for other, reports in self._reports.items())

    def build_summary(self) -> Report:
        cases: Report = {}
        for point, reports in self._reports.items():
            system = cases.setdefault(point.case.label, {}).setdefault(point.system, {})
            figures = system[str(point.load)] = summarize_reports(reports)
            if point.case.etcd_request_size and figures["p99_ms"][0] <= P99_LIMIT_MS:
                system["best_rate"] = max(system.get("best_rate", 0), figures["goodput"][0])
        return {"median_and_worst": cases, "errors": self.errors}
