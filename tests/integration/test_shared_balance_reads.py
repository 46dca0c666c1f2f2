"""Concurrent reads of one account share a confirmed read, and each keeps its own terms."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.gateway import Gateway
from support.history import submit_history
from support.limited_link import LimitedLink
from support.recovery import back_up_replica, recover_ledger

READS_PER_SECOND = 30


def test_waiting_read_refuses_an_index_that_a_recovery_has_revoked(cluster, tmp_path):
    gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 100)
    client = cluster.connect_client("bank01")
    kept_index = submit_history(client, "kept", batch_count=1)[-1][1].index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept_index)
    submit_history(client, "lost", batch_count=5)
    transfer = {"reference": "last", "creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
    lost_index = gateway.send_request("POST", "/v1/transfers", transfer)[1]["index"]
    cluster.stop_all()
    with ThreadPoolExecutor() as executor:
        path = f"/v1/balances/EUR?min_commit_index={lost_index}"
        future = executor.submit(gateway.send_request, "GET", path)
        recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
        assert future.result()[0] == 400


def test_reads_resume_after_an_outage_that_outlasts_their_timeout(cluster, tmp_path):
    with LimitedLink() as link, ThreadPoolExecutor(400) as executor:
        for name in cluster.get_replica_names():
            link.limit_output(cluster, name)
        cluster.wait_until_healthy()
        gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 3)
        link.delay_seconds = 0.04

        def read_balances(duration_seconds):
            futures = []
            for _ in range(duration_seconds * READS_PER_SECOND):
                futures.append(executor.submit(gateway.send_request, "GET", "/v1/balances/EUR"))
                time.sleep(1 / READS_PER_SECOND)
            return futures

        for name in ("r1", "r2"):
            cluster.pause_replica(name)
        read_balances(5)
        for name in ("r1", "r2"):
            cluster.resume_replica(name)
        futures = read_balances(10)
        read_balances(4)  # The last calls of a load get their whole timeout.
        assert any(future.result()[0] == 200 for future in futures[-READS_PER_SECOND:])
        cluster.stop_all()
