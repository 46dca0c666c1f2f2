"""A client does not take its own upload on a slow link for a replica's silence."""

import base64
import os
from contextlib import ExitStack
from unittest.mock import Mock

from lemark.configuration import Replica
from lemark.replica_tracker import ReplicaTracker
from lemark.v1 import ledger_pb2
from support.client_proxy import start_client_proxies
from support.payments import CSV_HEADER, create_transfers, get_current_time


def test_large_file_settles_over_a_slow_link(cluster, tmp_path):
    path, created_at = tmp_path / "payments.csv", get_current_time().isoformat()
    rows = [
        f"salary{index},{created_at},bank01,bank02,0.01,EUR,{base64.b32encode(os.urandom(600)).decode()}\n"
        for index in range(1000)
    ]
    path.write_text(CSV_HEADER.rstrip() + ",payload\n" + "".join(rows))
    with ExitStack() as stack:
        proxies = start_client_proxies(stack, cluster)
        cluster.wait_until_healthy()
        # The link carries the file in 7 s.
        for proxy in proxies.values():
            proxy.bytes_per_second, proxy.link = 150_000, proxies["r0"].link
            proxy.is_duplex = True
        result = cluster.run_command("submit", path, "--member", "bank01", "--timeout", 15, check=False)
        assert result.returncode == 0, result.stderr


def test_large_list_settles_at_1_mbit_per_second(cluster):
    with ExitStack() as stack:
        proxies = start_client_proxies(stack, cluster)
        cluster.wait_until_healthy()
        client = cluster.connect_client("bank01", timeout=14)
        client.submit_transfers(create_transfers("small", 1))
        # The link carries the list in 9 s.
        for proxy in proxies.values():
            proxy.bytes_per_second, proxy.link = 125_000, proxies["r0"].link
            proxy.is_duplex = True
        answers = client.submit_transfers(create_transfers("large", 1000, payload=os.urandom(1000)))
        assert sum(answer.is_settled for answer in answers) == 1000


def test_python_cancels_an_upload_only_after_a_poll_that_started_later(monkeypatch):
    """r0 answers no poll. The upload starts during the first one, which may thus wait behind it."""
    replicas = [Replica(index, "a", "", b"", "", "", True) for index in range(3)]
    status, upload = ledger_pb2.GetReplicaStatusResponse(leader_id=1), Mock()
    monkeypatch.setattr(ReplicaTracker, "_run_polls", Mock())
    monkeypatch.setattr(ReplicaTracker, "get_busy_seconds", Mock(return_value=0))
    with ExitStack() as stack:

        def poll_replicas(_):
            if not tracker.has_large_upload(replicas[0]):
                stack.enter_context(tracker.track_call(replicas[0], upload, 0, 1 << 20, is_upload=True))
            return ((replica, status if replica.id else None, 0.001) for replica in replicas)

        tracker = ReplicaTracker(poll_replicas)
        for expected_cancel_count in (0, 1):
            tracker._measure_replicas()
            tracker._cancel_calls(0)
            assert upload.cancel.call_count == expected_cancel_count
