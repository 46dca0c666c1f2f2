"""Runs a replica on a copy of a ledger of tests/fixtures."""

import json
import subprocess
import urllib.error
from contextlib import contextmanager

from support.governance import generate_replica_key, sign_proposal
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, find_free_ports, run_lemark, wait_until


def find_free_addresses():
    """Returns a peer, a client and a monitoring address."""
    return [f"127.0.0.1:{port}" for port in find_free_ports(3)]


def is_monitoring(cluster, name):
    try:
        return cluster.fetch_page(name, "/metrics")[0] == 200
    except urllib.error.URLError:
        return False


@contextmanager
def run_replica(cluster, name, addresses, expected_verdict, archives=()):
    """Runs lemarkd on `addresses`, since the ports in the stored genesis file may be in use."""
    config = {
        "replica": name,
        "genesis": "../genesis.toml",
        "data_directory": f"../data/{name}",
        "signer_directory": f"../signers/{name}",
        "trace_directory": f"../traces/{name}",
        "history.allow_local_archives": True,
        **{
            f"{kind}_listen_address": address
            for kind, address in zip(("peer", "client", "monitoring"), addresses)
        },
    }
    config_path = cluster.get_config_path(name)
    config_path.parent.mkdir(exist_ok=True)
    lines = [f"{key} = {json.dumps(value)}\n" for key, value in config.items()]
    config_path.write_text("".join(lines + [f'[[archives]]\ndirectory = "{path}"\n' for path in archives]))
    with subprocess.Popen([BIN_DIRECTORY / "lemarkd", "--config", config_path]) as process:
        try:
            wait_until(lambda: process.poll() is not None or is_monitoring(cluster, name), f"{name} starts")
            yield
        finally:
            process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == 0
    report = cluster.validate_traces()
    assert report["verdict"] == expected_verdict and report["lost_windows"] == [], report


def recover_replica(stored, *options):
    """Replaces r0, whose copied signer state counts as lost, by r1. Returns the addresses of r1."""
    directory = stored.directory
    addresses = find_free_addresses()
    generate_replica_key(directory / "signers/r1", directory / "r1.toml", "site1", *addresses[:2])
    proposal_path = directory / "recovery.toml"
    run_lemark(
        *("recovery", "prepare", "--genesis", stored.genesis_path, "--source", directory / "data/r0"),
        *("--replica", directory / "r1.toml", "--data-directory", directory / "data/r1"),
        *("--output", proposal_path, "--allow-site-majority", *options),
    )
    sign_proposal(stored, proposal_path)
    run_lemark(
        *("recovery", "finish", proposal_path, "--genesis", stored.genesis_path),
        *("--output", directory / "history.txt"),
    )
    return addresses
