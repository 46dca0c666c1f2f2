#!/usr/bin/python3
"""Measures Lemark on machines in several sites. Start it on every host with the same arguments.

Each run creates keys and a new ledger, offers a case's load from all member hosts, injects its fault, checks
balances and traces, and measures a plain TCP echo. The hosts exchange only public keys, barriers and reports.
"""

import argparse
import signal
import sys
import tempfile
import textwrap
from dataclasses import replace
from pathlib import Path

from harness.common import BIN_DIRECTORY
from multisite.cases import CASES, PARAMETER_PARSERS, parse_cases
from multisite.layout import Layout, parse_hosts
from multisite.one_host import create_layout, run_on_one_host
from multisite.series import run_series

# A configuration has at most 4,096 currencies and parties.
MAX_MEMBER_COUNT = 4000


def parse_path(text: str) -> Path:
    return Path(text).absolute()


def split_argument(text: str, separator: str) -> tuple[str, str]:
    name, _, value = text.partition(separator)
    if not name or not value:
        raise ValueError(f"'{text}' is not NAME{separator}VALUE")
    return name, value


def create_parser() -> argparse.ArgumentParser:
    paragraphs = [f"Cases: {', '.join(CASES)}. T5 selects every case that starts with T5-.",
                  f"Parameters: {', '.join(PARAMETER_PARSERS)}, or any `lemark bench` option with a value. "
                  "Example: T1,rate=25000/50000,duration=20,accounts=100000"]
    parser = argparse.ArgumentParser(description=__doc__, epilog="\n\n".join(map(textwrap.fill, paragraphs)),
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add_option = parser.add_argument
    add_option("--cases", nargs="+", required=True, metavar="NAME[,KEY=VALUE...]", help="the cases to run")
    add_option("--parameters", nargs="+", default=[], metavar="KEY=VALUE", help="parameters of all cases")
    add_option("--runs", type=int, default=3, help="runs of each case, rate and system (default: 3)")
    add_option("--replica-hosts", nargs="+", metavar="SITE=HOST[,HOST...]", help="r0, r1 and so on")
    add_option("--member-hosts", nargs="+", metavar="SITE=HOST[,HOST...]", help="the hosts of the load")
    add_option("--validator-host", metavar="SITE=HOST",
               help="also coordinates and prints the results (default: the first member host)")
    add_option("--one-host", action="store_true", help="run three sites on this host instead")
    add_option("--replicas", type=int, default=7, choices=range(3, 10), help="with --one-host (default: 7)")
    add_option("--round-trips", type=float, nargs=3, default=[5, 10, 15], metavar=("A-B", "A-C", "B-C"),
               help="milliseconds, with --one-host (default: 5 10 15)")
    add_option("--builds", nargs="+", default=[f"current={BIN_DIRECTORY}"], metavar="NAME=DIRECTORY",
               help="directories with lemark and lemarkd, to run alternately (default: this build)")
    add_option("--set", dest="settings", action="append", default=[], metavar="BUILD:KEY=VALUE",
               help="a line of TOML for the replicas of one build")
    add_option("--etcd", metavar="PROGRAM", help="also run this etcd in T1 to T3")
    add_option("--tools", type=parse_path, default=BIN_DIRECTORY.absolute(), metavar="DIRECTORY",
               help="has etcd-load and libslow_sync.so (default: this build)")
    add_option("--profile", action="store_true",
               help="write a perf report of each host's fifth to eighth second of load to --output")
    add_option("--members", type=int, default=40, help="members in all, unless a case sets it (default: 40)")
    add_option("--generators", type=int, default=4, help="load processes per member host (default: 4)")
    add_option("--echo-duration", type=float, default=5, help="seconds of echo after each run (default: 5)")
    add_option("--directory", type=parse_path, default=tempfile.gettempdir(),
               help="holds each run's data until the run ends (default: $TMPDIR)")
    add_option("--output", type=parse_path, default="build/sites",
               help="gets the logs, and runs.jsonl with the whole reports (default: build/sites)")
    return parser


def parse_layout(options: argparse.Namespace) -> Layout:
    if options.one_host and not (options.replica_hosts or options.member_hosts or options.validator_host):
        return create_layout(options.replicas)
    if options.one_host or not options.replica_hosts or not options.member_hosts:
        raise ValueError("expected either --one-host, or --replica-hosts and --member-hosts")
    member_hosts = parse_hosts(options.member_hosts, "m{}")
    coordinator = member_hosts[0]
    if options.validator_host:
        coordinator = parse_hosts([options.validator_host], "validator")[0]
    return Layout(parse_hosts(options.replica_hosts, "r{}"), member_hosts, coordinator)


def check_options(options: argparse.Namespace, layout: Layout) -> None:
    if options.runs < 1 or options.generators < 1 or options.echo_duration < 0.1:
        raise ValueError("--runs and --generators must be at least 1, and --echo-duration at least 0.1")
    for name, directory in options.builds.items():
        if name == "etcd" or not (directory / "lemarkd").exists():
            raise ValueError(f"the build {name}={directory} must have lemarkd, and another name than etcd")
    for build, _ in options.settings:
        if build not in options.builds:
            raise ValueError(f"--set names the build '{build}', expected one of {', '.join(options.builds)}")
    for case in options.cases:
        if not len(layout.member_hosts) <= case.members <= MAX_MEMBER_COUNT:
            raise ValueError(f"{case.label}: members is {case.members}, "
                             f"expected {len(layout.member_hosts)} to {MAX_MEMBER_COUNT}")
        if case.leader not in ("", *(host.name for host in layout.replica_hosts)):
            raise ValueError(f"{case.label}: leader '{case.leader}' is not a replica")
        if case.lost_site not in ("", *(host.site for host in layout.replica_hosts)):
            raise ValueError(f"{case.label}: lost-site '{case.lost_site}' has no replica")


def main() -> None:
    parser = create_parser()
    options = parser.parse_args()
    try:
        layout = parse_layout(options)
        options.cases = [replace(case, members=case.members or options.members)
                         for text in options.cases for case in parse_cases(text, options.parameters)]
        builds = [split_argument(text, "=") for text in options.builds]
        options.builds = {name: parse_path(directory) for name, directory in builds}
        options.settings = [split_argument(text, ":") for text in options.settings]
        check_options(options, layout)
        host = None if options.one_host else layout.find_local_host()
    except ValueError as error:
        parser.error(str(error))
    for directory in (options.directory, options.output):
        directory.mkdir(parents=True, exist_ok=True)
    # The exception stops the run's processes and deletes its data.
    signal.signal(signal.SIGTERM, lambda number, frame: sys.exit(128 + number))
    if host is None:
        sys.exit(run_on_one_host(options, layout))
    run_series(options, layout, host)


if __name__ == "__main__":
    main()
