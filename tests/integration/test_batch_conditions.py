"""Execution decides whether the reference of a checked transfer is new."""

import time
from dataclasses import replace
from datetime import timedelta
from uuid import uuid4

import grpc
import pytest

from lemark import PermissionDeniedError, Transfer
from lemark.submit_stream import SubmitStream
from lemark.v1.ledger_pb2 import SubmitRequest
from support.governance import apply_change, run_transfer
from support.gateway import Gateway
from support.payments import CSV_HEADER, get_current_time
from support.raw_client import RawClient


def create_payment(created_at=None, debtor="bank01", creditor="bank02"):
    return Transfer(str(uuid4()), debtor, creditor, 1, "EUR", created_at)


def test_origin_that_ignores_reference_checks_cannot_pay_a_uuid_twice(start_cluster, monkeypatch):
    """The fields are cleared after the client has signed, as the origin can do."""
    cluster = start_cluster("--duplicate-window", 10)
    transfer = Transfer(str(uuid4()), "bank01", "bank02", 1, "EUR")
    receipt = cluster.connect_client("bank01").submit_transfer(transfer).receipt
    time.sleep(max(0, receipt.transfer.created_at.timestamp() + 12 - time.time()))
    run_transfer(cluster, "bank03", "bank04", check=True)

    def open_stream(connections, replica, request, *arguments):
        request.ClearField("reference_checks")
        request.ClearField("lookup_index")
        return SubmitStream(connections, replica, request, *arguments)

    monkeypatch.setattr("lemark.submitter.SubmitStream", open_stream)
    client = cluster.connect_client("bank01")
    client.submit_transfer(replace(transfer, created_at=get_current_time()))
    assert client.get_balance("bank01", "EUR").balance_minor == -1


def test_attempts_that_an_origin_has_withheld_pay_once(start_cluster, monkeypatch):
    """Both attempts are signed while the UUID is unused. The second arrives after the first one's window."""
    cluster = start_cluster("--duplicate-window", 30)
    batches = []

    def withhold_batch(connections, replica, request, *arguments):
        batches.append(request.batch)
        raise RuntimeError("withheld")

    first = create_payment(get_current_time() - timedelta(seconds=20))
    with monkeypatch.context() as patch:
        patch.setattr("lemark.submitter.SubmitStream", withhold_batch)
        for attempt in (first, replace(first, created_at=get_current_time())):
            with pytest.raises(RuntimeError, match="withheld"):
                cluster.connect_client("bank01").submit_transfer(attempt)
    origin = RawClient(cluster, "r0", "bank01")

    def send_batch(batch):
        return list(origin.send_requests([SubmitRequest(batch=batch, forward=True)]))[-1]

    assert send_batch(batches[0]).receipts
    time.sleep(max(0, first.created_at.timestamp() + 31 - time.time()))
    send_batch(batches[1])
    assert cluster.connect_client("bank01").get_balance("bank01", "EUR").balance_minor == -1


def test_payments_keep_their_order_after_the_ledger_was_idle_for_a_window(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 5)
    client, gateway = cluster.connect_client("bank01"), Gateway(cluster, "bank01", tmp_path / "token")
    assert client.submit_transfer(create_payment()).is_settled
    time.sleep(6)
    answers = client.submit_transfers(create_payment() for _ in range(3000))
    indexes = [answer.receipt.index for answer in answers]
    assert indexes == sorted(indexes) and not any(answer.is_replay for answer in answers)
    time.sleep(6)
    references = [str(uuid4()) for _ in range(3000)]
    rows = "".join(f"{reference},{get_current_time()},bank01,bank02,0.01,EUR\n" for reference in references)
    assert gateway.send_request("POST", "/v1/transfers", CSV_HEADER + rows, "text/csv")[0] == 200
    indexes = [client.get_status(reference).receipt.index for reference in references[::100]]
    assert indexes == sorted(indexes)
    assert client.get_balance("bank01", "EUR").balance_minor == -6001


@pytest.mark.parametrize("name", ["r0", "r1", "r2"])
def test_payments_continue_while_one_replica_is_paused(cluster, name):
    client = cluster.connect_client("bank01")
    assert client.submit_transfer(create_payment()).is_settled
    cluster.pause_replica(name)
    try:
        for _ in range(3):
            assert client.submit_transfer(create_payment()).is_settled
            run_transfer(cluster, "bank01", "bank02", "--reference", uuid4(), check=True)
    finally:
        cluster.resume_replica(name)


def test_one_replica_suffices_if_the_ledger_has_no_other(start_cluster):
    cluster = start_cluster(replicas=1)
    assert cluster.connect_client("bank01").submit_transfer(create_payment()).is_settled
    run_transfer(cluster, "bank01", "bank02", "--reference", uuid4(), check=True)


def test_suspension_of_a_connected_member_is_a_permission_error(cluster, tmp_path):
    client, gateway = cluster.connect_client("bank01"), Gateway(cluster, "bank01", tmp_path / "token")

    def post_payment():
        body = {"reference": str(uuid4()), "creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}
        return gateway.send_request("POST", "/v1/transfers", body)[0]

    assert client.submit_transfer(create_payment()).is_settled and post_payment() == 200
    apply_change(cluster, "--suspend-member", "bank01")
    with pytest.raises(PermissionDeniedError):
        client.submit_transfer(create_payment())
    assert post_payment() == 403


@pytest.mark.parametrize(
    "party, transfers, code",
    [
        ("bank01", b"", "INVALID_ARGUMENT"),
        ("bank01", bytes(4), "INVALID_ARGUMENT"),
        ("bank01", b"\xff" * 4, "INVALID_ARGUMENT"),
        ("bank01", b"\1\0\0\0\1\n" + bytes(9), "INVALID_ARGUMENT"),
        ("bank01", b"\1\4\0\0" + (b"\1a" + bytes(9)) * 1025, "INVALID_ARGUMENT"),
        ("auditor", b"\1\0\0\0\1a" + bytes(9), "PERMISSION_DENIED"),
    ],
    ids=["empty", "no_transfer", "truncated", "unprintable", "too_many", "no_member"],
)
def test_invalid_check_is_refused(shared_cluster, party, transfers, code):
    with pytest.raises(grpc.RpcError) as error:
        RawClient(shared_cluster, "r0", party).start_call("CheckReferences", transfers=transfers).result()
    assert error.value.code().name == code
