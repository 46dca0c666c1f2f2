"""A disaster recovery has lost the entry of a settled payment."""

import time

import pytest

from support.audit import submit_archived_history
from support.history import get_history_metric
from support.key_import import (
    pay_with_uuid,
    recover_without_first_segment,
    resend_payment,
    start_archived_release_cluster,
)
from support.lost_segment import reconcile_member
from support.programs import wait_until

pytestmark = pytest.mark.own_assertion

WINDOW_SECONDS = 6


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="only the member's list has the lost keys; the resend can time out during a stall",
)
def test_lost_payment_that_the_reconciled_list_omits_is_not_paid_again(tmp_path, archives):
    with start_archived_release_cluster(tmp_path / "cluster", archives, WINDOW_SECONDS) as cluster:
        payment = pay_with_uuid(cluster)
        time.sleep(WINDOW_SECONDS + 1)  # No snapshot may have the payment's record.
        submit_archived_history(cluster, "certified")
        for name in cluster.get_replica_names():
            wait_until(lambda: get_history_metric(cluster, name, "certified_index"), f"{name} has a catalog")
        recover_without_first_segment(cluster, archives, "*")
        reconcile_member(cluster, "bank01")
        _, paid_minor = resend_payment(cluster, payment)
    assert paid_minor == 0
