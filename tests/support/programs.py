"""Runs the built programs."""

import json
import os
import random
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path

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


def find_free_port():
    """Returns a loopback port that is free now, below the kernel's ephemeral range."""
    for port in random.sample(range(10_000, 32_768), 100):
        with socket.socket() as probe, suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return port
    raise OSError("none of 100 random ports is free")
