"""Consequences of the liquidity queue for disaster recoveries and payload checks."""

import pytest

from lemark import Transfer
from support.gateway import Gateway
from support.governance import apply_change
from support.known_issues import require_setup
from support.lost_openings import recover_without_opening_events
from support.messages import MessageSender, format_message, generate_uetr
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gateway needs the opening event")
def test_gateway_cancels_a_payment_whose_opening_event_is_lost(start_cluster, archives, tmp_path):
    cluster = recover_without_opening_events(start_cluster, archives, ["a"])
    gateway = Gateway(cluster, "bank03", tmp_path / "token", "--timeout", 3)
    status, body = gateway.send_request("POST", "/v1/open-payments/cancel?reference=a")
    require_setup(status in (200, 503), body)
    assert status == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a salted leaf can be a final leaf")
def test_wrong_agent_in_a_batch_after_a_change_of_bics_is_a_mismatch(cluster, tmp_path):
    sender, client = MessageSender(cluster, tmp_path), cluster.connect_client("bank01")
    sender.bics["bank02"] = "AAAADEFF"
    payload = format_message("M", [sender.format_transaction(generate_uetr())]).encode()
    created_at = get_current_time()
    apply_change(cluster, "--bic=bank03=AAAADEFF")
    transfers = [Transfer(name, "bank01", "bank02", 100, "EUR", created_at, payload) for name in "ab"]
    answers = client.submit_transfers(transfers)
    require_setup(all(answer.is_settled for answer in answers), answers)
    options = ("--member", "bank01", "--reference", "a", "--output", tmp_path / "evidence")
    verdict = cluster.run_json("evidence", "export", *options)["payload_check"]
    require_setup(verdict in ("mismatch", "incomplete"), verdict)
    assert verdict == "mismatch"
