"""bank03 tries every call on the accounts and transfers of bank01 and bank02."""

import re
from datetime import datetime, timezone

import grpc
import pytest

from lemark import Operation, Outcome, Transfer
from lemark.encoding import encode_string
from lemark.transfer import encode_transfer, sign_batch
from lemark.v1 import ledger_pb2
from support.programs import SOURCE_DIRECTORY
from support.raw_client import RawClient

SECRET = "secret-reference"
AMOUNT_MINOR = 7654321
DENIED = grpc.StatusCode.PERMISSION_DENIED
OUTSIDERS = ["bank03", "operator", "governor1", "validator"]
# A new call needs a test here, unless it returns no business data.
TESTED_CALLS = {"Submit", "GetBalance", "GetStatus", "Read", "Watch", "GetSignedTransfer"}
TESTED_CALLS |= {"CheckReferences", "FindPayments", "Follow", "ListOpenPayments"}
PUBLIC_CALLS = {"GetConsistencyProof", "GetReplicaStatus", "GetHistory", "SubmitProposal"}
PUBLIC_CALLS |= {"ExchangeForkReport"}
OPERATOR_CALLS = re.findall(r"rpc (\w+)\(", (SOURCE_DIRECTORY / "proto/lemark/v1/operator.proto").read_text())


@pytest.fixture(scope="module")
def secret_id(shared_cluster):
    client = shared_cluster.connect_client("bank01")
    client.submit_transfer(Transfer("open", "bank01/private", "", 0, "EUR", operation=Operation.OPEN_ACCOUNT))
    client.submit_transfer(Transfer("fund", "bank01", "bank01/private", 100, "EUR"))
    answer = client.submit_transfer(
        Transfer(SECRET, "bank01", "bank02", AMOUNT_MINOR, "EUR", payload=SECRET.encode())
    )
    transaction_id = answer.receipt.leaf.transaction_id
    return {"term": transaction_id.term, "index": transaction_id.log_index}


def connect_party(cluster, party):
    return RawClient(cluster, cluster.wait_for_leader(), party)


def list_status_queries(secret_id):
    by_reference = [
        {"reference": {"member": "bank01", "reference": reference}, "include_receipt": include_receipt}
        for reference in (SECRET, "unused")
        for include_receipt in (False, True)
    ]
    return [*by_reference, {"transaction_id": secret_id, "include_receipt": True}]


def test_every_call_is_classified():
    methods = ledger_pb2.DESCRIPTOR.services_by_name["Ledger"].methods_by_name
    assert set(methods) == TESTED_CALLS | PUBLIC_CALLS


@pytest.mark.parametrize("party", OUTSIDERS)
def test_point_reads_are_denied_whether_or_not_the_key_exists(shared_cluster, secret_id, party):
    client = connect_party(shared_cluster, party)
    balances = [
        {"account": name, "currency": "EUR"}
        for name in ("bank01", "bank01/private", "bank01/unused", "bank01/bank03")
    ]
    statuses = list_status_queries(secret_id)
    for method, queries in (("GetBalance", balances), ("GetStatus", statuses)):
        assert [client.start_call(method, **query).code() for query in queries] == [DENIED] * len(queries)
    queries = [{"balance": query} for query in balances] + [{"status": query} for query in statuses]
    answers = client.read_queries(queries)
    assert [answer.failure.code for answer in answers] == [DENIED.value[0]] * len(queries)
    assert client.start_call("GetSignedTransfer", index=secret_id["index"]).code() == DENIED
    for member in ("bank01", "*"):
        assert client.start_call("Watch", member=member, max_count=100).code() == DENIED
        assert client.open_feed_stream(member=member).code() == DENIED
    assert client.start_call("ListOpenPayments", member="bank01").code() == DENIED
    payments = [{"identity": bytes(19) + b"\1" + bytes(28)}]
    assert client.start_call("FindPayments", member="bank01", payments=payments).code() == DENIED


@pytest.mark.parametrize("party", ["bank01", "bank02", "auditor"])
def test_the_parties_and_the_auditor_can_read_the_transfer(shared_cluster, secret_id, party):
    client = connect_party(shared_cluster, party)
    assert (
        client.start_call("GetSignedTransfer", index=secret_id["index"]).result().payload == SECRET.encode()
    )


def test_a_check_covers_only_the_references_of_its_caller(shared_cluster, secret_id):
    transfers = b"\1\0\0\0" + encode_string(SECRET) + bytes(9)
    calls = {
        party: connect_party(shared_cluster, party).start_call("CheckReferences", transfers=transfers)
        for party in ("bank01", "bank03", "operator")
    }
    assert len(calls["bank01"].result().used_references) == 1
    assert not calls["bank03"].result().used_references
    assert calls["operator"].code() == DENIED


def test_no_answer_to_another_member_holds_the_transfer(shared_cluster, secret_id):
    client = connect_party(shared_cluster, "bank03")
    # Its own transfer is next to the secret one in the tree.
    answers = client.submit_batches(client.sign_transfer("neighbor", creditor="bank04"))
    calls = [
        client.start_call(
            "Watch", member="bank03", account=account, currency="EUR" if account else "", max_count=100
        )
        for account in ("", "bank01", "bank02")
    ]
    calls += [client.start_call(name) for name in ("GetConsistencyProof", "GetReplicaStatus", "GetHistory")]
    for index in range(secret_id["index"] + 5):
        calls.append(client.start_call("GetSignedTransfer", index=index))
        transaction_id = {"term": secret_id["term"], "index": index}
        calls.append(client.start_call("GetStatus", transaction_id=transaction_id, include_receipt=True))
    texts = [answer.SerializeToString() for answer in answers]
    texts += [
        call.details().encode() if call.exception() else call.result().SerializeToString() for call in calls
    ]
    assert calls[0].result().receipts
    for text in texts:
        assert SECRET.encode() not in text and AMOUNT_MINOR.to_bytes(8, "little") not in text


def test_operations_on_another_members_account_are_rejected(shared_cluster, secret_id):
    transfers = [
        Transfer("take", "bank01", "bank03", 1, "EUR"),
        Transfer("take-private", "bank01/private", "bank03", 1, "EUR"),
        Transfer("probe-balance", "bank01/private", "bank03", 101, "EUR"),
        Transfer("open-other", "bank01/new", "", 0, "EUR", operation=Operation.OPEN_ACCOUNT),
        Transfer("close-other", "bank01/private", "", 0, "EUR", operation=Operation.CLOSE_STATEMENT),
    ]
    for answer in shared_cluster.connect_client("bank03").submit_transfers(transfers):
        transfer = answer.receipt.transfer
        assert (transfer.outcome, transfer.debtor_sequence, transfer.detail) == (Outcome.FORBIDDEN, 0, 0)
    assert shared_cluster.connect_client("bank01").get_balance("bank01/private", "EUR").balance_minor == 100


def test_a_batch_in_another_members_name_is_refused(shared_cluster):
    client = connect_party(shared_cluster, "bank03")
    transfer = encode_transfer(
        "bank01", Transfer("forged", "bank01", "bank03", 1, "EUR"), datetime.now(timezone.utc)
    )
    forged = sign_batch(client.configuration.origin, "bank01", client.key, [transfer])
    genuine = connect_party(shared_cluster, "bank01").sign_transfer("intercepted")
    for response in client.submit_batches(forged, genuine):
        assert response.error.code == ledger_pb2.SubmitError.PERMISSION_DENIED and not response.receipts


@pytest.mark.parametrize("method", OPERATOR_CALLS)
def test_a_member_cannot_make_an_operator_call(shared_cluster, method):
    call = connect_party(shared_cluster, "bank03").channel.unary_unary(f"/lemark.v1.Operator/{method}")
    assert call.future(b"").code() == DENIED
