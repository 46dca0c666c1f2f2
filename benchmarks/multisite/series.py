"""The sequence of runs that every host derives from its command line."""

import argparse
import asyncio
import json
import os
import shutil
import sys
import time
from contextlib import ExitStack

from harness.common import Report
from multisite.echo import measure_echo
from multisite.etcd_run import merge_etcd_results, run_etcd
from multisite.exchange import Exchange, RunAborted, serve_exchange
from multisite.host_usage import read_free_memory_gb, write_profile_report
from multisite.layout import Host, Layout
from multisite.lemark_run import LOAD_BARRIERS, run_lemark
from multisite.reports import merge_lemark_results
from multisite.run import Point, Run
from multisite.summary import Results

# A virtual machine stalls for a while after it frees much memory and disk (journal/bank-traffic.md).
SETTLE_SECONDS_PER_GB = 3
MAX_SETTLE_SECONDS = 40


def list_points(options: argparse.Namespace) -> list[Point]:
    """The systems alternate, so that a change in the machines' speed affects all of them."""
    points = []
    for case in options.cases:
        points += [Point(case, build, rate) for rate in case.rates for build in options.builds]
        if options.etcd and case.etcd_request_size:
            points += [Point(case, "etcd", concurrency) for concurrency in case.etcd_concurrency]
    return points * int(options.runs)


def measure_point(run: Run, is_resumed: bool) -> Report:
    """Returns the run's report on the coordinator, and nothing on the other hosts."""
    is_etcd = run.point.system == "etcd"
    with run.resources:
        if not is_resumed:
            run.directory.mkdir(mode=0o700)
        run.resources.callback(shutil.rmtree, run.directory)
        result = run_etcd(run) if is_etcd else run_lemark(run, is_resumed)
        # Deleting the run's data would stall the hosts during the echo.
        result["echo"] = asyncio.run(measure_echo(run, result.get("byte_rates", {})))
        if run.options.profile:
            write_profile_report(run)
        free_memory_gb = read_free_memory_gb()
    if not run.options.one_host:
        released_gb = max(read_free_memory_gb() - free_memory_gb, 0)
        time.sleep(min(SETTLE_SECONDS_PER_GB * released_gb, MAX_SETTLE_SECONDS))
    if not (results := run.exchange.report_value("results", result)):
        return {}
    report = merge_etcd_results(results) if is_etcd else merge_lemark_results(run.point.case, results)
    paths = {f"{name}>{peer}": path for name, part in results.items() for peer, path in part["echo"].items()}
    for key in ("busy_cores", "stolen_cores", "thread_cores", "thread_runnable_cores", "packet_rates"):
        report[key] = {name: part[key] for name, part in results.items() if key in part}
    return report | {"echo_p99_ms": max(path["p99_ms"] for path in paths.values()), "echo": paths,
                     "max_stolen_cores": max(report["stolen_cores"].values())}


def run_points(options: argparse.Namespace, layout: Layout, host: Host, results: Results) -> None:
    points = list_points(options)
    exchange = Exchange(layout, host, -1)
    position = exchange.get_previous_position()
    if position is None:
        if len(set(exchange.share_value("arguments", repr((layout, points))).values())) != 1:
            raise SystemExit("the hosts were started with different arguments")
    elif host not in layout.replica_hosts or position[1] not in LOAD_BARRIERS:
        raise SystemExit("only a replica host can be started again, and only during the load")
    for index in range(position[0] if position else 0, len(points)):
        point, exchange = points[index], Exchange(layout, host, index)
        directory = options.directory / f"lemark-{host.name}-run{index}"
        run = Run(options, layout, host, point, exchange, directory, options.output / f"run{index}")
        try:
            if any(exchange.share_value("is_beyond_capacity", results.is_beyond_capacity(point)).values()):
                continue
            report = measure_point(run, is_resumed=position is not None and index == position[0])
        except RunAborted as error:
            report = {"errors": [str(error)]}
        except Exception as error:  # The other hosts would otherwise wait for this one.
            exchange.abort_run(repr(error))
            report = {"errors": [f"{host.name}: {error!r}"]}
        if host == layout.coordinator:
            results.add_report(point, report)
    errors = Exchange(layout, host, len(points)).share_value("errors", results.errors)
    results.errors = errors[layout.coordinator.name]


def run_series(options: argparse.Namespace, layout: Layout, host: Host) -> None:
    """Exits with status 1 on every host if any run had an error."""
    results = Results(options.output / "runs.jsonl")
    with ExitStack() as resources:
        if host == layout.coordinator:
            resources.enter_context(serve_exchange(layout))
        run_points(options, layout, host, results)
    if host == layout.coordinator:
        method = {"cores": os.cpu_count(), "one_host": options.one_host, "runs": options.runs}
        print(json.dumps(method | results.build_summary(), separators=(",", ":")))
    sys.exit(1 if results.errors else 0)
