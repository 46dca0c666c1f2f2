"""Creates a ledger as docs/deployment.md does. No private key leaves its host."""

import json
import os
import secrets
import signal
import subprocess

from harness.common import Report, fetch_metrics, wait_until
from multisite.generators import list_local_members
from multisite.layout import Port, format_member_name
from multisite.run import Run

HEALTH_TIMEOUT_SECONDS = 300
STATUS_METRICS = ("is_leader", "term", "commit_index", "peak_resident_bytes")


def create_keys(run: Run) -> dict[str, str]:
    """Returns the public files of this host's parties, by name."""
    host = run.host
    for name in ("keys", "public"):
        (run.directory / name).mkdir()
    parties = [["operator", f"operator-{host.name}"]]
    parties += [["member", format_member_name(number, run.point.case.members), f"--bic=BANKXX0{number:04}"]
                for number in list_local_members(run)]
    if host == run.layout.coordinator:
        parties += [["governor", "governor"], ["validator", "validator"]]
    for role, name, *options in parties:
        run.run_lemark("keygen", role, "--name", name, f"--key=keys/{name}.pem", f"--output=public/{name}",
                       *options)
    if host in run.layout.replica_hosts:
        run.run_lemark("keygen", "replica", "--name", host.name, "--site", host.site,
                       "--peer-address", host.format_address(Port.PEER),
                       "--client-address", host.format_address(Port.CLIENT),
                       "--signer-directory=signer", f"--output=public/{host.name}")
    return {path.name: path.read_text() for path in (run.directory / "public").iterdir()}


def distribute_genesis(run: Run) -> None:
    files_by_host = run.exchange.report_value("keys", create_keys(run))
    genesis = None
    if run.host == run.layout.coordinator:
        files = sorted(file for files in files_by_host.values() for file in files.items())
        paths = [run.directory / f"public/{index}.toml" for index in range(len(files))]
        for path, (_, text) in zip(paths, files):
            path.write_text(text)
        run.run_lemark("genesis", "assemble", *paths, f"--origin=benchmark.example/{secrets.token_hex(4)}",
                       "--governor-threshold=1", "--currency=EUR:2", "--debit-cap=EUR=10000000000",
                       "--output=assembled.toml")
        genesis = (run.directory / "assembled.toml").read_text()
    texts = run.exchange.share_value("genesis", genesis)
    (run.directory / "genesis.toml").write_text(texts[run.layout.coordinator.name])


def start_validator(run: Run) -> None:
    run.start_process("validator", run.get_program("lemark"), "validator", "run", "--genesis=genesis.toml",
                      "--key=keys/validator.pem", "--state-directory", run.directory / "validator",
                      "--listen", run.host.format_address(Port.VALIDATOR), cwd=run.directory)


def fetch_verdict(run: Run) -> Report:
    """The live validator's report on every event that the replicas have recorded."""
    address = run.layout.coordinator.format_address(Port.VALIDATOR)
    report: Report = json.loads(
        run.run_as_operator("validator", "status", "--json", "--validator", address, check=False))
    return report


class Replica:
    """The replica of this host."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self._config_path = run.directory / "lemarkd.toml"
        self._process: subprocess.Popen[str] | None = None
        self.slow_sync_path = run.directory / "slow-sync"

    def write_config(self) -> None:
        run = self._run
        settings = {
            "replica": run.host.name, "genesis": "genesis.toml", "data_directory": "data",
            "signer_directory": "signer", "trace_directory": f"traces/{run.host.name}",
            "monitoring_listen_address": run.host.format_address(Port.METRICS),
            "validator_address": run.layout.coordinator.format_address(Port.VALIDATOR)}
        lines = [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
        lines += [line for build, line in run.options.settings if build == run.point.system]
        self._config_path.write_text("\n".join(lines) + "\n")
        if run.point.case.loses_power:
            os.sync()

    def start_process(self) -> None:
        """Starts the replica, or resumes it if it is paused."""
        run = self._run
        if self._process is not None:
            return self.send_signal(signal.SIGCONT)
        environment = dict(os.environ)
        if run.point.case.fault in ("slow-sync", "chain"):
            environment["LD_PRELOAD"] = str((run.options.tools / "libslow_sync.so").resolve(strict=True))
            environment["LEMARK_SLOW_SYNC_FILE"] = str(self.slow_sync_path)
        self._process = run.start_process(run.host.name, run.get_program("lemarkd"), "--config",
                                          self._config_path, env=environment)

    def is_stopped(self) -> bool:
        return self._process is None

    def send_signal(self, number: signal.Signals) -> None:
        assert self._process is not None
        self._process.send_signal(number)

    def kill_process(self) -> None:
        assert self._process is not None
        self._process.kill()
        self._process.wait()
        self._process = None

    def fetch_metrics(self) -> dict[str, float]:
        """The names lack `lemark_`. Raises if the replica has exited by itself."""
        if self._process is None:
            return {}
        if self._process.poll() is not None:
            raise RuntimeError(self._run.describe_exit(self._run.host.name, self._process))
        metrics = fetch_metrics(self._run.host.format_address(Port.METRICS))
        return {name.removeprefix("lemark_"): value for name, value in metrics.items()}

    def fetch_status(self) -> dict[str, float]:
        metrics = self.fetch_metrics()
        return {name: metrics.get(name, 0) for name in STATUS_METRICS}

    def wait_until_healthy(self) -> None:
        wait_until(lambda: self.fetch_metrics().get("is_healthy"), f"{self._run.host.name} is healthy",
                   HEALTH_TIMEOUT_SECONDS)


def find_leader(statuses: Report) -> str:
    """`statuses` maps host names to results of Replica.fetch_status or None. Returns "" without a leader."""
    leaders = [(status["term"], name) for name, status in statuses.items() if status and status["is_leader"]]
    return max(leaders)[1] if leaders else ""
