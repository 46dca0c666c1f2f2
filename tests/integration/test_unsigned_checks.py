"""No payment depends on reference_checks, which the origin can remove after the client has signed."""

import time
from uuid import uuid4

from lemark import Transfer
from lemark.submit_stream import SubmitStream
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1.ledger_pb2 import SubmitRequest
from support.payments import get_current_time
from support.raw_client import RawClient


def submit_without_checks(cluster, transfer):
    """Signs a batch of version 2, as release 1.1.0 does."""
    client = RawClient(cluster, "r0", "bank01")
    encoded = encode_transfer("bank01", transfer, transfer.created_at or get_current_time())
    batch = sign_batch(client.configuration.origin, "bank01", client.key, [encoded])
    list(client.send_requests([SubmitRequest(batch=batch, forward=True)]))


def test_origin_cannot_repeat_the_uuid_of_an_earlier_release(start_cluster):
    cluster = start_cluster("--duplicate-window", 5)
    transfer = Transfer(str(uuid4()), "bank01", "bank02", 1, "EUR")
    submit_without_checks(cluster, transfer)
    time.sleep(6)
    submit_without_checks(cluster, transfer)
    assert cluster.connect_client("bank01").get_balance("bank01", "EUR").balance_minor == -1


def test_origin_cannot_repeat_a_reference_that_was_stored_with_spaces(cluster, monkeypatch):
    created_at = get_current_time()
    submit_without_checks(cluster, Transfer("invoice ", "bank01", "bank02", 1, "EUR", created_at))

    def open_stream(connections, replica, request, *arguments):
        request.ClearField("reference_checks")
        return SubmitStream(connections, replica, request, *arguments)

    monkeypatch.setattr("lemark.submitter.SubmitStream", open_stream)
    client = cluster.connect_client("bank01")
    client.submit_transfer(Transfer("invoice", "bank01", "bank02", 1, "EUR", created_at))
    assert client.get_balance("bank01", "EUR").balance_minor == -1
