"""Runs the built programs."""

import fcntl
import json
import os
import random
import shutil
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).parents[2]
BIN_DIRECTORY = Path(
    os.environ.get("LEMARK_BIN_DIRECTORY", SOURCE_DIRECTORY / "build/release/bin")
).absolute()
# Only a hung test reaches this, even under a sanitizer on a busy machine.
TIMEOUT_SECONDS = 120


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


def find_free_ports(count):
    """Returns ports below the ephemeral range."""
    ports = []
    with ExitStack() as stack:
        while len(ports) < count:
            candidate = stack.enter_context(socket.socket())
            try:
                candidate.bind(("127.0.0.1", random.randrange(2000, 10000)))
            except OSError:
                continue
            ports.append(candidate.getsockname()[1])
    return ports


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
