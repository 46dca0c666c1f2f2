"""Where the time of a run goes: the stages of a transfer, and the seconds that hold the slowest 1%."""

import re
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from typing import TypeVar

from harness.common import Report, fetch_metrics_page
from multisite.host_usage import read_cpu_seconds
from multisite.layout import Port
from multisite.run import Run

TAIL_FRACTION = 0.01
MAX_TAIL_ROW_COUNT = 5
QUANTILES = {"p50_ms": 0.5, "p90_ms": 0.9, "p99_ms": 0.99}

Key = TypeVar("Key")


def read_counters(run: Run) -> dict[tuple[str, str], float]:
    """Maps (stage, `sum`, `count` or a bucket's bound) and ("cpu", state) to totals."""
    counters = {("cpu", state): seconds for state, seconds in read_cpu_seconds().items()}
    if run.host in run.layout.replica_hosts:
        page = fetch_metrics_page(run.host.format_address(Port.METRICS))
        pattern = r'(?m)^lemark_stage_seconds_(\w+)\{stage="(\w+)"(?:,le="(.*)")?\} (\S+)$'
        counters |= {(stage, bound or field): float(value)
                     for field, stage, bound, value in re.findall(pattern, page)}
    return counters


def subtract_counters(initial: dict[tuple[str, str], float], final: dict[tuple[str, str], float]) -> Report:
    """Omits a counter that a stopped replica lacks, or that a restart has reset."""
    differences: Report = defaultdict(dict)
    for (name, field), value in final.items():
        if value >= initial.get((name, field), value + 1):
            differences[name][field] = value - initial[name, field]
    return differences


def sample_host(run: Run) -> Report:
    """Returns the change of this host's counters in each second of the load, and over all of it."""
    samples = []
    for second in range(run.point.case.duration + 1):
        run.sleep_until(second)
        samples.append(read_counters(run))
    seconds = [{name: {field: round(value, 5) for field, value in fields.items() if field.isalpha()}
                for name, fields in subtract_counters(*pair).items()} for pair in pairwise(samples)]
    first_values = {key: value for sample in reversed(samples) for key, value in sample.items()}
    return {"second_counters": seconds, "total_counters": subtract_counters(first_values, samples[-1])}


def estimate_quantile_ms(fields: dict[str, float], fraction: float) -> float:
    """Interpolates within a bucket. Above the last finite bound, it returns that bound."""
    rank = fraction * fields["count"]
    buckets = sorted((float(bound), count) for bound, count in fields.items() if bound[0].isdigit())
    for (lower_bound, lower_count), (bound, count) in pairwise([(0.0, 0.0), *buckets]):
        if count >= rank:
            weight = (rank - lower_count) / (count - lower_count)
            return round(1000 * (lower_bound + weight * (bound - lower_bound)), 1)
    return 1000 * buckets[-1][0]


def compute_mean_ms(fields: dict[str, float]) -> float:
    return round(1000 * fields.get("sum", 0) / max(fields.get("count", 0), 1), 1)


def summarize_stages(results: Report) -> Report:
    totals: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for result in results.values():
        for stage, fields in result.get("total_counters", {}).items():
            for field, value in fields.items():
                totals[stage][field] += value
    return {stage: {"mean_ms": compute_mean_ms(fields)}
            | {name: estimate_quantile_ms(fields, fraction) for name, fraction in QUANTILES.items()}
            for stage, fields in totals.items() if fields["count"]}


def find_tail_bound(histograms: list[Report]) -> int:
    """Returns the bound of the bucket, in microseconds, from which the slowest TAIL_FRACTION begins."""
    counts: Counter[int] = Counter()
    for histogram in histograms:
        counts.update(dict(histogram["buckets"]))
    bounds = sorted(counts, reverse=True)
    slower_counts = accumulate(counts[bound] for bound in bounds)
    tail_count = TAIL_FRACTION * counts.total()
    return next((bound for bound, count in zip(bounds, slower_counts) if count >= tail_count), 0)


def compute_tail_shares(histograms: list[tuple[Key, Report]], tail_bound: int) -> list[tuple[Key, float]]:
    """Returns the keys that hold most of the transfers from `tail_bound` on, with their shares."""
    counts: Counter[Key] = Counter()
    for key, histogram in histograms:
        counts[key] += sum(count for bound, count in histogram["buckets"] if bound >= tail_bound)
    return [(key, round(count / counts.total(), 2))
            for key, count in counts.most_common(MAX_TAIL_ROW_COUNT) if count]


def describe_period(results: Report, start: int, length: int) -> Report:
    """Names the host with the longest mean of each stage in one second, and the one that lost most CPU."""
    stolen_cores = []
    means = defaultdict(list)
    for name, result in results.items():
        for counters in result.get("second_counters", [])[start:start + length]:
            stolen_cores.append((round(counters["cpu"]["stolen"], 1), name))
            for stage in counters.keys() - {"cpu"}:
                means[stage].append((compute_mean_ms(counters[stage]), name))
    return {"max_stolen_cores": max(stolen_cores, default=None),
            "max_mean_ms": {stage: max(values) for stage, values in sorted(means.items())}}


def build_time_table(results: Report, generators: list[Report]) -> Report:
    """`results` maps each host's name to its result, and `generators` are the reports of `lemark bench`."""
    members = [item for generator in generators for item in generator["members"].items()]
    seconds = [(period["second"], period) for generator in generators for period in generator["seconds"]]
    length = min((second for second, _ in seconds if second), default=1)
    tail_bound = find_tail_bound([histogram for _, histogram in members])
    return {"stages": summarize_stages(results), "tail_from_ms": tail_bound / 1000,
            "tail_members": compute_tail_shares(members, tail_bound),
            "tail_seconds": [{"second": second, "share": share} | describe_period(results, second, length)
                             for second, share in compute_tail_shares(seconds, tail_bound)]}
