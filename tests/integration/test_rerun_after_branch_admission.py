"""A BIC keeps its meaning for the transfers that executed before a branch became a member."""

import time
from datetime import timedelta

import pytest

from support.clock_steps import restart_with_fake_clock, send_future_transfer
from support.gateway import Gateway
from support.governance import reset_ledger_time
from support.messages import MessageSender, admit_member, format_message, generate_uetr, list_codes
from support.payments import CSV_HEADER, get_current_time


@pytest.mark.parametrize("bic", ["ABCDDEFF500", "ABCDDEFF123"])
def test_settled_row_is_a_replay_after_a_branch_has_become_a_member(cluster, tmp_path, bic):
    sender = MessageSender(cluster, tmp_path)
    admit_member(cluster, tmp_path, "primary", "ABCDDEFF")
    path, unsent_path = (
        sender.write_file(f"{CSV_HEADER}{reference},{get_current_time().isoformat()},bank01,{bic},1,EUR\n")
        for reference in ("row", "unsent")
    )
    transaction = sender.format_transaction(generate_uetr()).replace(sender.bics["bank02"], bic)
    text = format_message("M", [transaction])
    assert sender.submit_path(path)[0].returncode == 0 and list_codes(sender.send_text(text)) == ["ACSC"]
    admit_member(cluster, tmp_path, "branch", "ABCDDEFF500")
    assert sender.submit_path(path)[0].returncode == 0
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    assert list_codes(sender.send_text(text, gateway)) == ["ACSC replay"]
    # A row that has no entry gets the present meaning, however old it is.
    error_text = sender.submit_path(unsent_path)[0].stderr
    assert ("does not start with the name or BIC" in error_text) == (bic == "ABCDDEFF123")
    report = cluster.run_json("status", "--member", "bank01", "--reference", "unsent", check=False)
    assert report.get("creditor_account") == ("branch" if bic == "ABCDDEFF500" else None)
    assert sender.get_paid_minor("primary") == 200


def test_row_that_settles_for_a_branch_after_a_reset_of_time_keeps_that_creditor(start_cluster, tmp_path):
    cluster = start_cluster(replicas=1)
    sender = MessageSender(cluster, tmp_path)
    admit_member(cluster, tmp_path, "primary", "ABCDDEFF")
    clock = restart_with_fake_clock(cluster, ["r0"], "+1h")
    cluster.wait_for_leader()
    assert not list(send_future_transfer(cluster, timedelta(hours=1)))[-1].HasField("error")
    admit_member(cluster, tmp_path, "branch", "ABCDDEFF500")
    clock.set_offset("+0")
    time.sleep(max(0, reset_ledger_time(cluster).timestamp() - time.time()))
    path = sender.write_file(f"{CSV_HEADER}row,{get_current_time().isoformat()},bank01,ABCDDEFF500,1,EUR\n")
    assert [sender.submit_path(path)[0].returncode for _ in range(2)] == [0, 0]
    assert sender.get_paid_minor("branch") == 100
