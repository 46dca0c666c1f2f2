"""A bad or unauthorised request gets a specific error, changes nothing, and stops no replica."""

import itertools
import random

import grpc
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lemark import Transfer
from lemark.v1.ledger_pb2 import GetStatusResponse, ReadRequest, SubmitError
from support.programs import TIMEOUT_SECONDS, wait_until
from support.raw_client import RawClient

OK = grpc.StatusCode.OK
DENIED = grpc.StatusCode.PERMISSION_DENIED


@pytest.fixture
def connect_party(shared_cluster):
    leader = shared_cluster.wait_for_leader()
    return lambda party, key=None: RawClient(shared_cluster, leader, party, key)


@pytest.mark.sanitizer
def test_invalid_batches_are_refused_and_stream_continues(connect_party):
    client = connect_party("bank03")
    batch = client.sign_transfer("valid", payload=b"payload")
    impostor = connect_party("bank03", Ed25519PrivateKey.generate())
    cases = [
        (b"\xff" + batch[1:], SubmitError.INVALID_ARGUMENT, "version"),
        (batch[:-1], SubmitError.INVALID_ARGUMENT, "truncated"),
        (batch + b"\0", SubmitError.INVALID_ARGUMENT, "trailing"),
        (batch + bytes(3 << 20), SubmitError.INVALID_ARGUMENT, "2097152"),
        (client.sign_transfer("large", payload=bytes(61 << 10)), SubmitError.INVALID_ARGUMENT, "payload"),
        (client.sign_transfer("overflow", amount_minor=2**64 - 1), SubmitError.INVALID_ARGUMENT, "amount"),
        (client.sign_transfer("line\nbreak"), SubmitError.INVALID_ARGUMENT, "reference"),
        (batch.replace(b"payload", b"altered"), SubmitError.BAD_SIGNATURE, "signature"),
        (client.sign_transfer("replayed", origin="other.example"), SubmitError.BAD_SIGNATURE, "signature"),
        (connect_party("bank04").sign_transfer("foreign"), SubmitError.PERMISSION_DENIED, "bank04"),
        (impostor.sign_transfer("forged"), SubmitError.PERMISSION_DENIED, "key"),
    ]
    *refusals, success = client.submit_batches(*(case[0] for case in cases), batch)
    for refusal, (_, code, text) in zip(refusals, cases, strict=True):
        assert (refusal.error.code, text in refusal.error.message, len(refusal.receipts)) == (
            code,
            True,
            0,
        ), refusal
    assert len(success.receipts) == 1
    assert client.start_call("GetBalance", account="bank03", currency="EUR").result().balance_minor == -1


def test_every_mutation_of_a_batch_is_refused(connect_party):
    client = connect_party("bank04")
    batch = client.sign_transfer("mutated", payload=b"payload")
    generator = random.Random(1)
    mutations = [
        batch[:index] + bytes([byte ^ generator.randrange(1, 256)]) + batch[index + 1 :]
        for index, byte in enumerate(batch)
    ]
    responses = client.submit_batches(*mutations)
    assert len(responses) == len(batch)
    assert all(response.HasField("error") and not response.receipts for response in responses)


def test_malformed_and_oversized_messages_fail_only_their_call(connect_party):
    client = connect_party("bank01")
    with pytest.raises(grpc.RpcError) as failure:
        client.submit_batches(bytes(9 << 20))
    assert failure.value.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
    with pytest.raises(grpc.RpcError) as failure:
        list(client.channel.stream_stream("/lemark.v1.Ledger/Submit")(iter([b"\xff\xff"]), TIMEOUT_SECONDS))
    assert failure.value.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert client.channel.unary_unary("/lemark.v1.Ledger/GetBalance").future(b"\xff\xff").code() != OK
    assert client.start_call("GetStatus").code() == grpc.StatusCode.INVALID_ARGUMENT
    assert (
        client.start_call("GetBalance", account="bank01/none", currency="EUR").code()
        == grpc.StatusCode.NOT_FOUND
    )
    long_key = {"member": "bank01", "reference": "x" * 1000}
    assert client.start_call("GetStatus", reference=long_key).code() == grpc.StatusCode.INVALID_ARGUMENT
    assert client.start_call("GetBalance", account="bank01/" + "x" * 1000, currency="E" * 300).code() != OK
    assert client.start_call("GetBalance", account="bank01", currency="EUR").code() == OK


def test_batches_of_one_stream_execute_in_order(connect_party):
    client = connect_party("bank01")
    # Large batches take longer to verify than the small ones that follow them.
    batches = [
        client.sign_transfer(f"ordered{index}", payload=bytes(index % 2 * 60_000)) for index in range(200)
    ]
    indexes = [response.receipts[0].receipts.first_index for response in client.submit_batches(*batches)]
    assert len(indexes) == len(batches) and indexes == sorted(indexes)


def test_follower_redirects_batches_and_probes(shared_cluster):
    leader = shared_cluster.wait_for_leader()
    client = RawClient(shared_cluster, next(name for name in ("r0", "r1") if name != leader), "bank01")
    for response in client.submit_batches(client.sign_transfer("redirected"), b""):
        assert (response.error.code, f"r{response.error.leader_id}") == (SubmitError.NOT_LEADER, leader)


@pytest.mark.parametrize(
    ("party", "balance_code", "transfer_code"),
    [
        ("bank01", OK, OK),
        ("bank02", DENIED, OK),
        ("bank03", DENIED, DENIED),
        ("auditor", OK, OK),
        ("operator", DENIED, DENIED),
        ("governor1", DENIED, DENIED),
        ("validator", DENIED, DENIED),
    ],
)
def test_party_reads_only_its_own_business(shared_cluster, connect_party, party, balance_code, transfer_code):
    payer = shared_cluster.connect_client("bank01")
    transaction_id = payer.submit_transfer(
        Transfer("private", "bank01", "bank02", 1, "EUR")
    ).receipt.leaf.transaction_id
    client = connect_party(party)
    assert client.start_call("GetBalance", account="bank01", currency="EUR").code() == balance_code
    by_id = {"term": transaction_id.term, "index": transaction_id.log_index}
    assert client.start_call("GetStatus", transaction_id=by_id, include_receipt=True).code() == transfer_code
    by_reference = client.start_call("GetStatus", reference={"member": "bank01", "reference": "private"})
    assert by_reference.code() == transfer_code
    queries = [
        {"balance": {"account": "bank01", "currency": "EUR"}},
        {"status": {"transaction_id": by_id, "include_receipt": True}},
        {"status": {"reference": {"member": "bank01", "reference": "private"}}},
    ]
    answers = client.read_queries(queries)
    expected_codes = [code.value[0] for code in (balance_code, transfer_code, transfer_code)]
    assert [answer.failure.code for answer in answers] == expected_codes
    assert [answer.status.HasField("receipt") for answer in answers[1:]] == [transfer_code == OK, False]
    if transfer_code == OK:
        assert by_reference.result().status == GetStatusResponse.COMMITTED
        assert not by_reference.result().HasField("receipt")
    else:
        absent = client.start_call("GetStatus", reference={"member": "bank01", "reference": "absent"})
        assert (absent.code(), absent.details()) == (DENIED, by_reference.details())
        absent_query = {"status": {"reference": {"member": "bank01", "reference": "absent"}}}
        assert client.read_queries([absent_query])[0].failure == answers[2].failure


def test_read_stream_answers_each_query_once_and_refuses_bad_counts(connect_party):
    client = connect_party("auditor")
    query = {"balance": {"account": "bank01", "currency": "EUR"}}
    # These exceed the 1,024 queries that a stream may have open.
    requests = [ReadRequest(queries=[query] * 256, first_query_id=256 * index) for index in range(10)]
    answers = [answer for response in client.open_read_stream(requests) for answer in response.answers]
    assert sorted(answer.query_id for answer in answers) == list(range(2560))
    assert all(answer.HasField("balance") for answer in answers)
    for query_count in (0, 257):
        with pytest.raises(grpc.RpcError, match="expected 1 to 256"):
            client.read_queries([query] * query_count)


def test_balance_at_an_earlier_commit_index(connect_party):
    client = connect_party("bank01")

    def pay_and_read(reference, **fields):
        assert client.submit_batches(client.sign_transfer(reference, "bank02"))[0].receipts
        return client.start_call("GetBalance", account="bank01", currency="EUR", **fields).result()

    older = pay_and_read("before-earlier-index")
    assert not older.HasField("earlier")
    newer = pay_and_read("after-earlier-index", earlier_index=older.commit_index)
    assert newer.sequence == older.sequence + 1
    assert (newer.earlier.balance_minor, newer.earlier.sequence) == (older.balance_minor, older.sequence)
    assert not pay_and_read("future-earlier-index", earlier_index=2**64 - 1).HasField("earlier")


def test_only_members_submit_and_only_operators_operate(shared_cluster, connect_party):
    batch = connect_party("bank01").sign_transfer("relayed")
    stranger = connect_party("bank01", Ed25519PrivateKey.generate())
    assert "belongs to no party" in stranger.start_call("GetReplicaStatus").details()
    for client in (stranger, connect_party("auditor"), connect_party("operator")):
        with pytest.raises(grpc.RpcError) as failure:
            client.submit_batches(batch)
        assert failure.value.code() == DENIED
    for method in ("TransferLeadership", "SetDraining", "ConfirmSignerState", "GetStatistics"):
        call = connect_party("bank01").channel.unary_unary(f"/lemark.v1.Operator/{method}").future(b"")
        assert call.code() == DENIED


def test_limits_of_one_member_do_not_affect_another(start_cluster):
    limits = {
        "max_party_calls_per_second": 10,
        "max_party_active_call_count": 8,
        "max_member_stream_count": 1,
    }
    cluster = start_cluster(replicas=1, settings={**limits, "max_member_submit_bytes": 1 << 20})
    abuser = RawClient(cluster, "r0", "bank01")
    # This stream never ends, and its responses are never read.
    stream = abuser.open_stream(itertools.repeat(bytes(1 << 20)))
    wait_until(
        lambda: cluster.get_metric("r0", "lemark_request_errors_total", code="invalid_argument"), "a refusal"
    )
    with pytest.raises(grpc.RpcError, match="Submit streams"):
        abuser.submit_batches(b"")
    calls = [abuser.start_call("GetBalance", account="bank01", currency="EUR") for _ in range(50)]
    assert "calls in progress" in calls[-1].details()

    other = RawClient(cluster, "r0", "bank02")
    assert other.submit_batches(other.sign_transfer("unaffected", "bank03"))[0].receipts
    assert other.start_call("GetBalance", account="bank02", currency="EUR").result().balance_minor == -1
    assert cluster.get_metric("r0", "lemark_events_total", event="call_throttled") > 0
    stream.cancel()
