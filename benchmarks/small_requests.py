#!/usr/bin/python3
"""Measures the median time of one command, HTTP request or Python call at a time on 7 idle replicas."""

import argparse
import http.client
import json
import random
import statistics
import subprocess
import time
import uuid
from collections.abc import Callable
from typing import Any

from harness.cluster import LEMARK, Cluster, start_cluster
from harness.common import (
    Report,
    create_parser,
    import_client_package,
    print_run,
    print_summary,
    summarize_runs,
)
from harness.payment_files import format_csv_rows, format_pacs008_parts

Actions = dict[str, Callable[[], object]]


def measure_actions(prefix: str, actions: Actions, repeat_count: int) -> Report:
    """Runs all actions in order, `repeat_count` times. One that fails must raise."""
    durations: dict[str, list[float]] = {name: [] for name in actions}
    for _ in range(repeat_count):
        for name, action in actions.items():
            start_time = time.monotonic()
            action()
            durations[name].append(time.monotonic() - start_time)
    return {f"{prefix}_{name}_ms": 1000 * statistics.median(values) for name, values in durations.items()}


def draw_amounts(count: int) -> list[int]:
    return [random.randint(1, 100_000) for _ in range(count)]


def measure_commands(cluster: Cluster, options: argparse.Namespace) -> Report:
    directory, bics = cluster.directory, cluster.list_bics()
    ledger, genesis = f"--directory={directory}", f"--genesis={directory / 'genesis.toml'}"
    account = ("--account=bank01", "--currency=EUR")
    statement_path = directory / "statement"
    references: list[str] = []

    def run_command(*arguments: object) -> None:
        subprocess.run([LEMARK, *map(str, arguments)], capture_output=True, check=True)

    def run_transfer() -> None:
        references.append(str(uuid.uuid4()))
        run_command("transfer", ledger, "--from=bank01", "--to=bank02", "--amount=1", "--currency=EUR",
                    "--reference", references[-1], "--receipt", directory / references[-1])

    def submit_file(text: str) -> None:
        path = directory / f"{uuid.uuid4()}.payments"
        path.write_text(text)
        run_command("submit", path, ledger, "--member=bank01")

    return measure_actions("command", {
        "transfer": run_transfer,
        "balance": lambda: run_command("balance", ledger, *account),
        "status": lambda: run_command("status", ledger, "--member=bank01", "--reference", references[-1]),
        "verify_receipt": lambda: run_command("receipt", "verify", directory / references[-1], genesis),
        "csv_1": lambda: submit_file("".join(format_csv_rows(draw_amounts(1)))),
        "pacs008_1": lambda: submit_file("".join(format_pacs008_parts(bics, draw_amounts(1)))),
        "pacs008_100": lambda: submit_file("".join(format_pacs008_parts(bics, draw_amounts(100)))),
        "export": lambda: run_command("statement", "export", ledger, *account, "--output", statement_path),
        "verify_statement": lambda: run_command("statement", "verify", statement_path, genesis),
        "watch": lambda: run_command("watch", ledger, "--member=bank02", "--no-follow"),
        "audit": lambda: run_command("audit", genesis, directory / "data/r0"),
    }, options.repeats)


def measure_gateway(cluster: Cluster, options: argparse.Namespace) -> Report:
    bics = cluster.list_bics()
    references: list[str] = []
    with cluster.start_gateway() as (address, token):
        connection = http.client.HTTPConnection(address)

        def send_request(expected_text: str, path: str, body: str | None = None, body_type: str = "") -> None:
            headers = {"Authorization": f"Bearer {token}", "Content-Type": f"application/{body_type}"}
            connection.request("POST" if body else "GET", path, body, headers)
            if expected_text not in (text := connection.getresponse().read().decode()):
                raise RuntimeError(f"the response to {path} lacks {expected_text}: {text}")

        def post_json() -> None:
            references.append(str(uuid.uuid4()))
            transfer = {"reference": references[-1], "creditor_account": "bank02", "amount": "1.00",
                        "currency": "EUR", "created_at": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}
            send_request("settled", "/v1/transfers", json.dumps(transfer), "json")

        return measure_actions("http", {
            "json": post_json,
            "pacs008": lambda: send_request(
                "ACSC", "/v1/transfers", "".join(format_pacs008_parts(bics, draw_amounts(1))), "xml"),
            "balance": lambda: send_request("balance", "/v1/balances/EUR"),
            "status": lambda: send_request("settled", f"/v1/transfers/{references[-1]}"),
        }, 10 * options.repeats)


def measure_python(cluster: Cluster, options: argparse.Namespace) -> Report:
    lemark = import_client_package()
    references: list[str] = []

    def submit_transfer(client: Any) -> None:
        references.append(str(uuid.uuid4()))
        transfer = lemark.Transfer(references[-1], "bank01", "bank02", 1, "EUR")
        if not client.submit_transfer(transfer).is_settled:
            raise RuntimeError(f"the transfer {references[-1]} has not settled")

    def submit_first_transfer() -> None:
        with lemark.Client.from_directory(cluster.directory, "bank01") as new_client:
            submit_transfer(new_client)

    report = measure_actions("python", {"first_transfer": submit_first_transfer}, options.repeats)
    with lemark.Client.from_directory(cluster.directory, "bank01") as client:
        return report | measure_actions("python", {
            "transfer": lambda: submit_transfer(client),
            "balance": lambda: client.get_balance("bank01", "EUR"),
            "status": lambda: client.get_status(references[-1]),
            "unknown_status": lambda: client.get_status("unused"),
            "feed_page": lambda: client.read_transfers(None),
        }, 10 * options.repeats)


CASES = {"commands": measure_commands, "gateway": measure_gateway, "python": measure_python}


def measure_cluster(options: argparse.Namespace) -> Report:
    report = {}
    with start_cluster(options=("--members", options.members)) as cluster:
        for index in range(options.changes):
            cluster.change_configuration(f"--debit-cap=bank03:EUR={index + 1}")
        for case in options.cases:
            report.update(CASES[case](cluster, options))
    return report


def main() -> None:
    parser = create_parser(__doc__, 0)
    parser.add_argument("--cases", choices=CASES, nargs="+", default=list(CASES), help="the cases to run")
    parser.add_argument("--repeats", type=int, default=9, help="of a command; a request gets 10 times more")
    parser.add_argument("--members", type=int, default=40, help="at least 40")
    parser.add_argument("--changes", type=int, default=0, help="governance changes before the measurement")
    options = parser.parse_args()
    runs = []
    for _ in range(options.runs):
        runs.append(measure_cluster(options))
        print_run("run", runs[-1])
    print_summary(options, {"median_and_worst": summarize_runs(runs, [], list(runs[0]))})


if __name__ == "__main__":
    main()
