"""A key that its member has frozen as stolen reads nothing more. A suspension alone leaves it its reads."""

import queue

import grpc
import pytest

from lemark import Transfer
from lemark.v1 import ledger_pb2
from support.governance import apply_change
from support.raw_client import RawClient

DENIED = grpc.StatusCode.PERMISSION_DENIED
BALANCE_QUERY = {"account": "bank01", "currency": "EUR"}


@pytest.mark.parametrize("is_suspended", [False, True])
def test_frozen_key_reads_nothing_also_on_an_open_stream(start_cluster, is_suspended):
    cluster = start_cluster()
    transfer = Transfer("secret", "bank01", "bank02", 1, "EUR", payload=b"customer")
    index = cluster.connect_client("bank01").submit_transfer(transfer).receipt.index
    requests = {
        "GetBalance": BALANCE_QUERY,
        "GetStatus": {"reference": {"member": "bank01", "reference": "secret"}},
        "GetSignedTransfer": {"index": index},
        "Watch": {"member": "bank01"},
    }

    def list_codes(client):
        return {client.start_call(method, **fields).code() for method, fields in requests.items()}

    client, messages = RawClient(cluster, "r1", "bank01"), queue.SimpleQueue()
    responses = client.open_read_stream(iter(messages.get, None))

    def read_stream_code():
        messages.put(ledger_pb2.ReadRequest(queries=[{"balance": BALANCE_QUERY}]))
        return next(responses).answers[0].failure.code

    if is_suspended:
        apply_change(cluster, "--suspend-member", "bank01")
    assert list_codes(client) == {grpc.StatusCode.OK} and read_stream_code() == 0

    cluster.run_command("governance", "freeze", "--as", "bank01")
    assert read_stream_code() == DENIED.value[0]
    messages.put(None)
    requests["FindPayments"] = {"member": "bank01", "payments": [{"identity": bytes(19) + b"\1" + bytes(28)}]}
    assert list_codes(client) == {DENIED}

    cluster.stop_replica("r2")
    cluster.start_replica("r2")
    cluster.wait_until_healthy()
    assert list_codes(RawClient(cluster, "r2", "bank01")) == {DENIED}
    auditor = RawClient(cluster, "r2", "auditor")
    assert auditor.start_call("GetSignedTransfer", index=index).result().payload == b"customer"
    cluster.run_command("governance", "freeze", "--as", "bank01")
