"""A transfer that is too old to execute, but gets no final answer, delays no new payment of its client."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from types import SimpleNamespace

import pytest

from lemark import Transfer, submitter
from support.clock_steps import restart_with_fake_clock, step_ledger_time
from support.gateway import Gateway
from support.payments import get_current_time
from support.programs import TIMEOUT_SECONDS

CLOCK_STEP = timedelta(hours=1)
DUPLICATE_WINDOW = timedelta(days=5)
PAYMENT = {"creditor_account": "bank02", "amount": "1.00", "currency": "EUR"}


@pytest.fixture
def clock(cluster):
    """The replicas' clock, after a jump of ledger time by CLOCK_STEP."""
    clock = restart_with_fake_clock(cluster, cluster.get_replica_names())
    step_ledger_time(cluster, clock, CLOCK_STEP)
    return clock


def get_undecided_time():
    """Returns a created_at that has left the duplicate window only by that jump."""
    return get_current_time() - DUPLICATE_WINDOW + CLOCK_STEP / 2


def test_first_payment_of_a_gateway_passes_an_undecided_old_transfer(cluster, clock, tmp_path, monkeypatch):
    old = PAYMENT | {"reference": "old", "created_at": get_undecided_time().isoformat()}
    for name, value in clock.environment.items():
        monkeypatch.setenv(name, value)
    gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 2 * TIMEOUT_SECONDS)
    with ThreadPoolExecutor() as executor:
        old_call = executor.submit(gateway.send_request, "POST", "/v1/transfers", old)
        try:
            time.sleep(1)  # So that the two do not share a batch.
            status, report = gateway.send_request("POST", "/v1/transfers", PAYMENT | {"reference": "new"})
            assert (status, report["outcome"]) == (200, "settled") and not old_call.done()
        finally:
            gateway.process.kill()


def test_first_payment_of_a_python_client_passes_an_undecided_old_transfer(cluster, clock, monkeypatch):
    stepped_time = SimpleNamespace(
        time=lambda: time.time() + CLOCK_STEP.total_seconds(), monotonic=time.monotonic
    )
    monkeypatch.setattr(submitter, "time", stepped_time)
    old = Transfer("old", "bank01", "bank02", 1, "EUR", get_undecided_time())
    client = cluster.connect_client("bank01")
    old_future = client.submit_transfer_async(old)
    time.sleep(1)  # So that the two do not share a batch.
    assert client.submit_transfer(Transfer("new", "bank01", "bank02", 1, "EUR")).is_settled
    assert not old_future.done()
