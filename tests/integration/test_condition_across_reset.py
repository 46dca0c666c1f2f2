"""A batch whose condition was signed before a reset of ledger time."""

import time
from dataclasses import replace
from datetime import timedelta
from uuid import uuid4

from lemark import Transfer
from lemark.encoding import to_microseconds
from lemark.transfer import BatchCondition, encode_transfer, sign_batch
from support.clock_steps import restart_with_fake_clock
from support.governance import reset_ledger_time
from support.payments import get_current_time
from support.raw_client import RawClient


def test_attempt_that_is_withheld_across_a_reset_pays_no_uuid_again(start_cluster):
    """The clocks of the replica and of the member are 400 s ahead at the first attempt."""
    cluster = start_cluster("--duplicate-window", 1000, replicas=1)
    client = cluster.connect_client("bank01")

    def sign_attempt(transfer, condition=None):
        origin = RawClient(cluster, "r0", "bank01")
        encoded = encode_transfer("bank01", transfer, transfer.created_at)
        return sign_batch(origin.configuration.origin, "bank01", origin.key, [encoded], condition=condition)

    def send_batch(batch):
        cluster.wait_for_leader()
        return RawClient(cluster, "r0", "bank01").submit_batches(batch)[0]

    clock = restart_with_fake_clock(cluster, ["r0"], "+400")
    first = Transfer(str(uuid4()), "bank01", "bank02", 1, "EUR", get_current_time() + timedelta(seconds=400))
    probe = Transfer("probe", "bank01", "bank01", 1, "EUR", first.created_at)
    response = send_batch(sign_attempt(probe))
    assert response.receipts, response
    check_time = client.get_status("probe").receipt.leaf.ledger_time
    withheld_batch = sign_attempt(first, BatchCondition(to_microseconds(check_time), [True]))

    clock.set_offset("+0")
    time.sleep(max(0, (reset_ledger_time(cluster) - get_current_time()).total_seconds()))
    retry = replace(first, created_at=get_current_time())
    assert client.submit_transfer(retry).is_settled, "the retry has not settled"
    # Ledger time follows only steps below half the window.
    for offset in ("+400", "+800", "+1200"):
        restart_with_fake_clock(cluster, ["r0"], offset)
        old_time = get_current_time() - timedelta(days=1)
        client.submit_transfer(replace(probe, reference=offset, created_at=old_time))
    response = send_batch(withheld_batch)
    assert response.receipts or response.is_lookup_stale, response
    assert client.get_balance("bank01", "EUR").balance_minor == -1
