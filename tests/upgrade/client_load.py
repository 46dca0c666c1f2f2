"""Continuous load from the C++ and Python clients of either release."""

import json
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime, timezone
from pathlib import Path

from lemark import Verifier
from support.programs import TIMEOUT_SECONDS, wait_until

ROUND_INTERVAL_SECONDS = 0.05


class Load:
    """Repeats run_round on a thread, as a context manager."""

    def __init__(self):
        self.transaction_ids = {}  # By (member, reference), for each receipted transfer.
        self.round_count = 0
        self._is_stopped = threading.Event()

    def __enter__(self):
        self._future = ThreadPoolExecutor(1).submit(self._repeat_rounds)
        return self

    def __exit__(self, *_):
        self._is_stopped.set()
        self._future.result()

    def _repeat_rounds(self):
        while not self._is_stopped.wait(ROUND_INTERVAL_SECONDS):
            self.run_round()
            self.round_count += 1

    def wait_for_round(self, round_count):
        wait_until(lambda: self._future.done() or self.round_count >= round_count, "a client gets receipts")
        if self._future.done():
            self._future.result()


class BenchLoad(Load):
    """`lemark bench` fails on a missed transfer, a wrong answer or a wrong balance."""

    def __init__(self, cluster, *members, options=()):
        super().__init__()
        self._cluster = cluster
        self._members = members
        self._options = options

    def run_round(self):
        record_path = self._cluster.directory / f"{self._members[0]}.record"
        self._cluster.run_command(
            *("bench", "--rate", 200, "--duration", 0.4, "--transfers-per-signature", 4, "--accounts", 4),
            *("--members", *self._members, "--record", record_path, "--timeout", TIMEOUT_SECONDS),
            *self._options,
        )
        for request in map(json.loads, record_path.read_text().splitlines()):
            if request["type"] == "transfer":
                key = request["member"], request["reference"]
                self.transaction_ids[key] = request["answer"]["transaction_id"]


class PythonLoad(Load):
    """`pay_batch` is from start_python_client, so one client spans the whole upgrade."""

    def __init__(self, cluster, pay_batch, receipt_directory):
        super().__init__()
        self.requests = []
        self._pay_batch = pay_batch
        self._receipt_directory = receipt_directory
        self._verifier = Verifier.load_files(cluster.genesis_path)

    def run_round(self):
        self.requests.append((f"python-{self.round_count}", datetime.now(timezone.utc)))
        receipt_texts = self._pay_batch(*self.requests[-1]).values()
        transaction_ids = self.read_transaction_ids(receipt_texts)
        for transaction_id, text in zip(transaction_ids.values(), receipt_texts):
            (self._receipt_directory / f"{transaction_id}.tlog-proof").write_text(text)
        self.transaction_ids |= transaction_ids

    def read_transaction_ids(self, receipt_texts):
        return {
            (receipt.transfer.member, receipt.transfer.reference): str(receipt.leaf.transaction_id)
            for receipt in map(self._verifier.verify_receipt, receipt_texts)
        }


@contextmanager
def start_python_client(source_directory, cluster, debtor, creditor):
    """Yields pay_batch(prefix, created_at), which uses the SDK in `source_directory`."""
    with subprocess.Popen(
        [sys.executable, Path(__file__).with_name("python_client.py"), cluster.directory, debtor, creditor],
        env=os.environ | {"PYTHONPATH": str(source_directory / "sdk/python")},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:

        def pay_batch(prefix, created_at):
            print(prefix, created_at.isoformat(), file=process.stdin, flush=True)
            line = process.stdout.readline()
            assert line, f"the Python client of {source_directory} has exited"
            return json.loads(line)

        yield pay_batch
