"""Transaction IDs whose final status changes in a disaster recovery."""

import pytest

from lemark import Status
from support.deposed_leader import SLOW_ELECTIONS, depose_leader_with_tail
from support.history import submit_history
from support.recovery import recover_ledger


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no source shows what became of the tail")
def test_an_invalid_id_stays_invalid_after_a_recovery_from_a_deposed_leader(start_cluster):
    cluster = start_cluster(settings=SLOW_ELECTIONS)
    disk, transaction_id = depose_leader_with_tail(cluster, 1)
    submit_history(cluster.connect_client("bank01"), "later", batch_count=1)
    statuses = [cluster.connect_client("bank01").get_transaction_status(transaction_id).status]
    cluster.stop_all()
    recover_ledger(cluster, [disk], ["r3", "r4", "r5"])
    statuses.append(cluster.connect_client("bank01").get_transaction_status(transaction_id).status)
    assert statuses == [Status.INVALID] * 2
