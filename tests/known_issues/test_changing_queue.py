"""A member's queue changes between the answers of any two replicas."""

import threading
from contextlib import suppress

import pytest

from lemark import Transfer, UnavailableError
from lemark.connections import Connections
from support.known_issues import require_setup
from support.payments import get_current_time
from support.queued_payments import QUEUED_AMOUNT_MINOR

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only equal pages confirm each other")
def test_list_of_a_changing_queue_is_answered(cluster, monkeypatch):
    writer, lock, references = cluster.connect_client("bank01"), threading.Lock(), []
    call_replica = Connections.call_replica

    def replace_payment():
        references.append(f"payment-{len(references)}")
        fields = (references[-1], "bank01", "bank02", QUEUED_AMOUNT_MINOR, "EUR", get_current_time())
        require_setup(writer.submit_transfer(Transfer(*fields, mode="queue")).is_open, references)
        if len(references) > 1:
            require_setup(writer.cancel_payment(references[-2]).is_cancelled, references)

    def call_after_change(connections, replica, method, *arguments, **keywords):
        if method != "ListOpenPayments":
            return call_replica(connections, replica, method, *arguments, **keywords)
        with lock:
            replace_payment()
            return call_replica(connections, replica, method, *arguments, **keywords)

    monkeypatch.setattr(Connections, "call_replica", call_after_change)
    listing = None
    with suppress(UnavailableError):
        listing = cluster.connect_client("bank01", timeout=5).list_open_payments()
    with lock:
        require_setup(references, "no replica was asked")
    assert listing is not None
