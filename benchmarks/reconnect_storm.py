#!/usr/bin/python3
"""Many clients connect to 3 local replicas at once, while others send transfers on open connections."""

import argparse
import asyncio
import multiprocessing
import resource
import ssl
import subprocess
import time
import tomllib
from pathlib import Path

from harness.cluster import Load, start_cluster
from harness.common import Report, create_parser, print_run, print_summary, summarize_runs

STORM_MEMBERS = [f"bank{number}" for number in range(25, 41)]
OTHER_MEMBERS = ",".join(f"bank{number:02}" for number in range(1, 25))
# The client's preface and an empty SETTINGS frame.
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
CONCURRENT_HANDSHAKE_COUNT = 200


def create_tls_context(directory: Path, member: str) -> ssl.SSLContext:
    key_path, certificate_path = directory / f"keys/{member}.pem", directory / f"{member}.crt"
    subprocess.run(["openssl", "req", "-x509", "-subj", f"/CN={member}", "-key", key_path, "-out",
                    certificate_path], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(certificate_path, key_path)
    context.set_alpn_protocols(["h2"])
    return context


async def open_connections(directory: Path, member: str, count: int) -> int:
    """Returns how many connections got the replica's SETTINGS. All stay open until the last has."""
    context = create_tls_context(directory, member)
    replicas = tomllib.loads((directory / "genesis.toml").read_text())["replicas"]
    semaphore = asyncio.Semaphore(CONCURRENT_HANDSHAKE_COUNT)

    async def open_connection(index: int) -> asyncio.StreamWriter:
        host, port = replicas[index % len(replicas)]["client_address"].rsplit(":", 1)
        async with semaphore:
            reader, writer = await asyncio.open_connection(host, port, ssl=context)
            writer.write(HTTP2_PREFACE)
            await reader.readexactly(1)
        return writer

    results = await asyncio.gather(*map(open_connection, range(count)), return_exceptions=True)
    return sum(isinstance(result, asyncio.StreamWriter) for result in results)


def run_member_storm(directory: Path, member: str, count: int) -> int:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return asyncio.run(open_connections(directory, member, count))


def measure_storm(options: argparse.Namespace) -> Report:
    load = Load(options.rate, options.duration, arguments=(
        "--traffic", "bank", "--members", OTHER_MEMBERS, "--accounts", "2400", "--connections", "240"))
    with start_cluster(3) as cluster, multiprocessing.Pool(len(STORM_MEMBERS)) as pool:
        quiet = cluster.start_bench(load).wait_for_report()
        run = cluster.start_bench(load)
        run.wait_for_load()
        start_time = time.monotonic()
        counts = pool.starmap(run_member_storm, [
            (cluster.directory, member, options.clients // len(STORM_MEMBERS)) for member in STORM_MEMBERS])
        storm_seconds = time.monotonic() - start_time
        report = run.wait_for_report()
    return {"connected_count": sum(counts), "storm_seconds": round(storm_seconds, 1),
            **{f"quiet_{key}": quiet[key] for key in ("p50_ms", "p99_ms", "max_ms")},
            **{key: report[key] for key in ("p50_ms", "p99_ms", "max_ms", "missed_count")}}


def main() -> None:
    parser = create_parser(__doc__, 8)
    parser.add_argument("--clients", type=int, default=20_000, help="connections of the storm")
    parser.add_argument("--rate", type=int, default=5000, help="the other members' transfers per second")
    options = parser.parse_args()
    runs = []
    for _ in range(options.runs):
        runs.append(measure_storm(options))
        print_run("reconnect_storm", runs[-1])
    print_summary(options, {"median_and_worst": summarize_runs(
        runs, ["connected_count"], [key for key in runs[0] if key != "connected_count"])})


if __name__ == "__main__":
    main()
