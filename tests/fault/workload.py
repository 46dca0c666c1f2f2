"""Clients that write to and read from every replica at once, whatever its role or health."""

import dataclasses
import itertools
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

from fault.recording_client import RecordingClient, format_request, get_time_ms, load_verifier
from lemark import Operation, Transfer
from support.programs import wait_until

MEMBERS = ("bank01", "bank02")
ACCOUNTS = (*MEMBERS, *(f"{member}/reserve" for member in MEMBERS))
CURRENCY = "EUR"
MAX_UNRESOLVED_COUNT = 1000
CALL_TIMEOUT_SECONDS = 5


def pick_recent_element(generator, elements):
    """Prefers the latest elements, which a stale replica would lack."""
    count = generator.choice((1, 4, 64, len(elements)))
    return elements[-generator.randint(1, min(count, len(elements)))]


class MemberState:
    """One member's transfers. Every batch mixes new, unresolved and already answered ones."""

    def __init__(self, client, recorder, duplicate_window):
        self.client = client
        self.transfers = []
        self.unresolved = {}  # The index in `transfers` is the key, and the time of creation the value.
        self.latest_receipted_ms = 0  # When the newest transfer with a receipt was created.
        self._recorder = recorder
        self._duplicate_window = duplicate_window
        self._lock = threading.Lock()
        account, now = f"{client.party}/reserve", datetime.now(timezone.utc)
        self._add_transfer(Transfer("open", account, "", 0, CURRENCY, now, b"", Operation.OPEN_ACCOUNT))

    def submit_batch(self, generator, replica, creates_transfers):
        """Returns whether any transfer got an answer, and the pending IDs."""
        with self._lock:
            if creates_transfers and len(self.unresolved) < MAX_UNRESOLVED_COUNT:
                for _ in range(generator.randint(1, 3)):
                    self._add_transfer(self._create_transfer(generator))
            indexes = generator.sample(list(self.unresolved), min(len(self.unresolved), 100))
            indexes.append(pick_recent_element(generator, range(len(self.transfers))))
        transfers = [self.transfers[index] for index in indexes]
        answers, pending_ids = self.client.submit_batch(replica, transfers, CALL_TIMEOUT_SECONDS)
        with self._lock:
            for offset, answer in answers.items():
                created_ms = self.unresolved.pop(indexes[offset], 0)
                if answer["status"] == "committed":
                    self.latest_receipted_ms = max(self.latest_receipted_ms, created_ms)
        return bool(answers), pending_ids

    def _add_transfer(self, transfer):
        created_ms = get_time_ms()
        self._recorder.write_line(format_request(transfer), at_ms=created_ms)
        self.unresolved[len(self.transfers)] = created_ms
        self.transfers.append(transfer)

    def _create_transfer(self, generator):
        previous = pick_recent_element(generator, self.transfers)
        if generator.random() < 0.03 and previous.reference.startswith("current"):
            return dataclasses.replace(previous, payload=generator.randbytes(8))
        debtor = generator.choice([account for account in ACCOUNTS if account.startswith(self.client.party)])
        creditor = generator.choice([account for account in ACCOUNTS if account != debtor])
        prefix, created_at = "current", datetime.now(timezone.utc)
        if generator.random() < 0.1:
            # It leaves the duplicate window within seconds, so its expiry races with its commit and retries.
            prefix = "expiring"
            created_at -= self._duplicate_window - timedelta(seconds=generator.uniform(-0.1, 2))
        reference, amount_minor = f"{prefix}-{len(self.transfers)}", generator.randint(1, 10_000)
        return Transfer(reference, debtor, creditor, amount_minor, CURRENCY, created_at)


class Workload:
    def __init__(self, cluster, recorder, seed):
        configuration = load_verifier(cluster).configuration
        duplicate_window = timedelta(seconds=configuration.duplicate_window_seconds)
        self.replicas = configuration.replicas  # Assign it after a replacement.
        self.pending_ids = []
        self.members = [
            MemberState(RecordingClient(cluster, name, recorder), recorder, duplicate_window)
            for name in MEMBERS
        ]
        self._auditor = RecordingClient(cluster, "auditor", recorder)
        self._creates_transfers = True
        self._is_stopped = threading.Event()
        self._executor = ThreadPoolExecutor(len(self.replicas) * (len(MEMBERS) + 1))
        self._futures = [
            self._executor.submit(self._run_client, random.Random(f"{seed}-{slot}-{role}"), slot, member)
            for slot, (role, member) in itertools.product(
                range(len(self.replicas)), enumerate([None, *self.members])
            )
        ]

    def wait_for_commit(self):
        """Waits for the receipt of a transfer that is created after this call."""
        start_ms = get_time_ms()
        self._wait_until(
            lambda: any(member.latest_receipted_ms > start_ms for member in self.members),
            "a new transfer has a receipt",
        )

    def resolve_transfers(self):
        self._creates_transfers = False
        self._wait_until(
            lambda: not any(member.unresolved for member in self.members), "every transfer has a final answer"
        )
        self.stop_clients()
        for future in self._futures:
            future.result()

    def stop_clients(self):
        self._is_stopped.set()
        self._executor.shutdown()
        for client in (self._auditor, *(member.client for member in self.members)):
            client.close_channels()

    def _wait_until(self, is_satisfied, description):
        def poll_clients():
            for future in self._futures:
                if future.done():
                    future.result()
            return is_satisfied()

        wait_until(poll_clients, description)

    def _run_client(self, generator, slot, member):
        """Writes as `member`, or reads if it is None."""
        while not self._is_stopped.is_set():
            replica = self.replicas[slot % len(self.replicas)]
            if member:
                is_answered, pending_ids = member.submit_batch(generator, replica, self._creates_transfers)
                self.pending_ids += pending_ids
                self._is_stopped.wait(0.02 if is_answered else 0.2)
            else:
                self._read_once(generator, replica)
                self._is_stopped.wait(0.03)

    def _read_once(self, generator, replica):
        kind = generator.choice(("balance", "reference", "transaction_id"))
        if kind == "balance" or not self.pending_ids:
            self._auditor.read_balance(replica, generator.choice(ACCOUNTS), CURRENCY, CALL_TIMEOUT_SECONDS)
            return
        keys = generator.choice(self.members).transfers if kind == "reference" else self.pending_ids
        key = pick_recent_element(generator, keys)
        self._auditor.read_status(replica, key, CALL_TIMEOUT_SECONDS, generator.random() < 0.3)
