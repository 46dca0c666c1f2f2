"""A command or a report for one use of a reference never stands for another use."""

import uuid
from datetime import timedelta
from urllib.parse import urlencode

import pytest

from support.gateway import Gateway
from support.governance import apply_change, run_transfer
from support.payments import CSV_HEADER, get_current_time
from support.queued_payments import get_balance_minor, queue_payment


def test_command_with_another_created_at_leaves_the_open_payment(shared_cluster, tmp_path):
    cluster, created_at = shared_cluster, get_current_time() - timedelta(hours=6)
    queue_payment(cluster, "margin", "--created-at", created_at.isoformat())
    gateway = Gateway(cluster, "bank01", tmp_path / "token")
    key_options = ("--member", "bank01", "--reference", "margin", "--created-at")
    for action, fields in (("cancel", {}), ("amend", {"priority": "urgent"})):
        other_time = get_current_time().isoformat()
        options = [f"--{name}={value}" for name, value in fields.items()]
        result = cluster.run_command("payment", action, *key_options, other_time, *options, check=False)
        assert result.returncode == 1 and "has created_at" in result.stderr
        query = urlencode({"reference": "margin", "created_at": other_time} | fields)
        assert gateway.send_request("POST", f"/v1/open-payments/{action}?{query}")[0] == 404
    (payment,) = cluster.run_json("payment", "list", "--member", "bank01")["payments"]
    assert (payment["payment_state"], payment["priority"]) == ("queued", "normal")
    cluster.run_command("payment", "cancel", *key_options, created_at.isoformat())


@pytest.mark.parametrize("interface", ["command", "gateway", "python"])
def test_open_payment_with_a_uuid_is_cancelled_with_any_created_at(shared_cluster, tmp_path, interface):
    cluster, reference, other_time = shared_cluster, str(uuid.uuid4()), get_current_time()
    queue_payment(cluster, reference, "--created-at", (other_time - timedelta(minutes=1)).isoformat())
    client = cluster.connect_client("bank01")
    if interface == "command":
        options = ("--member", "bank01", "--reference", reference, "--created-at", other_time.isoformat())
        cluster.run_command("payment", "cancel", *options)
    elif interface == "gateway":
        query = urlencode({"reference": reference.upper(), "created_at": other_time.isoformat()})
        gateway = Gateway(cluster, "bank01", tmp_path / "token")
        assert gateway.send_request("POST", f"/v1/open-payments/cancel?{query}")[0] == 200
    else:
        client.cancel_payment(reference, created_at=other_time)
    assert client.get_status(reference).receipt.transfer.outcome.name == "CANCELLED"


@pytest.mark.parametrize("age_days, max_file_count", [(30, 10), (0, 10), (0, 0)])
def test_unpaid_row_keeps_no_earlier_receipt_file(shared_cluster, tmp_path, age_days, max_file_count):
    path, name = tmp_path / "payments.csv", f"rent-{age_days}-{max_file_count}"
    results = tmp_path / "payments.csv.results"

    def submit_row(amount, age, *options):
        created_at = (get_current_time() - age).isoformat()
        path.write_text(f"{CSV_HEADER}{name},{created_at},bank03,bank04,{amount},EUR\n")
        result = shared_cluster.run_command("submit", path, "--member", "bank03", *options, check=False)
        return result.returncode

    assert submit_row(5, timedelta(days=1)) == 0
    receipt = (results / f"receipts/{name}.tlog-proof").read_text()
    assert submit_row(50, timedelta(days=age_days), "--max-receipt-files", max_file_count) == 3
    assert not (results / f"receipts/{name}.tlog-proof").exists()
    assert (results / f"previous/receipts/{name}.tlog-proof").read_text() == receipt


@pytest.mark.parametrize("is_original_retained", [False, True])
def test_row_that_is_rejected_in_queue_mode_pays_in_no_rerun(start_cluster, tmp_path, is_original_retained):
    cluster, path, reference = start_cluster(replicas=1), tmp_path / "fees.csv", "F" * 64
    original_time = (get_current_time() - timedelta(days=3)).isoformat()
    options = ("--reference", reference, "--created-at", original_time)
    run_transfer(cluster, "bank01", "bank03", *options, check=True)
    path.write_text(f"{CSV_HEADER}{reference},{get_current_time().isoformat()},bank01,bank02,50,EUR\n")

    def check_rejection(mode):
        result = cluster.run_command("submit", path, "--member", "bank01", "--mode", mode, check=False)
        assert result.returncode == 3 and "AM05" in result.stdout, result.stdout + result.stderr

    if is_original_retained:
        check_rejection("queue")
    apply_change(cluster, "--duplicate-window", 3600)
    if not is_original_retained:
        check_rejection("queue")
    for mode in ("immediate", "queue"):
        check_rejection(mode)
    assert get_balance_minor(cluster, "bank02") == 0
