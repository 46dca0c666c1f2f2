"""Options, subprocesses and summaries of the benchmark scripts."""

import argparse
import importlib
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

Report = dict[str, Any]

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("LEMARK_BIN_DIRECTORY", SOURCE_DIRECTORY / "build/release/bin"))
PYTHON_DIRECTORY = Path(os.environ.get("LEMARK_PYTHON_DIRECTORY", SOURCE_DIRECTORY / "sdk/python"))


def import_client_package() -> Any:
    sys.path.insert(0, str(PYTHON_DIRECTORY))
    return importlib.import_module("lemark")


def create_parser(description: str | None, duration_seconds: float) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        epilog="Data goes under $TMPDIR and is deleted. The last line of output is a JSON summary.")
    parser.add_argument("--duration", type=float, default=duration_seconds, help="seconds of each run")
    parser.add_argument("--runs", type=int, default=3, help="runs of each case, each on a new cluster")
    return parser


def run_json_command(*command: object) -> Report:
    """Returns the JSON that `command` prints, and raises if its exit status is not 0."""
    result = subprocess.run([str(word) for word in command], stdout=subprocess.PIPE, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with status {result.returncode}: {result.stdout}")
    report: Report = json.loads(result.stdout)
    return report


def fetch_metrics_page(address: str) -> str:
    """Returns "" if the server does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}/metrics", timeout=1) as response:
            return str(response.read().decode())
    except OSError:
        return ""


def fetch_metrics(address: str) -> dict[str, float]:
    """Returns the samples without labels of a /metrics page, or none if the server does not answer."""
    samples = re.findall(r"(?m)^(\w+) (\S+)$", fetch_metrics_page(address))
    return {name: float(value) for name, value in samples}


def wait_until(get_value: Callable[[], Any], description: str, timeout_seconds: float) -> Any:
    """Returns the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout after {timeout_seconds} s waiting until {description}")
        time.sleep(0.1)
    return value


def require_disk_space(byte_count: float) -> None:
    free_bytes = shutil.disk_usage(tempfile.gettempdir()).free
    if byte_count > 0.8 * free_bytes:
        raise SystemExit(f"the run would write {byte_count / 1e9:.0f} GB, but {tempfile.gettempdir()} has "
                         f"{free_bytes / 1e9:.0f} GB free; lower --duration or set TMPDIR")


def summarize_runs(runs: Sequence[Report], maximized: Sequence[str], minimized: Sequence[str]) -> Report:
    """Gives [median, worst] for each key. Higher is better for `maximized`, and lower for `minimized`."""
    summary = {}
    for key in [*maximized, *minimized]:
        values = [run[key] for run in runs]
        worst = min(values) if key in maximized else max(values)
        summary[key] = [round(statistics.median(values), 2), round(worst, 2)]
    return summary


def print_run(label: str, report: Report) -> None:
    print(label, json.dumps(report), file=sys.stderr, flush=True)


def print_summary(options: argparse.Namespace, summary: Report) -> None:
    method = {"cores": os.cpu_count(), "duration_seconds": options.duration, "runs": options.runs}
    print(json.dumps(method | summary, separators=(",", ":")))
