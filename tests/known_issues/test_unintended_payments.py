"""Transfers that execute out of order."""

from datetime import timedelta

import pytest

from lemark import Transfer
from support.known_issues import require_setup
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="a postdated transfer leaves the signed stream; after a stall it is no longer postdated",
)
def test_debit_waits_for_the_postdated_funding_of_its_list(start_cluster):
    cluster = start_cluster(replicas=1)
    cluster.run_command("account", "open", "--account", "bank01/payouts", "--currency", "EUR")
    client, now = cluster.connect_client("bank01"), get_current_time()
    funding = Transfer("funding", "bank01", "bank01/payouts", 100, "EUR", now + timedelta(seconds=10))
    debit = Transfer("debit", "bank01/payouts", "bank02", 100, "EUR", now)
    funding_answer, debit_answer = client.submit_transfers([funding, debit])
    require_setup(funding_answer.is_settled, funding_answer)
    assert debit_answer.is_settled
