"""Transfers that settle although they were rejected, or that execute out of order."""

from datetime import timedelta

import pytest

from lemark import Transfer
from support.governance import apply_change, run_transfer
from support.known_issues import require_setup
from support.payments import get_current_time
from support.queued_payments import get_balance_minor

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no entry holds the rejected reference")
def test_transfer_that_is_rejected_in_queue_mode_stays_unpaid_without_that_mode(start_cluster):
    cluster = start_cluster(replicas=1)
    original_time = get_current_time() - timedelta(days=3)
    original = Transfer("rent", "bank01", "bank03", 100, "EUR", original_time)
    require_setup(cluster.connect_client("bank01").submit_transfer(original).is_settled, original)
    apply_change(cluster, "--duplicate-window", 3600)
    reuse = ("bank01", "bank02", "--reference", "rent", "--created-at", get_current_time().isoformat())
    rejection = run_transfer(cluster, *reuse, "--mode", "queue")
    require_setup("was already used" in rejection.stderr, rejection)
    run_transfer(cluster, *reuse)
    assert get_balance_minor(cluster, "bank02") == 0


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
