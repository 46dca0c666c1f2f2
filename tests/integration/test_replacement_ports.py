"""`lemark cluster replace` draws no port of a stopped process. This file also runs as the test's script."""

import os
import resource
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from support.programs import TIMEOUT_SECONDS, run_lemark

DRAWN_PORTS = range(10_000, 11_000)


def replace_with_few_free_ports(directory):
    """Only 5 ports are unassigned, against 8 of stopped processes."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(f"{DRAWN_PORTS.stop} 60000")
    # As a minute after the stop.
    Path("/proc/sys/net/ipv4/tcp_max_tw_buckets").write_text("0")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    listeners = [socket.create_server(("127.0.0.1", port)) for port in DRAWN_PORTS[3 * 5 + 2 + 5 :]]

    def run_cluster_command(*arguments):
        run_lemark("cluster", *arguments, "--directory", directory, "--timeout", TIMEOUT_SECONDS // 2)

    try:
        run_cluster_command("up", "--replicas", 5, "--base-port", DRAWN_PORTS.start)
        for name in ("r3", "r4", "validator"):
            run_lemark("cluster", "stop", "--replica", name, "--directory", directory)
        run_cluster_command("replace", "--replica", "r4")
        run_cluster_command("up")
    finally:
        run_lemark("cluster", "down", "--directory", directory)
        for listener in listeners:
            listener.close()


def test_replacement_takes_no_port_of_a_stopped_process(tmp_path):
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        pytest.skip("a network namespace requires root")
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command = ["unshare", "--net", sys.executable, __file__, tmp_path / "cluster"]
    subprocess.run(command, env=environment, check=True)


if __name__ == "__main__":
    replace_with_few_free_ports(sys.argv[1])
