"""No archive is reachable, and the opening event of a queued payment is evicted.

The failures are not strict, since a replica trims that event from its log in the background.
"""

import pytest

from lemark import Transfer
from support.gateway import Gateway
from support.history import SMALL_HISTORY, format_directories_option, submit_history, wait_until_evicted
from support.known_issues import require_setup
from support.programs import wait_until
from support.queued_payments import QUEUED_AMOUNT_MINOR, fund_member

pytestmark = pytest.mark.own_assertion


@pytest.fixture
def cluster(start_cluster, archives, tmp_path):
    """bank03 has the open payment "a" to bank04, with a payload."""
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    payment = Transfer("a", "bank03", "bank04", QUEUED_AMOUNT_MINOR, "EUR", payload=b"text", mode="queue")
    require_setup(cluster.connect_client("bank03").submit_transfer(payment).is_open, payment)
    submit_history(cluster.connect_client("bank01"), "later")
    wait_until_evicted(cluster)
    for archive in archives:
        archive.rename(tmp_path / archive.name)
    return cluster


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="only the opening's frame has the payload")
def test_feed_with_payloads_passes_the_settled_payment(cluster, tmp_path):
    creditor = cluster.connect_client("bank04")
    creditor.get_balance("bank04", "EUR")
    path = f"/v1/incoming-payments?payloads=true&cursor={creditor.commit_index}"
    fund_member(cluster, "bank03", "bank02")
    wait_until(lambda: creditor.get_balance("bank04", "EUR").balance_minor, "the payment settles")
    status, body = Gateway(cluster, "bank04", tmp_path / "token", "--timeout", 5).send_request("GET", path)
    require_setup(status in (200, 503), body)
    assert status == 200, body


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the gateway reads the opening, not the list")
def test_gateway_cancels_the_payment(cluster, tmp_path):
    gateway = Gateway(cluster, "bank03", tmp_path / "token", "--timeout", 5)
    status, body = gateway.send_request("POST", "/v1/open-payments/cancel?reference=a")
    require_setup(status in (200, 202, 503), body)
    assert status != 503, body
