#!/usr/bin/python3
"""Measures how fast the Python library drains a backlog, beside its peak rate, on 3 local replicas."""

import argparse
import os
import signal
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from datetime import datetime, timezone
from functools import partial
from typing import Any

from harness.cluster import Cluster, start_cluster
from harness.common import (
    Report,
    create_parser,
    import_client_package,
    print_run,
    print_summary,
    summarize_runs,
    wait_until,
)

lemark = import_client_package()

WARM_UP_SECONDS = 2.0
PEAK_SECONDS = 4.0
PEAK_WINDOW_COUNT = 6000
BURST_FACTOR = 3
LIST_SIZE = 100_000
MAX_DRAIN_SECONDS = 90.0


class Bank:
    """Threads that submit payments at their due times, resubmit unanswered ones, and poll their status."""

    def __init__(self, clients: list[Any], options: argparse.Namespace) -> None:
        self.get_due_count: Callable[[], float] = lambda: 0
        self.error_count = self.resubmission_count = self.poll_count = 0
        # For each thread, the ledger index of each payment, or 0 while it has no receipt.
        self.indexes: list[list[int]] = [[] for _ in range(options.threads)]
        self.unanswered: dict[str, Any] = {}
        self._clients = clients
        self._options = options
        self._payload = os.urandom(options.payload_bytes // 2).hex().encode()
        self._timers: deque[tuple[float, int, int, int, Any]] = deque()
        self._is_stopped = threading.Event()
        targets: list[Callable[[], None]] = []
        targets += [partial(self._submit_payments, number) for number in range(options.threads)]
        targets += [self._resubmit_payments] * (options.resubmit_seconds > 0)
        targets += [self._poll_statuses] * options.poll_threads
        self._threads = [threading.Thread(target=target, daemon=True) for target in targets]
        for thread in self._threads:
            thread.start()

    def count_answers(self) -> int:
        return sum(map(len, self.indexes)) - len(self.unanswered)

    def stop_threads(self) -> None:
        self._is_stopped.set()
        for thread in self._threads:
            thread.join()

    def _submit_payments(self, thread_number: int) -> None:
        indexes, options = self.indexes[thread_number], self._options
        client = self._clients[thread_number % len(self._clients)]
        max_count = LIST_SIZE if options.call == "list" else 100 if options.call == "future" else 1
        while not self._is_stopped.is_set():
            count = int(min(self.get_due_count() / options.threads - len(indexes), max_count))
            if count <= 0:
                time.sleep(0.002 * min(options.threads, 25))
                continue
            now, prefix = datetime.now(timezone.utc), str(uuid.uuid4())[:24]
            transfers = [
                lemark.Transfer(f"{prefix}{offset:012x}", "bank01", "bank02", 1, "EUR", now, self._payload)
                for offset in range(count)
            ]
            if options.call == "future":
                for transfer in transfers:
                    self.unanswered[transfer.reference] = transfer
                    indexes.append(0)
                    self._start_payment(thread_number, len(indexes) - 1, thread_number, transfer)
            else:
                indexes += [answer.receipt.index for answer in client.submit_transfers(transfers)]

    def _start_payment(self, thread_number: int, offset: int, client_number: int, transfer: Any) -> None:
        try:
            future = self._clients[client_number % len(self._clients)].submit_transfer_async(transfer)
            future.add_done_callback(partial(self._record_answer, thread_number, offset, transfer.reference))
        except lemark.UnavailableError:
            self.error_count += 1
        if seconds := self._options.resubmit_seconds:
            self._timers.append((time.monotonic() + seconds, thread_number, offset, client_number, transfer))

    def _record_answer(self, thread_number: int, offset: int, reference: str, future: Future[Any]) -> None:
        if future.exception() or not future.result().is_settled:
            self.error_count += 1
        elif self.unanswered.pop(reference, None):
            self.indexes[thread_number][offset] = future.result().receipt.index

    def _resubmit_payments(self) -> None:
        """Each resubmission goes through the next client."""
        while not self._is_stopped.wait(0.01):
            while self._timers and self._timers[0][0] <= time.monotonic():
                _, thread_number, offset, client_number, transfer = self._timers.popleft()
                if transfer.reference in self.unanswered:
                    self.resubmission_count += 1
                    self._start_payment(thread_number, offset, client_number + 1, transfer)

    def _poll_statuses(self) -> None:
        while not self._is_stopped.wait(0.1):
            with suppress(StopIteration, RuntimeError, lemark.UnavailableError):
                transfer = next(reversed(self.unanswered.values()))
                self._clients[0].get_status(transfer.reference, transfer.created_at)
                self.poll_count += 1


def measure_interval(bank: Bank, wait_for_end: Callable[[], object]) -> tuple[float, float]:
    """Returns the receipts per second, and this process's CPU time per receipt in microseconds."""
    start_time, start_cpu_seconds, start_count = time.monotonic(), time.process_time(), bank.count_answers()
    wait_for_end()
    count = max(bank.count_answers() - start_count, 1)
    return count / (time.monotonic() - start_time), 1e6 * (time.process_time() - start_cpu_seconds) / count


def measure_peak(clients: list[Any], options: argparse.Namespace) -> tuple[float, float]:
    """The same threads, without a backlog and without resubmissions."""
    bank = Bank(clients, argparse.Namespace(**vars(options) | {"resubmit_seconds": 0}))
    bank.get_due_count = lambda: bank.count_answers() + PEAK_WINDOW_COUNT
    time.sleep(1)
    peak = measure_interval(bank, partial(time.sleep, PEAK_SECONDS))
    bank.stop_threads()
    wait_until(lambda: not bank.unanswered, "the peak's payments have answers", MAX_DRAIN_SECONDS)
    return peak


def pause_replicas(cluster: Cluster, seconds: float) -> None:
    process_ids = [replica["pid"] for replica in cluster.get_replicas()]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(seconds)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def measure_drain(cluster: Cluster, clients: list[Any], options: argparse.Namespace) -> Report:
    peak_rate, peak_cpu_us = measure_peak(clients, options)
    bank, rate, start_time = Bank(clients, options), options.load_share * peak_rate, time.monotonic()

    def get_due_count() -> float:
        seconds = time.monotonic() - start_time
        burst_seconds = min(max(seconds - WARM_UP_SECONDS, 0), options.duration) * (options.case == "burst")
        return float(rate * seconds + (BURST_FACTOR * peak_rate - rate) * burst_seconds)

    def wait_until_drained() -> None:
        deadline = time.monotonic() + options.max_drain_seconds
        while bank.count_answers() < get_due_count() - rate / 2 and time.monotonic() < deadline:
            time.sleep(0.1)

    bank.get_due_count = get_due_count
    time.sleep(WARM_UP_SECONDS)
    if options.case == "outage":
        pause_replicas(cluster, options.duration)
    else:
        time.sleep(options.duration)
    end_time = time.monotonic()
    drain_rate, drain_cpu_us = measure_interval(bank, wait_until_drained)
    drain_seconds = time.monotonic() - end_time
    bank.get_due_count = lambda: 0
    with suppress(RuntimeError):
        wait_until(lambda: not bank.unanswered, "every payment has a receipt", 10)
    bank.stop_threads()
    answered_indexes = [list(filter(None, indexes)) for indexes in bank.indexes]
    return {
        "peak_per_second": peak_rate,
        "drain_per_second": drain_rate,
        "drain_share_of_peak": drain_rate / peak_rate,
        "peak_cpu_us": peak_cpu_us,
        "drain_cpu_us": drain_cpu_us,
        "drain_seconds": drain_seconds,
        "unanswered_count": len(bank.unanswered),
        "error_count": bank.error_count,
        "unordered_thread_count": sum(indexes != sorted(indexes) for indexes in answered_indexes),
        "resubmission_count": bank.resubmission_count,
        "poll_count": bank.poll_count,
    }


def main() -> None:
    parser = create_parser(__doc__, 10)
    parser.add_argument("case", choices=["outage", "burst"], help="either lasts --duration seconds")
    parser.add_argument("--call", choices=["future", "list", "blocking"], default="future")
    parser.add_argument("--threads", type=int, default=1, help="threads that submit new payments")
    parser.add_argument("--clients", type=int, default=1, help="Client objects in the process")
    parser.add_argument("--resubmit-seconds", type=float, default=0, help="future: the caller's own timer")
    parser.add_argument("--poll-threads", type=int, default=0, help="each polls up to 10 times a second")
    parser.add_argument("--payload-bytes", type=int, default=500)
    parser.add_argument("--load-share", type=float, default=0.35, help="the steady load, of the peak rate")
    parser.add_argument("--max-drain-seconds", type=float, default=MAX_DRAIN_SECONDS)
    options = parser.parse_args()
    runs = []
    for _ in range(options.runs):
        with start_cluster(3) as cluster, ExitStack() as stack:
            connect_client = partial(lemark.Client.from_directory, cluster.directory, "bank01")
            clients = [stack.enter_context(connect_client()) for _ in range(options.clients)]
            runs.append(measure_drain(cluster, clients, options))
        print_run(options.case, {key: round(value, 2) for key, value in runs[-1].items()})
    rates = [key for key in runs[0] if key.endswith(("per_second", "of_peak"))]
    summary = summarize_runs(runs, rates, [key for key in runs[0] if key not in rates])
    print_summary(options, {"case": options.case, "median_and_worst": summary})


if __name__ == "__main__":
    main()
