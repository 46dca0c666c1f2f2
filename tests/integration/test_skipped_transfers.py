"""The raw gRPC answers to transfers that execution skips, and the reads that resolve them."""

import time
from uuid import uuid4

import grpc

from lemark import Transfer
from lemark.identity import (
    Fingerprint,
    FingerprintKind,
    PaymentIdentity,
    StreamPosition,
    TransferCondition,
    encode_condition,
    encode_identity,
)
from lemark.transfer import Operation, StreamCondition, encode_transfer, sign_batch
from lemark.v1.ledger_pb2 import GetStatusResponse, SubmitError, SubmitRequest, SubmitResponse
from support.audit import run_audit
from support.history import SMALL_HISTORY, format_directories_option, submit_history, wait_until_evicted
from support.payments import get_current_time
from support.raw_client import RawClient
from support.stale_lookups import create_batch_request

SKIPPED = SubmitResponse.SkippedTransfer


def send_request(client, request):
    return list(client.send_requests([request]))[-1]


def create_identity(value, is_flagged=False):
    return PaymentIdentity(value, 1, (Fingerprint(FingerprintKind.VALUES, value),), is_flagged)


def submit_checked(client, conditions, position=None):
    """`conditions` maps each reference to its TransferCondition."""
    transfers = [Transfer(reference, "bank01", "bank02", 1, "EUR") for reference in conditions]
    records = [encode_transfer("bank01", transfer, get_current_time()) for transfer in transfers]
    condition = StreamCondition([*map(encode_condition, conditions.values())], position)
    batch = sign_batch(client.configuration.origin, "bank01", client.key, records, condition=condition)
    return send_request(client, SubmitRequest(batch=batch, forward=True))


def get_status(client, reference, **fields):
    key = {"member": "bank01", "reference": reference}
    return client.start_call("GetStatus", reference=key, **fields).result()


def test_batch_of_version_4_lists_each_skipped_transfer(cluster):
    client = RawClient(cluster, "r1", "bank01")
    assert submit_checked(client, {"used": TransferCondition()}).receipts
    checked, flagged = TransferCondition(), TransferCondition(create_identity(1, is_flagged=True))
    response = submit_checked(client, {" used": checked, "new": checked, "resend": flagged})
    skipped = [(item.offset, item.reason) for item in response.skipped_transfers]
    assert skipped == [(0, SKIPPED.REFERENCE_USED), (2, SKIPPED.SEARCH_REQUIRED)]
    assert [run.first_offset for run in response.receipts] == [1] and not response.HasField("error")
    response = submit_checked(client, {"early": TransferCondition()}, StreamPosition(7, 2, True))
    assert [item.reason for item in response.skipped_transfers] == [SKIPPED.OUT_OF_ORDER]


def test_batch_without_an_entry_advances_its_stream_and_passes_the_audit(cluster):
    client = RawClient(cluster, "r1", "bank01")
    response = submit_checked(client, {"used": TransferCondition()})
    assert response.receipts and response.queue_delay_us > 0
    response = submit_checked(client, {"used": TransferCondition()}, StreamPosition(7, 1, False))
    assert [item.reason for item in response.skipped_transfers] == [SKIPPED.REFERENCE_USED]
    assert submit_checked(client, {"next": TransferCondition()}, StreamPosition(7, 2, True)).receipts
    cluster.stop_replica("r1")
    assert run_audit(cluster, cluster.directory / "data" / "r1")["valid"]
    cluster.start_replica("r1")


def test_archived_payments_are_found_in_the_largest_call(start_cluster, archives):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    client = RawClient(cluster, "r1", "bank01")
    conditions = {f" payment {value}": TransferCondition(create_identity(value)) for value in (5, 9000, 4000)}
    index = submit_checked(client, conditions).receipts[0].receipts.first_index
    submit_history(cluster.connect_client("bank01"), "later", batch_count=30)
    wait_until_evicted(cluster)

    payments = [{"identity": encode_identity(create_identity(value))} for value in range(1, 4098)]
    for party in ("bank01", "auditor"):
        reader = RawClient(cluster, "r2", party)
        call = reader.start_call("FindPayments", member="bank01", payments=payments[:-1])
        assert [candidate.index for candidate in call.result().candidates] == [index, index + 2]
        assert call.result().searched_id.index == call.result().commit_index > 1200
    for invalid_payments in (payments, [], [{"identity": bytes(48)}]):
        call = client.start_call("FindPayments", member="bank01", payments=invalid_payments)
        assert call.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert get_status(client, "payment 5 ", first_use=True).transaction_id.index == index
    assert get_status(client, "unused", first_use=True).status == GetStatusResponse.UNKNOWN
    condition = client.start_call("GetSignedTransfer", index=index).result().condition
    assert condition.endswith(encode_condition(conditions[" payment 5"]))


def test_status_of_a_duplicate_discloses_no_entry_that_it_names(start_cluster):
    cluster = start_cluster("--duplicate-window", 2)
    client, other_client = RawClient(cluster, "r1", "bank01"), cluster.connect_client("bank03")
    secret = other_client.submit_transfer(Transfer("secret", "bank03", "bank04", 1, "EUR"))
    secret_id = secret.receipt.leaf.transaction_id
    condition = TransferCondition(create_identity(1), tuple(secret_id), secret.receipt.index)
    index = submit_checked(client, {"probe": condition}).receipts[0].receipts.first_index
    time.sleep(3)
    other_client.submit_transfer(Transfer("advances ledger time", "bank03", "bank04", 1, "EUR"))
    for first_use in (False, True):
        status = get_status(client, "probe", include_receipt=True, first_use=first_use)
        assert status.receipt.first_index == index


def test_earlier_batch_version_gets_an_answer_that_it_knows_for_a_used_uuid(start_cluster):
    cluster = start_cluster("--duplicate-window", 2)
    client, reference, created_at = RawClient(cluster, "r1", "bank01"), str(uuid4()), get_current_time()
    original = create_batch_request(client, [reference], created_at)
    unsent = create_batch_request(client, [reference], created_at.replace(year=created_at.year - 4))
    assert send_request(client, original).receipts
    time.sleep(3)
    reuse = create_batch_request(client, [reference.upper(), "new"], get_current_time())
    response = send_request(client, reuse)
    assert response.error.code == SubmitError.INVALID_ARGUMENT and not response.skipped_transfers
    assert [run.first_offset for run in response.receipts] == [1]
    assert send_request(client, original).receipts[0].is_replay
    assert send_request(client, unsent).expired_offsets == [0]


def test_retry_in_another_spelling_leaves_the_rest_of_an_earlier_batch_version_its_receipts(cluster):
    client, created_at = RawClient(cluster, "r1", "bank01"), get_current_time()
    assert send_request(client, create_batch_request(client, ["a", "b ", "c"], created_at)).receipts
    retry = create_batch_request(client, ["a", "b", "c"], created_at, reference_checks=["SPELLINGS"] * 3)
    response = send_request(client, retry)
    assert [(run.first_offset, len(run.receipts.leaves)) for run in response.receipts] == [(0, 1), (2, 1)]
    assert [(used.offset, used.spelling) for used in response.used_references] == [(1, "b ")]


def test_marker_after_an_identity_names_the_upgrade(cluster):
    client = RawClient(cluster, "r1", "bank01")
    assert submit_checked(client, {"first": TransferCondition(create_identity(1))}).receipts
    marker = Transfer(f"lemark-message/{2:016x}/0", "bank01", "", 0, "EUR", operation=Operation.OPEN_ACCOUNT)
    record = encode_transfer("bank01", marker, get_current_time())
    batch = sign_batch(client.configuration.origin, "bank01", client.key, [record])
    error = send_request(client, SubmitRequest(batch=batch, forward=True)).error
    assert error.code == SubmitError.INVALID_ARGUMENT and "upgrade this program" in error.message
