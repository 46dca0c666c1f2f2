"""A transfer in queue mode is refused for its reference, and is sent again without that mode."""

from dataclasses import replace
from datetime import timedelta
from uuid import uuid4

import pytest

from lemark import ReusedReferenceError, Transfer, UnavailableError, reference_hold
from lemark.submission import Submission
from support.gateway import Gateway
from support.governance import apply_change, run_transfer
from support.payments import get_current_time
from support.queued_payments import get_balance_minor

INTERFACES = ("command", "gateway", "python")


@pytest.mark.parametrize("is_original_retained", [False, True])
def test_refused_transfer_stays_unpaid_without_its_mode(start_cluster, tmp_path, is_original_retained):
    cluster = start_cluster(replicas=1)
    client, gateway = cluster.connect_client("bank01"), Gateway(cluster, "bank01", tmp_path / "token")
    now = get_current_time()
    originals = [
        Transfer(reference, "bank01", "bank03", 100, "EUR", now - timedelta(days=3))
        for reference in (*INTERFACES, "control")
    ]
    assert all(answer.is_settled for answer in client.submit_transfers(originals))
    reuse = Transfer("python", "bank01", "bank02", 100, "EUR", now)

    def send_reuses(mode):
        options = ("--reference", "command", "--created-at", now.isoformat(), "--mode", mode)
        assert run_transfer(cluster, "bank01", "bank02", *options).returncode != 0
        body = {"reference": "gateway", "created_at": now.isoformat(), "mode": mode}
        body |= {"debtor_account": "bank01", "creditor_account": "bank02", "amount": "1", "currency": "EUR"}
        gateway.send_request("POST", "/v1/transfers", body)
        if mode == "queue" and not is_original_retained:
            pytest.raises(ReusedReferenceError, client.submit_transfer, replace(reuse, mode=mode))
        else:
            receipt = client.submit_transfer(replace(reuse, mode=mode)).receipt
            assert receipt.transfer.outcome.reason_code == "AM05"

    if is_original_retained:
        send_reuses("queue")
    apply_change(cluster, "--duplicate-window", 3600)
    if not is_original_retained:
        # The client learns of the shorter window from a receipt.
        assert client.submit_transfer(Transfer("later", "bank01", "bank03", 1, "EUR")).is_settled
        send_reuses("queue")
    send_reuses("immediate")
    assert get_balance_minor(cluster, "bank02") == 0
    assert client.submit_transfer(replace(reuse, reference="control")).is_settled
    assert all(answer.is_replay and answer.is_settled for answer in client.submit_transfers(originals))


def test_postdated_transfer_is_refused_before_its_created_at(start_cluster):
    cluster = start_cluster(replicas=1)
    client, now = cluster.connect_client("bank01"), get_current_time()
    original = Transfer("used", "bank01", "bank02", 100, "EUR", now)
    assert client.submit_transfer(original).is_settled
    answer = client.submit_transfer(replace(original, created_at=now + timedelta(minutes=10), mode="queue"))
    assert answer.receipt.transfer.outcome.reason_code == "AM05"


def test_failed_hold_ends_only_its_own_transfer(shared_cluster, monkeypatch):
    client, now = shared_cluster.connect_client("bank01"), get_current_time()
    original = Transfer(uuid4().hex, "bank01", "bank02", 1, "EUR", now - timedelta(seconds=1))
    undated = Transfer(uuid4().hex, "bank01", "bank02", 1, "EUR")
    assert all(answer.is_settled for answer in client.submit_transfers([original, undated]))

    def create_failed_hold(**fields):
        (hold := Submission(**fields)).set_result(UnavailableError("timeout of the hold"))
        return hold

    monkeypatch.setattr(reference_hold, "Submission", create_failed_hold)
    with pytest.raises(UnavailableError, match="timeout of the hold") as error:
        client.submit_transfers([replace(original, created_at=now, mode="queue"), undated])
    failure, replay = error.value.results
    assert isinstance(failure, UnavailableError) and replay.is_settled and replay.is_replay
