"""The lines of `lemark-message/listed/` entries are limited, and count toward the next snapshot."""

import pytest

from lemark import InvalidArgumentError, Operation, Transfer
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1 import ledger_pb2
from support.payments import get_current_time
from support.programs import wait_until
from support.raw_client import RawClient


def create_list(number, line_count):
    payload = "".join(f"{number * line_count + offset:x}\n" for offset in range(line_count)).encode()
    reference = f"lemark-message/listed/{number}"
    return Transfer(reference, "bank01", "", 0, "EUR", get_current_time(), payload, Operation.OPEN_ACCOUNT)


def test_batch_with_too_many_lines_is_refused(cluster):
    transfer = create_list(0, 1)
    transfer.payload = b"a\n" * 16_384
    assert cluster.connect_client("bank01").submit_transfer(transfer).receipt
    transfer.reference, transfer.payload = "lemark-message/listed/1", transfer.payload + b"a"
    with pytest.raises(InvalidArgumentError, match="16385 lines"):
        cluster.connect_client("bank01").submit_transfer(transfer)


def test_rate_of_lines_is_limited(cluster):
    client = RawClient(cluster, cluster.wait_for_leader(), "bank01")
    transfers = [create_list(number, 8000) for number in range(100)]
    encoded = [encode_transfer("bank01", transfer, transfer.created_at) for transfer in transfers]
    batches = [sign_batch(client.configuration.origin, "bank01", client.key, [item]) for item in encoded]
    responses = client.submit_batches(*batches)
    assert responses[0].receipts
    errors = [response.error for response in responses if "references per second" in response.error.message]
    assert errors and errors[0].code == ledger_pb2.SubmitError.OVERLOADED


def test_listed_keys_cause_a_snapshot(start_cluster):
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 2000})
    client = cluster.connect_client("bank01")
    assert client.submit_transfer(create_list(0, 10_000)).receipt
    wait_until(lambda: list(cluster.directory.glob("data/r0/**/certified")), "a snapshot is certified")
