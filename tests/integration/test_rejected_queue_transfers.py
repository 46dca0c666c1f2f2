"""A transfer in queue mode is refused for its reference, and is sent again without that mode."""

from dataclasses import replace
from datetime import timedelta

import pytest

from lemark import ReusedReferenceError, Transfer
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
