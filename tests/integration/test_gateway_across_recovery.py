"""A gateway request that spans a disaster recovery returns no receipt of the discarded entries."""

import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from lemark import Transfer
from support.gateway import Gateway
from support.messages import MessageSender, format_message, generate_uetr, list_codes
from support.payments import get_current_time
from support.programs import wait_until
from support.recovery import back_up_replica, recover_ledger


def create_backup(cluster, directory):
    client = cluster.connect_client("bank03")
    receipt = client.submit_transfer(Transfer("kept", "bank03", "bank04", 1, "EUR")).receipt
    return back_up_replica(cluster, "r0", directory / "backup", receipt.index)


def test_status_of_a_discarded_resend_has_no_receipt(cluster, tmp_path):
    backup, sender = create_backup(cluster, tmp_path), MessageSender(cluster, tmp_path)
    uetrs = [generate_uetr(), generate_uetr()]
    for uetr, code in zip(uetrs, ["ACSC", "ACSC replay"]):
        text = format_message("M", [sender.format_transaction(uetr, "T")])
        assert list_codes(sender.send_text(text)) == [code]
    gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 100)
    is_recovered, answers = threading.Event(), []

    def poll_status():
        while not is_recovered.is_set():
            answers.append(answer := gateway.send_request("GET", f"/v1/transfers?reference={uetrs[1]}"))
        return answer

    with ThreadPoolExecutor(8) as executor:
        try:
            futures = [executor.submit(poll_status) for _ in range(8)]
            wait_until(lambda: len(answers) > 100, "the status is polled")
            cluster.stop_all()
            recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
        finally:
            is_recovered.set()
        for future in futures:
            status, report = future.result()
            assert status == 503 or report["status"] == "unknown", report


def test_submission_fails_if_a_second_recovery_replaces_the_first(cluster, tmp_path):
    backup = create_backup(cluster, tmp_path)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 100)
    client = cluster.connect_client("bank01")
    # The postdated transfer keeps the request in progress.
    later_time = get_current_time() + timedelta(seconds=15)
    fields = {"creditor_account": "bank02", "amount": "1", "currency": "EUR"}
    payments = [fields | {"reference": name} for name in ("first", "last")]
    payments[1]["created_at"] = later_time.isoformat()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(gateway.send_request, "POST", "/v1/transfers", payments)
        wait_until(lambda: client.get_status("first").is_settled, "the first transfer has settled")
        cluster.stop_all()
        recover_ledger(cluster, [backup], ["r6", "r7", "r8"])
        status, report = future.result()
    assert status == 503 and "disaster recovery" in report["error"]["message"], report
