"""A resend whose run was interrupted has no alias entry, so other hosts take its UETR for a new payment."""

from datetime import timedelta

import pytest

from support.governance import run_transfer
from support.messages import MessageSender, create_other_host, format_message, generate_uetr, read_entries
from support.payments import get_current_time
from support.programs import wait_until

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger has no entry for that UETR")
def test_uetr_of_an_interrupted_resend_and_its_original_pay_once(cluster, tmp_path):
    sender, uetr, time = MessageSender(cluster, tmp_path), generate_uetr(), get_current_time()
    original, resend = ([sender.format_transaction(item, "T")] for item in (generate_uetr(), uetr))
    sender.send_text(format_message("M", original, created_at=time - timedelta(days=30)))
    # The ledger executes the marker of the postdated resend at once, and its payment only when it is due.
    path = sender.write_file(format_message("M", resend, created_at=time + timedelta(seconds=55)))
    process = cluster.start_command("submit", path, "--member", "bank01")
    client = cluster.connect_client("bank01")
    wait_until(lambda: len(read_entries(client)) > 1, "the resend has a marker")
    process.kill()
    run_transfer(create_other_host(cluster), "bank01", "bank02", "--reference", uetr)
    sender.send_text(format_message("M", original))
    assert sender.get_paid_minor() == 100
