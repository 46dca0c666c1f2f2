"""Every receipt issued before a kill -9 is still in the ledger afterwards."""

import itertools
import resource
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import pytest

from lemark import Transfer
from support.programs import wait_until


class BackgroundPayer:
    """Pays bank02 from bank01 continuously, and keeps the receipts."""

    def __init__(self, cluster):
        self.client = cluster.connect_client("bank01")
        self.receipts = []
        self.is_stopping = threading.Event()
        self.executor = ThreadPoolExecutor(1)
        self.result = self.executor.submit(self.submit_transfers)

    def __enter__(self):
        return self

    def __exit__(self, *exception_details):
        self.is_stopping.set()
        self.executor.shutdown(wait=False)

    def submit_transfers(self):
        numbers = itertools.count()
        while not self.is_stopping.wait(0.005):
            now = datetime.now(timezone.utc)
            transfers = [Transfer(f"t{next(numbers)}", "bank01", "bank02", 1, "EUR", now) for _ in range(3)]
            self.receipts += [answer.receipt for answer in self.client.submit_transfers(transfers)]

    def wait_for_progress(self):
        expected_count = len(self.receipts) + 15
        wait_until(lambda: len(self.receipts) >= expected_count or self.result.done(), "transfers settle")

    def finish_and_check_ledger(self):
        self.is_stopping.set()
        self.result.result()
        for receipt in self.receipts:
            assert self.client.get_status(receipt.transfer.reference).receipt.leaf == receipt.leaf
        assert self.client.get_balance("bank01", "EUR").balance_minor == -len(self.receipts)


@pytest.mark.parametrize("kill_count", [pytest.param(1, marks=pytest.mark.sanitizer), 3])
def test_settlement_continues_after_leader_and_minority_are_killed(start_cluster, kill_count):
    cluster = start_cluster(replicas=7)
    with BackgroundPayer(cluster) as payer:
        for _ in range(2):
            payer.wait_for_progress()
            leader = cluster.wait_for_leader()
            names = [leader, *(name for name in cluster.get_replica_names() if name != leader)][:kill_count]
            cluster.kill_replicas(*names)
            payer.wait_for_progress()
            cluster.start_all()
        payer.finish_and_check_ledger()


def test_any_majority_resumes_after_all_replicas_are_killed(start_cluster):
    cluster = start_cluster(replicas=7)
    with BackgroundPayer(cluster) as payer:
        payer.wait_for_progress()
        cluster.kill_replicas(*cluster.get_replica_names())
        for name in ("r3", "r4", "r5", "r6"):
            cluster.start_replica(name)
        payer.wait_for_progress()
        payer.finish_and_check_ledger()
    cluster.start_all()
    for name in cluster.get_replica_names():
        balance = cluster.run_json("balance", "--account", "bank02", "--currency", "EUR", "--replica", name)
        assert balance["balance_minor"] == len(payer.receipts)


def test_settlement_continues_while_leader_is_paused(cluster):
    with BackgroundPayer(cluster) as payer:
        payer.wait_for_progress()
        leader = cluster.wait_for_leader()
        cluster.pause_replica(leader)
        payer.wait_for_progress()
        cluster.resume_replica(leader)
        cluster.wait_until_healthy()
        payer.finish_and_check_ledger()


def test_failed_write_stops_the_leader_and_loses_nothing(cluster):
    with BackgroundPayer(cluster) as payer:
        payer.wait_for_progress()
        leader = cluster.wait_for_leader()
        cluster.stopped_names.add(leader)
        resource.prlimit(cluster.get_pid(leader), resource.RLIMIT_FSIZE, (0, 0))
        wait_until(lambda: cluster.get_pid(leader) is None, "the leader stops")
        payer.wait_for_progress()
        cluster.start_all()
        payer.finish_and_check_ledger()
