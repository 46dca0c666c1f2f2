"""Runs `lemark-adversary` and a verified load against a cluster of the test's own."""

import json
import subprocess
import threading
from contextlib import contextmanager
from datetime import datetime, timezone

import grpc

from fault.check_records import check_record_files
from lemark import Transfer, UnavailableError, Verifier
from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, run_lemark, wait_until
from support.raw_client import RawClient

BATCH_TRANSFER_COUNT = 20


@contextmanager
def start_adversary(cluster, position, *options):
    """Yields the process, which must not exit by itself."""
    target = () if "--config" in options else ("--directory", cluster.directory)
    command = [BIN_DIRECTORY / "lemark-adversary", position, *target, *options]
    log_path = cluster.directory / "logs" / "adversary.log"
    with open(log_path, "a") as log, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as process:
        try:
            yield process
            assert process.poll() in (None, 0), log_path.read_text()[-4000:]
        finally:
            process.kill()


def run_audit(cluster, *arguments):
    result = run_lemark("audit", "--genesis", cluster.genesis_path, *arguments, "--json", check=False)
    assert result.stdout, result.stderr
    return json.loads(result.stdout)


def transfer_leadership(cluster, name):
    cluster.run_command("replica", "transfer-leadership", "--to", name, "--timeout", 3, check=False)


def count_events(cluster, names, event):
    return sum(cluster.get_metric(name, "lemark_events_total", event=event) for name in names)


@contextmanager
def check_client_history(cluster):
    """Records requests of bank03 and bank04 during the block, and checks them against the promises."""
    path = cluster.directory / "history.jsonl"
    options = ("--members", "bank03", "bank04", "--accounts", 10, "--rate", 300, "--read-fraction", 0.3)
    bench = cluster.start_command(
        "bench", *options, "--duration", 4, "--timeout", 90, "--record", path, "--json"
    )
    wait_until(lambda: bench.poll() is not None or path.exists(), "the benchmark has started")
    yield
    # Its exit status also reflects violations that the validator charges to the adversary.
    output, errors = bench.communicate(timeout=TIMEOUT_SECONDS)
    assert output, errors
    summary = json.loads(output)
    assert summary["receipted_count"] == summary["offered_count"] > 0, summary
    report = check_record_files([path], Verifier.load_files(cluster.genesis_path, None), True)
    assert report["valid"], report


class Load:
    """Pays one minor unit from bank01 to bank02 in a loop. The client library verifies every receipt."""

    def __init__(self, cluster, expects_fork=False):
        self.cluster = cluster
        self._expects_fork = expects_fork
        self.client = cluster.connect_client("bank01")
        self.receipts = []
        self._failure = None
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._submit_batches, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, exception_type, *details):
        self._is_stopped.set()
        if self._expects_fork:
            # No replica answers the last batch.
            self.client.close()
        if exception_type is None:
            self._thread.join(TIMEOUT_SECONDS)
            is_unanswered = self._expects_fork and isinstance(self._failure, UnavailableError)
            assert (self._failure is None or is_unanswered) and not self._thread.is_alive(), self._failure

    def _submit_batches(self):
        try:
            while not self._is_stopped.wait(0.005):
                now = datetime.now(timezone.utc)
                numbers = range(len(self.receipts), len(self.receipts) + BATCH_TRANSFER_COUNT)
                transfers = [
                    Transfer(f"load-{number}", "bank01", "bank02", 1, "EUR", now) for number in numbers
                ]
                self.receipts += [answer.receipt for answer in self.client.submit_transfers(transfers)]
        except Exception as error:
            self._failure = error

    def wait_for_batches(self, batch_count=10):
        expected_count = len(self.receipts) + batch_count * BATCH_TRANSFER_COUNT
        wait_until(lambda: self._failure or len(self.receipts) >= expected_count, "transfers settle")
        assert self._failure is None

    def save_receipts(self):
        """Returns a directory with the last receipt of each batch."""
        directory = self.cluster.directory / "receipts"
        directory.mkdir(exist_ok=True)
        for number, receipt in enumerate(self.receipts[BATCH_TRANSFER_COUNT - 1 :: BATCH_TRANSFER_COUNT]):
            (directory / str(number)).write_text(receipt.format_text())
        return directory

    def verify_ledger(self, names):
        """Stops the cluster, and requires that the replicas `names` hold every receipt."""
        assert self.client.get_balance("bank01", "EUR").balance_minor == -len(self.receipts)
        self.cluster.wait_until_healthy(*names)
        self.cluster.stop_all()
        directories = [self.cluster.directory / "data" / name for name in names]
        audit = run_audit(self.cluster, *directories, "--receipts", self.save_receipts())
        assert audit["problems"] == []
        assert max(entry["transfer_count"] for entry in audit["directories"]) >= len(self.receipts)
        return audit


def get_status(cluster, name):
    client = RawClient(cluster, name, "operator")
    with client.channel:
        grpc.channel_ready_future(client.channel).result(120)
        return client.start_call("GetReplicaStatus").result()


@contextmanager
def lead_with_attack(cluster, attack):
    """Replaces r0 by the adversary, and makes it the leader."""

    def is_leader():
        transfer_leadership(cluster, "r0")
        return get_status(cluster, "r0").role == "leader"

    cluster.stop_replica("r0")
    cluster.expect_violation = True
    with start_adversary(cluster, "replica", "--replica", "r0", "--attack", attack):
        wait_until(lambda: get_status(cluster, "r0").is_healthy, "the adversary has joined")
        wait_until(is_leader, "the adversary leads")
        yield
