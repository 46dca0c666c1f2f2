"""Until format version 3 is active, no frame names the submission that it executes."""

from uuid import uuid4

import pytest

from lemark.v1.ledger_pb2 import SubmitRequest
from support.previous_release import restart_processes, start_release_cluster
from support.raw_client import RawClient


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each origin takes the batch for its own")
def test_at_most_one_of_concurrent_calls_with_a_signed_batch_is_no_replay(tmp_path):
    with start_release_cluster(tmp_path, 2) as cluster:
        restart_processes(cluster, "r1", "r2")
        cluster.wait_until_healthy()
        clients = [RawClient(cluster, name, "bank01") for name in ("r1", "r2")]
        for _ in range(500):
            requests = [SubmitRequest(batch=clients[0].sign_transfer(uuid4().hex), forward=True)]
            calls = [client.send_requests(requests) for client in clients]
            flags = [run.is_replay for call in calls for response in call for run in response.receipts]
            assert flags.count(False) <= 1
