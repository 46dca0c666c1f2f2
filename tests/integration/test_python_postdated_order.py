"""A postdated transfer delays no other, unless the Python client funds the member's own accounts."""

from datetime import timedelta

import pytest

from lemark import Transfer
from support.payments import get_current_time


def test_transfer_that_is_seconds_ahead_delays_no_other(shared_cluster):
    client, now = shared_cluster.connect_client("bank01"), get_current_time()
    postdated = client.submit_transfer_async(
        Transfer("seconds ahead", "bank01", "bank02", 1, "EUR", now + timedelta(seconds=15))
    )
    # The postdated transfer leaves in a batch of its own during these round trips.
    for _ in range(20):
        client.get_balance("bank01", "EUR")
    current = client.submit_transfer(Transfer("current", "bank01", "bank02", 1, "EUR", now))
    assert current.receipt.index < postdated.result().receipt.index


@pytest.mark.parametrize("is_async", [False, True])
def test_debit_waits_for_the_postdated_funding_of_its_list(cluster, is_async):
    cluster.run_command("account", "open", "--account", "bank01/payouts", "--currency", "EUR")
    client, now = cluster.connect_client("bank01"), get_current_time()
    transfers = [
        Transfer("earlier", "bank01", "bank02", 1, "EUR", now),
        Transfer("funding", "bank01", "bank01/payouts", 100, "EUR", now + timedelta(seconds=8)),
        Transfer("second funding", "bank01", "bank01/payouts", 100, "EUR", now + timedelta(seconds=10)),
        Transfer("debit", "bank01/payouts", "bank02", 200, "EUR", now),
    ]
    if is_async:
        answers = [future.result() for future in list(map(client.submit_transfer_async, transfers))]
    else:
        answers = client.submit_transfers(transfers)
    assert [answer.is_settled for answer in answers] == [True] * 4


@pytest.mark.parametrize("funding_lead_seconds", [0, 90])
def test_debits_use_the_submitter_of_their_funding(shared_cluster, funding_lead_seconds):
    client, now = shared_cluster.connect_client("bank01"), get_current_time()

    def select_submitter(debtor, creditor, lead_seconds):
        created_at = now + timedelta(seconds=lead_seconds)
        return client._select_submitter([Transfer("unsent", debtor, creditor, 1, "EUR", created_at)])

    submitter = select_submitter("bank01/funded", "bank02", 0)
    assert select_submitter("bank01", "bank02", 60) is not submitter
    assert select_submitter("bank01", "bank01/funded", funding_lead_seconds) is submitter
    assert select_submitter("bank01/funded", "bank02", 60) is submitter
