"""Merges the hosts' parts of a run of Lemark into one report."""

import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import accumulate

from harness.common import Report
from multisite.cases import Case
from multisite.deployment import find_leader
from multisite.time_table import build_time_table

# A second is normal if its p99 is at most this multiple of the p99 before the fault.
NORMAL_P99_FACTOR = 2
MAX_NORMAL_P99_MS = 1000
FINAL_SECONDS = 5
BACKLOG_GOODPUT_FACTOR = 1.25
SUMMED_KEYS = ("offered_count", "receipted_count", "rejected_count", "missed_count", "missed_read_count",
               "resubmission_count", "connection_count", "open_connection_count", "account_count")


def merge_latencies(histograms: Iterable[Report]) -> Report:
    """Each histogram has `buckets`, which are pairs of an upper bound in microseconds and a count."""
    counts: Counter[int] = Counter()
    for histogram in histograms:
        counts.update(dict(histogram["buckets"]))
    bounds = sorted(counts) or [0]
    ranks = list(accumulate(counts[bound] for bound in bounds))
    return {"count": ranks[-1]} | {
        name: round(bounds[bisect_left(ranks, math.ceil(fraction * ranks[-1]))] / 1000, 1)
        for name, fraction in (("p50_ms", 0.5), ("p90_ms", 0.9), ("p99_ms", 0.99), ("max_ms", 1))}


class Timeline:
    """A transfer's latency counts in the second in which it was due, and its receipt when it arrived."""

    def __init__(self, generators: list[Report]) -> None:
        self._periods: dict[int, list[Report]] = defaultdict(list)
        for generator in generators:
            for period in generator["seconds"]:
                self._periods[period["second"]].append(period)

    def summarize_range(self, start: int, end: int) -> Report:
        periods = [period for second in range(start, end) for period in self._periods.get(second, [])]
        goodput = sum(period["receipt_count"] for period in periods) / max(end - start, 1)
        return {"goodput": round(goodput)} | merge_latencies(periods)

    def list_seconds(self) -> list[Report]:
        starts = sorted(self._periods)
        length = starts[1] if len(starts) > 1 else 1
        return [{"second": start} | self.summarize_range(start, start + length) for start in starts]


def summarize_site(generators: list[Report]) -> Report:
    reads = merge_latencies(generator["reads"] for generator in generators)
    transfers = merge_latencies(member for report in generators for member in report["members"].values())
    return transfers | {"read_p99_ms": reads["p99_ms"], "read_max_ms": reads["max_ms"]}


def summarize_feeds(generators_by_site: dict[str, list[Report]]) -> Report:
    """The latencies are those of the worst creditor's site, from payers at all sites."""
    sites = {site: merge_latencies(report["feeds"] for report in reports if "feeds" in report)
             for site, reports in generators_by_site.items()}
    if not (delivered_count := sum(site["count"] for site in sites.values())):
        return {}
    settled_count = sum(report["interbank_count"] for reports in generators_by_site.values()
                        for report in reports)
    return {"feed_missing_count": max(settled_count - delivered_count, 0), "feed_sites": sites} | {
        f"feed_{key}": max(site[key] for site in sites.values()) for key in ("p50_ms", "p99_ms", "max_ms")}


def measure_drain(case: Case, timeline: Timeline) -> Report:
    """The backlog is served in the last second whose goodput is well above that before the fault."""
    min_goodput = BACKLOG_GOODPUT_FACTOR * timeline.summarize_range(0, case.fault_start)["goodput"]
    seconds = [second for second in range(case.fault_start, case.duration)
               if timeline.summarize_range(second, second + 1)["goodput"] > min_goodput]
    if len(seconds) < 2:
        return {}
    return {"drain_goodput": timeline.summarize_range(seconds[0], seconds[-1])["goodput"],
            "drained_seconds": seconds[-1] + 1 - case.fault_start}


def summarize_fault(case: Case, generators: list[Report], site_timelines: list[Timeline]) -> Report:
    """`recovery_seconds` counts from the start of the fault, and is None if the load ends before that."""
    def get_p99_ms(start: int, end: int) -> float:
        return float(max(timeline.summarize_range(start, end)["p99_ms"] for timeline in site_timelines))

    # A fault also delays the transfers that were due just before it.
    initial_p99_ms = get_p99_ms(min(1, case.fault_start // 3), max(case.fault_start - 1, 1))
    normal_p99_ms = min(NORMAL_P99_FACTOR * initial_p99_ms, MAX_NORMAL_P99_MS)
    recovery_second = max((second + 1 for second in range(case.fault_start, case.duration)
                           if get_p99_ms(second, second + 1) > normal_p99_ms),
                          default=case.fault_start)
    fault_range = case.fault_start + 1, case.get_fault_end()
    figures = {
        "initial_p99_ms": initial_p99_ms, "fault_p99_ms": get_p99_ms(*fault_range),
        "fault_goodput": Timeline(generators).summarize_range(*fault_range)["goodput"],
        "recovery_seconds": recovery_second - case.fault_start if recovery_second < case.duration else None,
        "receipt_gap_ms": round(min(generator["receipt_gap_max_ms"] for generator in generators))}
    if case.target == "all" or case.capacity or case.burst_factor:
        figures |= measure_drain(case, Timeline(generators))
    if case.target == "all":
        figures["first_receipt_ms"] = figures["receipt_gap_ms"] - 1000 * case.fault_duration
    if surge_member := dict(case.bench_options).get("surge-member"):
        figures["other_members_p99_ms"] = merge_latencies(
            member for generator in generators for name, member in generator["members"].items()
            if name != surge_member)["p99_ms"]
    return figures


def merge_generator_reports(case: Case, generators: list[Report]) -> Report:
    """Each latency at the top level is that of the worst site."""
    generators_by_site = defaultdict(list)
    for generator in generators:
        generators_by_site[generator["site"]].append(generator)
    sites = {site: summarize_site(reports) for site, reports in generators_by_site.items()}
    timeline = Timeline(generators)
    final_start = max(case.duration - FINAL_SECONDS, 0)
    report = {"goodput": timeline.summarize_range(0, case.duration)["goodput"],
              "final_goodput": timeline.summarize_range(final_start, case.duration)["goodput"]}
    report |= {key: max(site[key] for site in sites.values())
               for key in ("p50_ms", "p90_ms", "p99_ms", "max_ms", "read_p99_ms", "read_max_ms")}
    if case.fault_start:
        report |= summarize_fault(case, generators, list(map(Timeline, generators_by_site.values())))
    if (bulk := merge_latencies(generator["bulk"] for generator in generators))["count"]:
        report["bulk_file_max_ms"] = bulk["max_ms"]
    report |= summarize_feeds(generators_by_site)
    report |= {key: sum(generator[key] for generator in generators) for key in SUMMED_KEYS}
    monitor = next(generator for generator in generators if generator["validator_verdict"] != "none")
    members = {name: merge_latencies([member]) | {"site": generator["site"]}
               for generator in generators for name, member in generator["members"].items()}
    small_members = sorted(members)[len(members) * 3 // 4:]
    return report | {
        "small_member_p99_ms": max(members[name]["p99_ms"] for name in small_members),
        "validator_lag_p99_ms": monitor["validator_lag_p99_ms"],
        "generator_cores": round(sum(generator["generator_cores"] for generator in generators), 1),
        "limited_generator_count": sum(bool(generator["generator_limits"]) for generator in generators),
        "generator_limits": [f"{min(generator['members'])}: {limit}"
                             for generator in generators for limit in generator["generator_limits"]],
        "sites": sites, "members": dict(sorted(members.items())), "seconds": timeline.list_seconds(),
        "stages": monitor["stages"]}


def list_errors(case: Case, generators: list[Report], verdict: Report) -> list[str]:
    """A miss is a result. A wrong answer or a trace that is not valid and complete is an error."""
    errors = [f"the balances are not confirmed: {generator['failures']}"
              for generator in generators if not generator["balances_correct"]]
    errors += [f"{report['open_connection_count']} of {report['connection_count']} connections were open"
               for report in generators if report["open_connection_count"] < report["connection_count"]]
    has_lost_tail = verdict["lost_event_count"] > 0 or bool(verdict["lost_windows"])
    if case.loses_power and not has_lost_tail:
        errors.append("no replica lost power during the run")
    if verdict["verdict"] != "valid" or (has_lost_tail and not case.loses_power):
        errors.append(f"the traces do not validate: {verdict}")
    return errors


def merge_lemark_results(case: Case, results: Report) -> Report:
    """`results` maps each host's name to the result of its run_lemark."""
    generators = [report for result in results.values() for report in result["generators"]]
    coordinator_result = next(result for result in results.values() if "verdict" in result)
    verdict = coordinator_result["verdict"]
    initial, final = ({name: status for name, status in coordinator_result[key].items() if status}
                      for key in ("initial_statuses", "final_statuses"))
    report = merge_generator_reports(case, generators)
    # Of several new leaders, the figure of the first one remains.
    for result in sorted(results.values(), key=lambda result: -int(result["figures"].get("new_term", 0))):
        report |= result["figures"]
    return report | {
        "leader": find_leader(initial), "final_leader": find_leader(final),
        "new_term_count": int(max(status["term"] for status in final.values())
                              - max(status["term"] for status in initial.values())),
        "replica_memory_mb": round(max(status["peak_resident_bytes"] for status in final.values()) / 1e6),
        "time_table": build_time_table(results, generators),
        "verdict": verdict["verdict"], "event_count": verdict["event_count"],
        "errors": list_errors(case, generators, verdict)}
