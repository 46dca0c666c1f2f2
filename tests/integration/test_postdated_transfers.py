"""Transfers that wait for their created_at hold up no other transfer of the C++ client."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from support.gateway import Gateway
from support.payments import get_current_time

# Far above the congestion window, which starts at 64 batches.
POSTDATED_COUNT = 400


def test_gateway_pays_while_many_postdated_transfers_wait(cluster, tmp_path):
    gateway = Gateway(cluster, "bank01", tmp_path / "token")

    def send_transfer(reference, offset):
        body = {"reference": reference, "creditor_account": "bank02", "amount": "0.01", "currency": "EUR"}
        body["created_at"] = (get_current_time() + offset).isoformat()
        return gateway.send_request("POST", "/v1/transfers", body)

    executor = ThreadPoolExecutor(POSTDATED_COUNT)
    try:
        # The round trip of each current transfer gives each postdated one a batch of its own.
        for index in range(POSTDATED_COUNT):
            executor.submit(send_transfer, f"postdated{index}", timedelta(seconds=55))
            start_time = time.monotonic()
            assert send_transfer(f"current{index}", timedelta())[0] == 200
            assert time.monotonic() - start_time < 15
    finally:
        gateway.process.kill()
        executor.shutdown()
