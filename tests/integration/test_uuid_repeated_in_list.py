"""An AM05 entry is no replay to the call that has caused it."""

from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from itertools import product
from uuid import uuid4

import pytest

from lemark import Transfer
from support.gateway import Gateway
from support.payments import get_current_time

MICROSECOND = timedelta(microseconds=1)


def post_transfer(gateway, transfer):
    body = {
        "reference": transfer.reference,
        "creditor_account": transfer.creditor_account,
        "amount": f"{transfer.amount_minor / 100:.2f}",
        "currency": transfer.currency,
        "created_at": transfer.created_at.isoformat(),
    }
    status, answer = gateway.send_request("POST", "/v1/transfers", body)
    assert status == 200, answer
    return answer["transaction_id"], answer["is_replay"]


@pytest.mark.parametrize("interface", ["list", "futures", "gateway"])
def test_each_entry_has_exactly_one_answer_without_is_replay(start_cluster, tmp_path, interface):
    cluster = start_cluster(replicas=1)
    client, gateway = cluster.connect_client("bank01"), Gateway(cluster, "bank01", tmp_path / "token")

    def submit_transfers(transfers):
        if interface == "gateway":
            # The gateway refuses an array that repeats a reference, but concurrent requests share a client.
            with ThreadPoolExecutor() as executor:
                return list(executor.map(partial(post_transfer, gateway), transfers))
        if interface == "list":
            answers = client.submit_transfers(transfers)
        else:
            answers = [future.result() for future in list(map(client.submit_transfer_async, transfers))]
        return [(answer.receipt.index, answer.is_replay) for answer in answers]

    # With a step of -1, each duplicate has an earlier created_at than the original.
    for step, amounts in product((0, -1, 1) * 3, ((1, 2), (1, 2, 2), range(1, 17))):
        reference, time = str(uuid4()), get_current_time()
        transfers = [
            Transfer(reference, "bank01", "bank02", amount, "EUR", time + step * amount * MICROSECOND)
            for amount in amounts
        ]
        answers = submit_transfers(transfers)
        new_entries = [entry for entry, is_replay in answers if not is_replay]
        assert sorted(new_entries) == sorted({entry for entry, _ in answers}), (step, amounts)
        assert submit_transfers(transfers) == [(entry, True) for entry, _ in answers], (step, amounts)
