#!/usr/bin/python3
"""Measures `lemark submit`, the gateway, the Python client, feeds and statements on 7 local replicas."""

import argparse
import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from datetime import datetime, timezone
from functools import partial
from itertools import islice
from pathlib import Path

from harness.cluster import LEMARK, Cluster, start_cluster
from harness.common import (
    Report,
    create_parser,
    import_client_package,
    print_run,
    print_summary,
    run_json_command,
    summarize_runs,
)
from harness.payment_files import CREDITOR_COUNT, create_reference, format_csv_rows, format_pacs008_parts

BENCHMARK_DIRECTORY = Path(__file__).resolve().parent


def require_condition(condition: bool, description: str) -> None:
    if not condition:
        raise RuntimeError(f"expected that {description}")


def read_balance(cluster: Cluster) -> Report:
    return run_json_command(
        LEMARK,
        "balance",
        "--directory",
        cluster.directory,
        "--as",
        "auditor",
        "--account",
        "bank01",
        "--currency",
        "EUR",
        "--json",
    )


def write_csv_file(cluster: Cluster, path: Path, amounts: list[int], options: argparse.Namespace) -> None:
    with path.open("w") as file:
        file.writelines(format_csv_rows(amounts, options.numbered_references))


def write_xml_file(cluster: Cluster, path: Path, amounts: list[int], options: argparse.Namespace) -> None:
    with path.open("w") as file:
        file.writelines(format_pacs008_parts(cluster.list_bics(), amounts))


def run_with_peak_memory(command: list[object]) -> tuple[Report, int]:
    """GNU time is the parent, because a child's peak includes the memory of the process that forked it."""
    result = subprocess.run(["time", "-f", "%M", *map(str, command)], capture_output=True, text=True)
    require_condition(result.returncode == 0, f"{command} succeeds: {result.stderr}")
    return json.loads(result.stdout), int(result.stderr.split()[-1]) // 1024


def interrupt_submission(cluster: Cluster, command: list[object], transfer_count: int) -> None:
    """Kills the client and the leader once about 40% of the receipts are saved."""
    leader_pid = cluster.get_leader()["pid"]
    with subprocess.Popen(
        list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as process:
        while (
            sum(path.stat().st_size for path in cluster.directory.glob("*.results/*.journal"))
            < 90 * transfer_count
        ):
            require_condition(process.poll() is None, "the submission runs until it is killed")
            time.sleep(0.01)
        process.kill()
        os.kill(leader_pid, signal.SIGKILL)


def measure_submit(
    write_file: Callable[[Cluster, Path, list[int], argparse.Namespace], None],
    cluster: Cluster,
    options: argparse.Namespace,
) -> Report:
    amounts = [random.randint(1, 100_000) for _ in range(options.count)]
    path = cluster.directory / "payments"
    write_file(cluster, path, amounts, options)
    command: list[object] = [
        LEMARK,
        "submit",
        path,
        "--directory",
        cluster.directory,
        "--member",
        "bank01",
        "--json",
    ]
    if options.interrupt:
        interrupt_submission(cluster, command, options.count)
    summary, memory_mb = run_with_peak_memory(command)
    balance = read_balance(cluster)
    require_condition(
        (summary["settled_count"], balance["sequence"], balance["balance_minor"])
        == (options.count, options.count, -sum(amounts)),
        "each transfer is paid once",
    )
    return {
        "transfers_per_second": options.count / summary["elapsed_seconds"],
        "new_transfers_per_second": (options.count - summary["resumed_count"]) / summary["elapsed_seconds"],
        "memory_mb": memory_mb,
        "file_mb": path.stat().st_size / 1e6,
    }


def move_key_to_slow_token(cluster: Cluster, delay_ms: int) -> Path:
    """Rotates bank01's key to one on a SoftHSM token. Returns the member's config file."""
    directory = cluster.directory
    (directory / "tokens").mkdir()
    (directory / "softhsm2.conf").write_text(f"directories.tokendir = {directory / 'tokens'}\n")
    (directory / "pin").write_text("benchmark")
    os.environ.update(SOFTHSM2_CONF=str(directory / "softhsm2.conf"), SLOW_TOKEN_DELAY_MS=str(delay_ms))
    token_options = ["--free", "--label", "bank01", "--so-pin", "benchmark", "--pin", "benchmark"]
    subprocess.check_output(["softhsm2-util", "--init-token", *token_options])
    module_path = LEMARK.with_name("libslow_token.so")
    uri = f"pkcs11:token=bank01;object=key?module-path={module_path}&pin-source={directory / 'pin'}"
    public_path = directory / "public.toml"
    subprocess.check_output(
        [str(LEMARK), "keygen", "member", "--name", "bank01", "--key", uri, "--output", str(public_path)]
    )
    cluster.change_configuration("--rotate-key", public_path)
    config_text = f'genesis = "genesis.toml"\nname = "bank01"\nkey = "{uri}"\nstate_directory = "state"\n'
    (directory / "bank01.toml").write_text(config_text)
    return directory / "bank01.toml"


def measure_gateway(cluster: Cluster, options: argparse.Namespace) -> Report:
    config_path = None
    if options.token_delay_ms is not None:
        config_path = move_key_to_slow_token(cluster, options.token_delay_ms)
    with cluster.start_gateway(config_path) as (address, token):
        created_at = "none" if options.omit_time else datetime.now(timezone.utc).isoformat()
        load = ["wrk", f"-t{min(options.connections, 4)}", f"-c{options.connections}",
                f"-d{options.duration:.0f}", "--timeout", "30",
                "-s", BENCHMARK_DIRECTORY / "gateway_load.lua", f"http://{address}",
                "--", token, created_at, options.request_size,
                *(cluster.list_bics()[: 1 + CREDITOR_COUNT] if options.pacs008 else ())]
        report: Report = json.loads(subprocess.check_output(list(map(str, load))).splitlines()[-1])
    # Requests that were unanswered at the end may have settled too.
    require_condition(
        report["settled_count"] <= read_balance(cluster)["sequence"] <= report["sent_count"],
        "each transfer is paid once",
    )
    return {key: report[key] for key in ("transfers_per_second", "p50_ms", "p99_ms", "failed_count")}


def measure_python(cluster: Cluster, options: argparse.Namespace) -> Report:
    lemark = import_client_package()
    created_at = datetime.now(timezone.utc)
    transfers = [
        lemark.Transfer(
            create_reference(index, options.numbered_references),
            "bank01",
            f"bank{2 + index % CREDITOR_COUNT:02}",
            1,
            "EUR",
            created_at,
            os.urandom(512).hex().encode(),
        )
        for index in range(options.count // 4)
    ]
    half_count = len(transfers) // 2
    with lemark.Client.from_directory(cluster.directory, "bank01") as client:
        start_time = time.monotonic()
        answers = client.submit_transfers(transfers[:half_count])
        middle_time = time.monotonic()
        answers += [
            future.result() for future in list(map(client.submit_transfer_async, transfers[half_count:]))
        ]
        end_time = time.monotonic()
        receipt_count = sum(1 for _ in islice(client.watch_transfers(), len(transfers)))
        feed_seconds = time.monotonic() - end_time
    require_condition(
        all(answer.is_settled for answer in answers) and read_balance(cluster)["sequence"] == len(transfers),
        "each transfer is paid once",
    )
    return {
        "list_transfers_per_second": half_count / (middle_time - start_time),
        "async_transfers_per_second": half_count / (end_time - middle_time),
        "feed_entries_per_second": receipt_count / feed_seconds,
    }


def measure_reads(cluster: Cluster, options: argparse.Namespace) -> Report:
    """bank01 pays 39 members in turn, so its entries are consecutive and those of bank02 are scattered."""
    measure_submit(write_csv_file, cluster, options)
    report = {}
    for label, member in (("consecutive", "bank01"), ("scattered", "bank02")):
        path = cluster.directory / "statement"
        commands: dict[str, list[object]] = {
            "export": [
                "statement",
                "export",
                "--account",
                member,
                "--currency",
                "EUR",
                "--output",
                path,
                "--directory",
                cluster.directory,
            ],
            "verify": ["statement", "verify", path, "--genesis", cluster.directory / "genesis.toml"],
            "watch": ["watch", "--member", member, "--no-follow", "--json", "--directory", cluster.directory],
        }
        entry_count = options.count if member == "bank01" else len(range(0, options.count, CREDITOR_COUNT))
        for name, arguments in commands.items():
            start_time = time.monotonic()
            subprocess.run(
                [LEMARK, *map(str, arguments)],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                check=True,
            )
            report[f"{label}_{name}_per_second"] = entry_count / (time.monotonic() - start_time)
        report[f"{label}_bytes_per_entry"] = path.stat().st_size / entry_count
    return report


CASES: dict[str, Callable[[Cluster, argparse.Namespace], Report]] = {
    "submit-csv": partial(measure_submit, write_csv_file),
    "submit-xml": partial(measure_submit, write_xml_file),
    "gateway": measure_gateway,
    "python": measure_python,
    "reads": measure_reads,
}


def main() -> None:
    parser = create_parser(__doc__, 10)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--count", type=int, default=1_000_000, help="transfers; `python` sends a quarter")
    parser.add_argument(
        "--interrupt", action="store_true", help="submit: kill the client and the leader first"
    )
    parser.add_argument(
        "--numbered-references", action="store_true", help="submit-csv, python, reads: instead of UUIDs"
    )
    parser.add_argument("--connections", type=int, default=1024, help="gateway: HTTP connections of wrk")
    parser.add_argument("--request-size", type=int, default=1, help="gateway: transfers per request")
    parser.add_argument("--pacs008", action="store_true", help="gateway: one pacs.008 per request, not JSON")
    parser.add_argument("--members", type=int, default=40, help="at least 40")
    parser.add_argument("--omit-time", action="store_true", help="gateway: send no created_at")
    parser.add_argument("--token-delay-ms", type=int, help="gateway: sign on SoftHSM, with this added delay")
    options = parser.parse_args()
    runs = []
    for _ in range(options.runs):
        with start_cluster(options=("--members", options.members)) as cluster:
            runs.append(CASES[options.case](cluster, options))
        print_run(options.case, runs[-1])
    rates = [key for key in runs[0] if key.endswith("per_second")]
    summary = summarize_runs(runs, rates, [key for key in runs[0] if key not in rates])
    print_summary(options, {"case": options.case, "median_and_worst": summary})


if __name__ == "__main__":
    main()
