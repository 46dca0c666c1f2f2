"""Checked transfers, payment identities and signed streams through the Python client."""

from dataclasses import replace
from unittest.mock import Mock
from uuid import uuid4

import pytest

from lemark import (
    Fingerprint,
    FingerprintKind,
    InvalidArgumentError,
    Outcome,
    PaymentIdentity,
    SkipReason,
    Transfer,
    TransferCondition,
)
from support.payments import get_current_time


def create_payment(*condition_fields):
    condition = TransferCondition(*condition_fields) if condition_fields else None
    return Transfer(str(uuid4()), "bank01", "bank02", 1, "EUR", get_current_time(), condition=condition)


def create_identity(message_digest, value):
    return PaymentIdentity(11, message_digest, (Fingerprint(FingerprintKind.TRANSACTION_ID, value),))


def test_new_payments_take_one_attempt_and_no_read(start_cluster, monkeypatch):
    client = start_cluster(replicas=1).connect_client("bank01")
    client.submit_transfer(create_payment())
    get_method = Mock(wraps=client._connections.get_method)
    monkeypatch.setattr(client._connections, "get_method", get_method)
    transfers = [
        create_payment(),
        create_payment(create_identity(1, 1)),
        replace(create_payment(), reference=str(uuid4()).upper()),
        replace(create_payment(), reference=" padded ", created_at=None),
    ]
    assert all(answer.is_settled and not answer.is_replay for answer in client.submit_transfers(transfers))
    assert {call.args[2] for call in get_method.call_args_list} - {"GetReplicaStatus"} == {"Submit"}


def test_resend_under_another_reference_is_found_and_recorded(shared_cluster):
    client = shared_cluster.connect_client("bank01")
    identity, resent_identity = create_identity(1, 101), create_identity(3, 101)
    original = client.submit_transfer(create_payment(identity)).receipt
    resend = create_payment(resent_identity)
    assert client.submit_transfer(resend).skip_reason == SkipReason.SEARCH_REQUIRED
    search = client.find_payments([resent_identity])
    assert [(item.index, item.identity) for item in search.candidates] == [(original.index, identity)]
    record = replace(resend, condition=TransferCondition(resent_identity, search.searched_id, original.index))
    assert client.submit_transfer(record).receipt.transfer.outcome == Outcome.DUPLICATE
    later_resend = replace(resend, created_at=get_current_time())
    assert client.submit_transfer(later_resend).skip_reason == SkipReason.REFERENCE_USED

    new_identity = create_identity(5, 103)
    search = client.find_payments([new_identity])
    assert search.candidates == []
    assert client.submit_transfer(create_payment(new_identity, search.searched_id)).is_settled


@pytest.mark.parametrize(
    "condition_fields",
    [
        (None, (1, 1)),
        (create_identity(1, 1), None, 1),
        (create_identity(1, 1), (1, 1), 2),
        (create_identity(1, 0),),
        (create_identity(1, 1 << 64),),
        (PaymentIdentity(1, 1, ()),),
    ],
)
def test_malformed_condition_sends_no_transfer_of_its_list(shared_cluster, condition_fields):
    client, valid_payment = shared_cluster.connect_client("bank01"), create_payment()
    with pytest.raises(InvalidArgumentError):
        client.submit_transfers([valid_payment, create_payment(*condition_fields)])
    assert client.get_status(valid_payment.reference).receipt is None


@pytest.mark.parametrize("keeps_created_at", [True, False])
def test_new_payments_between_batches_of_replays_keep_their_order(shared_cluster, keeps_created_at):
    client, transfers = shared_cluster.connect_client("bank01"), [create_payment() for _ in range(6 * 1024)]
    replay_flags = [index // 1024 % 2 == 0 for index in range(len(transfers))]
    client.submit_transfers(transfer for transfer, is_replay in zip(transfers, replay_flags) if is_replay)
    if not keeps_created_at:
        transfers = [replace(transfer, created_at=None) for transfer in transfers]
    answers = client.submit_transfers(transfers)
    assert [answer.is_replay for answer in answers] == replay_flags
    indexes = [answer.receipt.index for answer in answers if not answer.is_replay]
    assert indexes == sorted(indexes)
