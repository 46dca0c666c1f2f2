"""A temporary Lemark cluster on this host, and `lemark bench` runs against it."""

import json
import re
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness.common import BIN_DIRECTORY, Report, require_disk_space, run_json_command
from harness.usage import measure_usage, read_peak_memory_mb

LEMARK = BIN_DIRECTORY / "lemark"
# A stored transfer's size apart from its payload, roughly.
STORED_OVERHEAD_BYTES = 80


@dataclass(frozen=True)
class Load:
    rate: float
    duration: float
    payload: str = "xml"
    payload_bytes: int = 1024
    arguments: tuple[str, ...] = ()

    def estimate_stored_bytes(self) -> float:
        compression_ratio = 5 if self.payload == "xml" else 1
        return self.rate * self.duration * (STORED_OVERHEAD_BYTES + self.payload_bytes / compression_ratio)


def check_report(report: Report, *, allow_silent_replicas: bool) -> None:
    """A miss is a result. A wrong answer, or a run without the live validator's approval, raises."""
    accepted_verdicts = ("valid", "partial", "incomplete") if allow_silent_replicas else ("valid",)
    if not report["balances_correct"] or report["validator_verdict"] not in accepted_verdicts:
        raise RuntimeError(f"lemark bench found an error: {report}")


def validate_traces(cluster_directory: Path) -> None:
    verdict = run_json_command(LEMARK, "trace", "validate", cluster_directory / "traces", "--json")
    if not verdict["valid"] or verdict["lost_event_count"] != 0 or verdict["lost_windows"]:
        raise RuntimeError(f"the traces do not validate: {verdict}")


class BenchRun:
    """A running `lemark bench`."""

    def __init__(self, directory: Path, load: Load) -> None:
        command = [LEMARK, "bench", "--directory", directory, "--json", "--rate", load.rate, "--duration",
                   load.duration, "--payload", load.payload, "--payload-bytes", load.payload_bytes]
        self.process = subprocess.Popen([*map(str, command), *load.arguments], stdout=subprocess.PIPE,
                                        stderr=subprocess.PIPE, text=True)

    def wait_for_load(self) -> None:
        """Returns at the schedule's first progress line, which comes one second into it."""
        assert self.process.stderr is not None
        line = ""
        for line in self.process.stderr:
            if " offered, " in line:
                return
        raise RuntimeError(f"lemark bench ended before its first progress line: {line}")

    def wait_for_report(self) -> Report:
        output, errors = self.process.communicate()
        if not output:
            raise RuntimeError(f"lemark bench failed: {errors}")
        report: Report = json.loads(output)
        # A benchmark may have killed or paused replicas. start_cluster validates their whole traces later.
        check_report(report, allow_silent_replicas=True)
        return report


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.bench_runs: list[BenchRun] = []

    def run_command(self, *arguments: object) -> None:
        command = [LEMARK, *arguments, "--directory", self.directory]
        subprocess.run([str(word) for word in command], stdout=subprocess.DEVNULL, check=True)

    def change_configuration(self, *actions: object) -> None:
        """`actions` are options of `lemark governance propose`."""
        proposal_path = self.directory / "proposal.toml"
        self.run_command("governance", "propose", *actions, "--output", proposal_path)
        for governor in ("governor1", "governor2"):
            self.run_command("governance", "sign", proposal_path, "--as", governor)
        self.run_command("governance", "submit", proposal_path)
        proposal_path.unlink()

    def list_bics(self) -> list[str]:
        genesis = tomllib.loads((self.directory / "genesis.toml").read_text())
        return [member["bic"] for member in genesis["members"]]

    @contextmanager
    def start_gateway(self, config_path: Path | None = None) -> Iterator[tuple[str, str]]:
        """Yields the address and the token of bank01's gateway."""
        token_path = self.directory / "token"
        ledger_option = ("--config", config_path) if config_path else ("--directory", self.directory)
        command = [LEMARK, "gateway", *ledger_option, "--member=bank01", "--port=0",
                   "--token-file", token_path]
        with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as gateway:
            try:
                assert gateway.stdout is not None
                (address,) = re.findall("http://([^,]+)", gateway.stdout.readline())
                yield address, token_path.read_text().strip()
            finally:
                gateway.terminate()

    def get_replicas(self) -> list[Report]:
        status = run_json_command(LEMARK, "cluster", "status", "--directory", self.directory, "--json")
        return list(status["replicas"])

    def get_leader(self) -> Report:
        return max((replica for replica in self.get_replicas() if replica["role"] == "leader"),
                   key=lambda replica: int(replica["term"]))

    def start_bench(self, load: Load) -> BenchRun:
        self.bench_runs.append(BenchRun(self.directory, load))
        return self.bench_runs[-1]

    def measure_load(self, load: Load) -> Report:
        """Returns the report of `lemark bench`, with the resources used and the count of new terms."""
        pids = {replica["id"]: replica["pid"] for replica in self.get_replicas()}
        require_disk_space(len(pids) * load.estimate_stored_bytes())
        leader = self.get_leader()
        run = self.start_bench(load)
        run.wait_for_load()
        usage = measure_usage(pids | {"bench": run.process.pid}, max(load.duration - 1.5, 0.1))
        return run.wait_for_report() | usage | {
            "leader": leader["id"],
            "new_term_count": self.get_leader()["term"] - leader["term"],
            "replica_memory_mb": max(map(read_peak_memory_mb, pids.values())),
        }


@contextmanager
def start_cluster(replica_count: int = 7, settings: tuple[str, ...] = (),
                  options: tuple[object, ...] = ()) -> Iterator[Cluster]:
    """On exit, stops the cluster, raises unless its traces are valid and complete, and deletes its data."""
    with tempfile.TemporaryDirectory(prefix="lemark-benchmark-") as parent_directory:
        cluster = Cluster(Path(parent_directory) / "cluster")
        try:
            cluster.run_command("cluster", "up", "--replicas", replica_count, *options,
                                *(f"--set={setting}" for setting in settings))
            yield cluster
        finally:
            for run in cluster.bench_runs:
                run.process.kill()
            cluster.run_command("cluster", "down")
        validate_traces(cluster.directory)
