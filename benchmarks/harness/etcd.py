"""A temporary cluster of Debian's etcd (package etcd-server) on this host, with syncs and without TLS."""

import os
import socket
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from harness.common import BIN_DIRECTORY, Report, fetch_metrics, run_json_command, wait_until

MEMBER_COUNT = 7
START_TIMEOUT_SECONDS = 60
TUNING_FLAGS = [
    f"--quota-backend-bytes={8 << 30}",
    "--experimental-backend-bbolt-freelist-type=map",
    "--logger=zap",
    "--log-level=error",
]
# Fewer garbage collections, in exchange for memory.
TUNING_ENVIRONMENT = {"GOGC": "400"}


def find_free_addresses(count: int) -> list[str]:
    """The ports are below the ephemeral range, which the members' own connections draw from."""
    addresses: list[str] = []
    for port in range(12379, 32768):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        addresses.append(f"127.0.0.1:{port}")
        if len(addresses) == count:
            return addresses
    raise RuntimeError(f"found {len(addresses)} free ports, expected {count}")


def wait_for_leader(addresses: list[str]) -> str:
    def list_leaders() -> list[str]:
        return [address for address in addresses if fetch_metrics(address).get("etcd_server_is_leader")]

    return str(wait_until(list_leaders, "etcd has a leader", START_TIMEOUT_SECONDS)[0])


def build_member_options(index: int, directory: Path, client: str, peer_addresses: list[str]) -> list[str]:
    members = ",".join(f"m{number}=http://{address}" for number, address in enumerate(peer_addresses))
    peer = peer_addresses[index]
    return [f"--name=m{index}", f"--data-dir={directory}/m{index}", f"--initial-cluster={members}",
            f"--listen-client-urls=http://{client}", f"--advertise-client-urls=http://{client}",
            f"--listen-peer-urls=http://{peer}", f"--initial-advertise-peer-urls=http://{peer}",
            *TUNING_FLAGS]


def measure_etcd(puts_per_request: int, concurrency: int, duration: float, payload: str) -> Report:
    """Starts a new cluster, writes to its leader, and returns the report of etcd-load."""
    addresses = find_free_addresses(2 * MEMBER_COUNT)
    client_addresses, peer_addresses = addresses[:MEMBER_COUNT], addresses[MEMBER_COUNT:]
    with tempfile.TemporaryDirectory(prefix="lemark-etcd-") as directory, ExitStack() as processes:
        for index, client in enumerate(client_addresses):
            options = build_member_options(index, Path(directory), client, peer_addresses)
            process = processes.enter_context(
                subprocess.Popen(["etcd", *options], env=os.environ | TUNING_ENVIRONMENT))
            processes.callback(process.kill)
        leader_address = wait_for_leader(client_addresses)
        report = run_json_command(
            BIN_DIRECTORY / "etcd-load", "--address", leader_address, "--duration", duration,
            "--puts-per-request", puts_per_request, "--concurrency", concurrency,
            *(["--random"] if payload == "random" else []))
    return report
