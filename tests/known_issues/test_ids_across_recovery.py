"""Transaction IDs whose final status changes, or is lost, in a disaster recovery."""

import pytest

from lemark import Status
from support.deposed_leader import SLOW_ELECTIONS, depose_leader_with_tail
from support.history import submit_history
from support.recovery import back_up_replica, recover_ledger
from support.recovery_terms import prepare_until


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


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no offset reaches the discarded term")
def test_ids_of_two_discarded_recoveries_are_invalid(cluster, tmp_path):
    def back_up_ledger(name):
        receipt = submit_history(cluster.connect_client("bank01"), name, batch_count=1)[-1][1]
        backup = back_up_replica(cluster, name, tmp_path / name, receipt.index)
        cluster.stop_all()
        return backup, receipt.leaf.transaction_id

    first_backup, _ = back_up_ledger("r0")
    prepare_until(cluster, first_backup, ["r3", "r4", "r5"], lambda offset: offset > 0.5)
    prepare_until(cluster, back_up_ledger("r3")[0], ["r6", "r7", "r8"], lambda offset: offset > 0.5)
    _, lost_id = back_up_ledger("r6")
    prepare_until(cluster, first_backup, ["r9", "r10", "r11"], lambda offset: True)
    assert cluster.connect_client("bank01").get_transaction_status(lost_id).status == Status.INVALID
