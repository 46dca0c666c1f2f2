"""A cluster of real processes, driven through `lemark cluster`. Replicas are named "r0", "r1" and so on."""

import contextlib
import fcntl
import glob
import json
import os
import re
import select
import shutil
import signal
import struct
import subprocess
import tomllib
import urllib.error
import urllib.request

from prometheus_client.parser import text_string_to_metric_families

import lemark
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, run_lemark, run_lemark_json, wait_until

FLOCK_FORMAT = "hhqqi"
CRASH_PATTERN = re.compile(r"Sanitizer|runtime error:|check failed:|terminate called")


def format_settings(settings):
    return [f"--set={key}={json.dumps(value)}" for key, value in (settings or {}).items()]


def fetch_page(address, path):
    """Returns the HTTP status code and the body."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{address}{path}", timeout=TIMEOUT_SECONDS) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.genesis_path = directory / "genesis.toml"
        # Processes that the test stopped, or expects to exit. Any other missing process fails the test.
        self.stopped_names = set()
        # Set it if the test simulates a power loss or destroys a trace.
        self.allow_lost_events = False
        # Set it if the test removes or restores a trace anchor, but loses no event.
        self.allow_unconfirmed_tails = False
        # Set it if the test provokes an answer that fails the replica's own check.
        self.expect_withheld_answers = False
        # Set it if the test provokes a violation; it then checks validate_traces() itself.
        self.expect_violation = False
        self._clients = []
        self._commands = []

    def run_command(self, *arguments, **options):
        """Runs `lemark ARGUMENTS --directory D`. Pass check=False to allow a failure."""
        return run_lemark(*arguments, "--directory", self.directory, **options)

    def run_json(self, *arguments, **options):
        return run_lemark_json(*arguments, "--directory", self.directory, **options)

    def start_command(self, *arguments, config_path=None):
        """Starts `lemark ARGUMENTS --directory D` with piped output. Teardown kills it if it still runs."""
        ledger_option = ("--config", config_path) if config_path else ("--directory", self.directory)
        command = [str(part) for part in (BIN_DIRECTORY / "lemark", *arguments, *ledger_option)]
        self._commands.append(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        )
        return self._commands[-1]

    def connect_client(self, name, timeout=TIMEOUT_SECONDS):
        """Returns a Python client of the party `name`, which teardown closes."""
        self._clients.append(lemark.Client.from_directory(self.directory, name, timeout))
        return self._clients[-1]

    def start_all(self, *options, settings=None):
        """Creates the cluster if it is new, starts every stopped process, and waits until all are healthy."""
        self.run_command("cluster", "up", "--timeout", TIMEOUT_SECONDS, *options, *format_settings(settings))
        self.stopped_names.clear()

    def stop_all(self):
        self.stopped_names.update(["validator", *self.get_replica_names()])
        self.run_command("cluster", "down")

    def start_replica(self, name, settings=None, program=None):
        """Returns once the replica answers. `name` may also be "validator"."""
        options = [*format_settings(settings), *(["--program", program] if program else [])]
        self.run_command("cluster", "start", "--replica", name, "--timeout", TIMEOUT_SECONDS, *options)
        self.stopped_names.discard(name)

    def stop_replica(self, name):
        """Sends SIGTERM, and waits for the exit."""
        self.stopped_names.add(name)
        self.run_command("cluster", "stop", "--replica", name)

    def kill_replicas(self, *names):
        """Sends SIGKILL to all, and then waits for their exits."""
        self.stopped_names.update(names)
        descriptors = [os.pidfd_open(self.get_pid(name)) for name in names]
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        for descriptor in descriptors:
            select.select([descriptor], [], [], TIMEOUT_SECONDS)
            os.close(descriptor)

    def pause_replica(self, name):
        os.kill(self.get_pid(name), signal.SIGSTOP)

    def resume_replica(self, name):
        os.kill(self.get_pid(name), signal.SIGCONT)

    def get_pid(self, name):
        """Returns None if the process is not running."""
        with open(self.directory / "run" / f"{name}.lock") as lock_file:
            request = struct.pack(FLOCK_FORMAT, fcntl.F_WRLCK, 0, 0, 0, 0)
            lock_type, *_, pid = struct.unpack(FLOCK_FORMAT, fcntl.fcntl(lock_file, fcntl.F_GETLK, request))
        return None if lock_type == fcntl.F_UNLCK else pid

    def get_replica_names(self):
        """The replicas that have been started."""
        return sorted(
            (path.stem for path in self.directory.glob("run/r*.lock")), key=lambda name: int(name[1:])
        )

    def get_replicas(self):
        """The replicas of `cluster status`, by name. A paused replica delays this by two seconds."""
        return {replica["id"]: replica for replica in self.run_json("cluster", "status")["replicas"]}

    def wait_for_leader(self, excluded=()):
        def find_leader():
            leader = self.run_json("cluster", "status")["leader"]
            return leader not in excluded and leader

        return wait_until(find_leader, "a replica leads")

    def wait_until_healthy(self, *names):
        """Waits for `names`, by default every replica that the test has not stopped."""

        def are_all_healthy():
            replicas = self.get_replicas()
            return all(replicas[name]["is_healthy"] for name in names or replicas.keys() - self.stopped_names)

        wait_until(are_all_healthy, f"{names or 'all replicas'} are healthy")

    def get_config_path(self, name):
        return self.directory / "config" / f"{name}.toml"

    def fetch_page(self, name, path):
        config = tomllib.loads(self.get_config_path(name).read_text())
        return fetch_page(
            config["metrics_address" if name == "validator" else "monitoring_listen_address"], path
        )

    def get_metric(self, name, metric_name, **labels):
        """The sum of the samples that have `labels`."""
        return sum(
            sample.value
            for family in text_string_to_metric_families(self.fetch_page(name, "/metrics")[1])
            for sample in family.samples
            if sample.name == metric_name and labels.items() <= sample.labels.items()
        )

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def validate_traces(self):
        return run_lemark_json("trace", "validate", self.directory / "traces", check=False)

    def tear_down(self):
        """Stops everything, and fails on a crash, a withheld answer or traces that do not validate."""
        for command in self._commands:
            command.kill()
            command.communicate()
        for client in self._clients:
            client.close()
        names = [path.stem for path in self.directory.glob("run/*.lock")]
        if not names:
            return
        exited_names = [name for name in names if name not in self.stopped_names and not self.get_pid(name)]
        self.stop_all()
        for directory in self.directory.glob("signers/*"):
            for path in glob.glob(f"/dev/shm/lemark-signer-{directory.lstat().st_ino}-*"):
                with contextlib.suppress(OSError):
                    os.unlink(path)
        for name in names:
            log = self.read_log(name)
            assert name not in exited_names and not CRASH_PATTERN.search(
                log
            ), f"{name} crashed:\n{log[-8000:]}"
            assert self.expect_withheld_answers or "withheld an answer" not in log, f"{name}:\n{log[-8000:]}"
        if not self.expect_violation:
            report = self.validate_traces()
            allow_partial = self.allow_lost_events or self.allow_unconfirmed_tails
            assert report["valid"] or (allow_partial and report["verdict"] == "partial"), report
            assert report["event_count"] > 0, report
            assert self.allow_lost_events or report["lost_event_count"] == 0, report
            assert allow_partial or not report["lost_windows"], report
        # Preallocated segments would otherwise fill the disk, because pytest keeps its last runs.
        shutil.rmtree(self.directory / "data")
