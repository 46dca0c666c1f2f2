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


def test_debit_waits_for_the_postdated_funding_of_its_array(cluster, tmp_path):
    cluster.run_command("account", "open", "--account", "bank01/payouts", "--currency", "EUR")
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    now = get_current_time()
    fundings = [
        {
            "reference": f"funding{seconds}",
            "creditor_account": "bank01/payouts",
            "amount": "1.00",
            "currency": "EUR",
            "created_at": (now + timedelta(seconds=seconds)).isoformat(),
        }
        for seconds in (8, 11)
    ]
    debit = {
        "reference": "debit",
        "debtor_account": "bank01/payouts",
        "creditor_account": "bank02",
        "amount": "2.00",
        "currency": "EUR",
    }
    try:
        status, answers = gateway.send_request("POST", "/v1/transfers", [*fundings, debit])
    finally:
        gateway.process.kill()
    assert status == 200, answers
    assert [answer["outcome"] for answer in answers] == ["settled"] * 3
