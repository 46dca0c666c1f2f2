"""One run, as one host sees it."""

import argparse
import signal
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from multisite.cases import Case
from multisite.exchange import Exchange
from multisite.layout import Host, Layout

STOP_TIMEOUT_SECONDS = 5


@dataclass(frozen=True)
class Point:
    """What a run measures."""

    case: Case
    system: str  # The name of a build, or `etcd`.
    load: int  # Transfers per second, or etcd's outstanding requests.


@dataclass
class Run:
    options: argparse.Namespace
    layout: Layout
    host: Host
    point: Point
    exchange: Exchange
    directory: Path  # Deleted after the run.
    log_prefix: Path
    resources: ExitStack = field(default_factory=ExitStack)
    start_time: float = 0  # Of the load, on the monotonic clock.

    def get_program(self, name: str) -> Path:
        return Path(self.options.builds[self.point.system], name)

    def get_log_path(self, name: str) -> Path:
        return Path(f"{self.log_prefix}-{name}.log")

    def describe_exit(self, log_name: str, process: subprocess.Popen[str]) -> str:
        log_tail = self.get_log_path(log_name).read_text(errors="replace")[-600:]
        return f"{log_name} exited with status {process.wait()}: {log_tail}"

    def start_process(self, log_name: str, *command: object, **options: Any) -> subprocess.Popen[str]:
        """The process is stopped at the end of the run."""
        with self.get_log_path(log_name).open("a") as log_file:
            options.setdefault("stdout", log_file)
            process = subprocess.Popen(list(map(str, command)), stderr=log_file, text=True, **options)
        self.resources.enter_context(process)
        self.resources.callback(stop_process, process)
        return process

    def run_lemark(self, *arguments: object, check: bool = True) -> str:
        """Runs the measured build's `lemark` in the run's directory, and returns its output."""
        command = [str(word) for word in (self.get_program("lemark"), *arguments)]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        if result.returncode != 0 and (check or not result.stdout):
            raise RuntimeError(f"{' '.join(command)} exited with status {result.returncode}: {result.stderr}")
        return result.stdout

    def run_as_operator(self, *arguments: object, check: bool = True) -> str:
        return self.run_lemark(*arguments, "--directory=.", f"--as=operator-{self.host.name}", check=check)

    def sleep_until(self, load_seconds: float) -> None:
        time.sleep(max(self.start_time + load_seconds - time.monotonic(), 0))


def stop_process(process: subprocess.Popen[str]) -> None:
    process.terminate()
    process.send_signal(signal.SIGCONT)
    try:
        process.wait(STOP_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
