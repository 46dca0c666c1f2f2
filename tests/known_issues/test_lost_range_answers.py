"""A disaster recovery has lost the entry of a settled payment."""

import time
from contextlib import suppress

import pytest

from lemark import LostEntriesError, Transfer
from support.audit import submit_archived_history
from support.history import get_history_metric, submit_history
from support.key_import import (
    pay_with_uuid,
    recover_without_first_segment,
    resend_payment,
    start_archived_release_cluster,
)
from support.lost_segment import NAMES, delete_segments, reconcile_member, start_archived_ledger
from support.payments import get_current_time, wait_for_window_to_pass
from support.programs import wait_until
from support.unarchived_gap import recover_without_health_check

pytestmark = pytest.mark.own_assertion

WINDOW_SECONDS = 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost range hides only an earlier rejection")
def test_status_of_a_lost_reuse_is_not_the_older_receipt(start_cluster, archives):
    indexes = []

    def start_with_two_uses(*options, **keywords):
        cluster = start_cluster("--duplicate-window", WINDOW_SECONDS, *options, **keywords)
        client = cluster.connect_client("bank03")

        def pay_rent():
            transfer = Transfer("rent", "bank03", "bank04", 1, "EUR", get_current_time())
            answer = client.submit_transfer(transfer)
            return answer.is_settled and answer.receipt.index

        indexes.append(wait_until(pay_rent, "the first use settles"))
        submit_history(cluster.connect_client("bank01"), "between", batch_count=4)
        time.sleep(WINDOW_SECONDS + 1)  # Probes could move the reuse beyond the trimmed part of the log.
        indexes.append(wait_until(pay_rent, "the reuse settles"))
        return cluster

    cluster = start_archived_ledger(start_with_two_uses, archives)
    older_index, lost_index = indexes
    (cluster.directory / "data/r0/history/certified-catalog").unlink()
    delete_segments(archives, lost_index, lost_index)
    recover_without_health_check(cluster, cluster.directory / "data/r0", NAMES, *archives)
    cluster.wait_until_healthy(*NAMES)
    for name in NAMES:
        wait_until(lambda: get_history_metric(cluster, name, "lost_entries") > 0, f"{name} skips the range")
    wait_for_window_to_pass(cluster)
    answered_index = None
    with suppress(LostEntriesError):
        answered_index = cluster.connect_client("bank03").get_status("rent").receipt.index
    assert answered_index != older_index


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
