"""Runs the built programs."""

import fcntl
import json
import os
import random
import shutil
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).parents[2]
BIN_DIRECTORY = Path(
    os.environ.get("LEMARK_BIN_DIRECTORY", SOURCE_DIRECTORY / "build/release/bin")
).absolute()
# scripts/test.sh unpacks it.
PROMTOOL_PATH = SOURCE_DIRECTORY / "build/prometheus/usr/bin/promtool"
# Only a hung test reaches this, even under a sanitizer on a busy machine.
TIMEOUT_SECONDS = 120
PORT_BLOCK_SIZE = 40
PROCESS_RESERVATIONS = ExitStack()
UNUSED_RESERVED_PORTS = []


def run_program(name, *arguments, check=True, timeout=TIMEOUT_SECONDS, **options):
    """Returns the CompletedProcess, with text output. With `check`, a non-zero exit fails the test."""
    command = [str(part) for part in (BIN_DIRECTORY / name, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options)
    assert not check or result.returncode == 0, f"{' '.join(command)}\n{result.stdout}{result.stderr}"
    return result


def run_lemark(*arguments, **options):
    return run_program("lemark", *arguments, **options)


def run_lemark_json(*arguments, **options):
    return json.loads(run_lemark(*arguments, "--json", **options).stdout)


def wait_until(get_value, description, timeout=TIMEOUT_SECONDS):
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout after {timeout} s waiting until {description}"
        time.sleep(0.02)
    return value


@contextmanager
def reserve_ports(count):
    """Yields `count` consecutive free ports that no concurrent test gets, also while they are unbound.

    The first port of a block stays bound as the block's lock. `lemark cluster up` draws its default ports
    from 10000 upwards, and the ephemeral range is above those.
    """
    assert count < PORT_BLOCK_SIZE, f"count {count} must be less than {PORT_BLOCK_SIZE}"
    lock_ports = range(2000, 10000, PORT_BLOCK_SIZE)
    for lock_port in random.sample(lock_ports, len(lock_ports)):
        ports = range(lock_port + 1, lock_port + 1 + count)
        with ExitStack() as stack:
            try:
                stack.enter_context(socket.create_server(("127.0.0.1", lock_port)))
                for port in ports:
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield ports
            return
    pytest.fail(f"no block of {count} ports is free")


def find_free_ports(count):
    """Returns consecutive ports that stay reserved until this process exits. Small counts share a block."""
    if len(UNUSED_RESERVED_PORTS) < count:
        block = reserve_ports(max(count, PORT_BLOCK_SIZE - 1))
        UNUSED_RESERVED_PORTS[:] = PROCESS_RESERVATIONS.enter_context(block)
    return [UNUSED_RESERVED_PORTS.pop(0) for _ in range(count)]


def install_conda_program(package_name, program_name):
    """Installs a conda-forge package under build/, once, and returns the path of its program."""
    prefix = SOURCE_DIRECTORY / "build" / package_name
    prefix.parent.mkdir(exist_ok=True)
    with open(prefix.with_suffix(".lock"), "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (prefix / "bin" / program_name).exists():
            if not shutil.which("micromamba"):
                assert os.environ.get("CI") != "true", "micromamba is required when CI=true"
                pytest.skip(f"micromamba is not installed, so {package_name} is unavailable")
            subprocess.run(
                ["micromamba", "create", "-qy", "-p", prefix, "-c", "conda-forge", package_name], check=True
            )
    return prefix / "bin" / program_name
