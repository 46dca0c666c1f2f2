"""The report and the journal of a payment file agree with the ledger, in the first run and in every rerun."""

import csv
import json
import shutil
import signal
from datetime import timedelta
from pathlib import Path

from lemark import Transfer
from support.gateway import Gateway
from support.governance import apply_change
from support.messages import (
    POSSIBLE_DUPLICATE,
    MessageSender,
    admit_member,
    format_message,
    generate_uetr,
    list_codes,
)
from support.payments import CSV_HEADER, get_current_time
from support.programs import TIMEOUT_SECONDS, run_lemark, wait_until
from support.recovery import back_up_replica, recover_ledger


def wait_until_expired(cluster, created_at):
    client = cluster.connect_client("bank03")

    def submit_probe(time):
        return client.submit_transfer(Transfer(generate_uetr()[:18], "bank03", "bank04", 1, "EUR", time))

    wait_until(
        lambda: submit_probe(get_current_time()) and submit_probe(created_at).receipt is None,
        "the duplicate window has passed",
    )


def test_rerun_gives_no_transfer_the_receipt_of_another(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    assert list_codes(sender.send_text(format_message("M", [sender.format_transaction("", "T")]))) == ["ACSC"]
    path = sender.write_file(
        format_message("N", [sender.format_transaction(generate_uetr(), "T")], POSSIBLE_DUPLICATE)
        + format_message("O", [sender.format_transaction("", "T", amount="999")])
    )
    for _ in range(3):
        result, statuses = sender.submit_path(path)
        assert (result.returncode, [status.code for status in statuses]) == (3, ["ACSC", "AM05"])


def test_resumed_run_completes_a_journal_that_has_the_receipt_of_a_resend(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    sender.send_text(format_message("M", [sender.format_transaction(generate_uetr(), "T")]))
    transactions = [sender.format_transaction(generate_uetr(), f"T{index or ''}") for index in range(5000)]
    path = sender.write_file(format_message("M", transactions))
    journal_path = Path(cluster.run_json("submit", path, "--member", "bank01")["receipt_journal"])
    journal_path.write_bytes(journal_path.read_bytes()[: journal_path.stat().st_size * 3 // 4])
    resumed_counts = []
    for _ in range(2):
        resumed_counts.append(cluster.run_json("submit", path, "--member", "bank01")["resumed_count"])
        Path(f"{journal_path}.partial").write_bytes(journal_path.read_bytes()[:100])
        result = run_lemark("receipt", "verify", journal_path.parent, "--genesis", cluster.genesis_path)
        assert "5000 settled" in result.stdout
    assert resumed_counts[0] < resumed_counts[1] == 4999


def test_old_corrected_row_gets_its_own_answer_beside_the_paid_rows(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 10)
    sender, gateway = MessageSender(cluster, tmp_path), Gateway(cluster, "bank01", tmp_path / "token")
    old_time = get_current_time()
    old_row = f"old,{old_time.isoformat()},bank01,bank02,1,EUR\n"
    cluster.run_json("submit", sender.write_file(CSV_HEADER + old_row), "--member", "bank01")
    wait_until_expired(cluster, old_time)

    def format_rows(reference):
        new_row = f"{reference},{get_current_time().isoformat()},bank01,bank02,1,EUR\n"
        return CSV_HEADER + old_row.replace(",1,", ",2,") + new_row

    path = sender.write_file(format_rows("file"))
    assert sender.submit_path(path)[0].returncode == 3
    status, report = gateway.send_request("POST", "/v1/transfers", format_rows("csv"), "text/csv")
    assert status == 200, report
    for text in (Path(f"{path}.results/status.csv").read_text(), report):
        rows = csv.DictReader(text.splitlines())
        assert [(row["status"], row["reason_code"]) for row in rows] == [
            ("rejected", "AM05"), ("settled", "")
        ]
    new = {"reference": "json", "creditor_account": "bank02", "amount": "2", "currency": "EUR"}
    old = new | {"reference": "old", "created_at": old_time.isoformat()}
    status, answers = gateway.send_request("POST", "/v1/transfers", [old, new])
    assert status == 200 and [answer["status"] for answer in answers] == ["refused", "committed"]
    assert gateway.send_request("POST", "/v1/transfers", old)[0] == 400
    assert sender.get_paid_minor() == 500


def test_used_reference_never_pays_after_the_duplicate_window_is_lengthened(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 10)
    sender, uetr = MessageSender(cluster, tmp_path), generate_uetr()

    def send_payments(text):
        transactions = [
            sender.format_transaction(uetr, text=text), sender.format_transaction("", "T", text=text)
        ]
        return list_codes(sender.send_text(format_message(text, transactions)))

    assert send_payments("Invoice") == ["ACSC"] * 2
    wait_until_expired(cluster, get_current_time())
    apply_change(cluster, "--duplicate-window", 5 * 86400)
    assert send_payments("Corrected") == ["AM05"] * 2
    assert sender.get_paid_minor() == 200


def test_gateway_pays_a_branch_that_its_configuration_lacks(cluster, tmp_path):
    sender, history_path = MessageSender(cluster, tmp_path), cluster.directory / "history.txt"
    admit_member(cluster, tmp_path, "primary", "ABCDDEFF")
    old_history = history_path.read_text()
    running_gateway = Gateway(cluster, "bank01", tmp_path / "token")
    admit_member(cluster, tmp_path, "branch", "ABCDDEFF500")
    history_path.write_text(old_history)
    sender.bics["bank02"] = "ABCDDEFF500"
    for index in range(6):
        text = format_message(f"M{index}", [sender.format_transaction(generate_uetr())])
        gateway = Gateway(cluster, "bank01", tmp_path / "token") if index > 0 else running_gateway
        assert list_codes(sender.send_text(text, gateway)) == ["ACSC"]
    assert [sender.get_paid_minor(account) for account in ("primary", "branch")] == [0, 600]


def test_resend_finds_its_original_after_the_creditor_has_become_a_member(cluster, tmp_path):
    sender, uetr = MessageSender(cluster, tmp_path), generate_uetr()
    admit_member(cluster, tmp_path, "primary", "ABCDDEFF")
    sender.bics["bank02"] = "ABCDDEFF500"

    def send_payment(message_id, uetr, header=""):
        transaction = sender.format_transaction(uetr, "T")
        return list_codes(sender.send_text(format_message(message_id, [transaction], header)))

    assert send_payment("M", uetr) == ["ACSC"]
    admit_member(cluster, tmp_path, "branch", "ABCDDEFF500")
    assert send_payment("M", uetr) == send_payment("M", generate_uetr()) == ["ACSC replay"]
    shutil.rmtree(cluster.directory / "client-state")
    assert send_payment("N", generate_uetr(), POSSIBLE_DUPLICATE) == ["ACSC replay"]
    sender.bics["bank02"] = "ABCDDEFF"
    assert send_payment("M", uetr) == ["AM05"]
    assert [sender.get_paid_minor(account) for account in ("primary", "branch")] == [100, 0]


def test_expiry_that_a_longer_window_outlasts_allows_only_a_replay(cluster, tmp_path):
    sender, gateway = MessageSender(cluster, tmp_path), Gateway(cluster, "bank01", tmp_path / "token")
    expiry = f"<XpryDtTm>{(get_current_time() + timedelta(days=7)).isoformat()}</XpryDtTm>"
    transactions = [sender.format_transaction(generate_uetr(), f"T{index}") for index in range(2)]
    first_text, both_text = (
        format_message("M", transactions[:count]).replace("<NbOfTxs>", expiry + "<NbOfTxs>") for count in (
            1, 2
        )
    )
    assert list_codes(sender.send_text(first_text)) == ["ACSC"]
    apply_change(cluster, "--duplicate-window", 10 * 86400)
    for optional_gateway in (None, gateway):
        assert list_codes(sender.send_text(both_text, optional_gateway)) == ["ACSC replay", "DT01"]
    assert sender.get_paid_minor() == 100


def test_gateway_without_a_majority_does_not_refuse_an_unknown_currency_or_member(cluster, tmp_path):
    sender = MessageSender(cluster, tmp_path)
    sender.bics["bank02"] = "ABCDDEFF"
    cluster.kill_replicas("r0", "r1")
    gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", 0.5)
    transfer = {"reference": "r", "creditor_account": "bank02", "amount": "1", "currency": "SEK"}
    assert gateway.send_request("POST", "/v1/transfers", transfer)[0] == 503
    text = format_message("M", [sender.format_transaction(generate_uetr())])
    assert gateway.send_request("POST", "/v1/transfers", text, "application/xml")[0] == 503


def back_up_ledger(cluster, directory):
    transfer = Transfer("kept", "bank03", "bank04", 1, "EUR", get_current_time())
    index = cluster.connect_client("bank03").submit_transfer(transfer).receipt.index
    return back_up_replica(cluster, "r0", directory / "backup", index)


def write_rows(sender, row_count):
    row_suffix = f"{get_current_time().isoformat()},bank01,bank02,0.01,EUR\n"
    return sender.write_file(CSV_HEADER + "".join(f"row{index},{row_suffix}" for index in range(row_count)))


def test_run_that_waits_through_a_recovery_sends_the_revoked_transfers_again(cluster, tmp_path):
    sender, backup, row_count = MessageSender(cluster, tmp_path), back_up_ledger(cluster, tmp_path), 200_000
    path = write_rows(sender, row_count)
    process = cluster.start_command("submit", path, "--member", "bank01", "--timeout", 600, "--json")
    # No delay between the checks, so that most of the file is unsent at the signal.
    while not any(journal.stat().st_size for journal in tmp_path.glob("*.results/*.journal")):
        assert process.poll() is None, process.stderr.read()
    process.send_signal(signal.SIGSTOP)
    assert not Path(f"{path}.results/status.csv").exists()
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    process.send_signal(signal.SIGCONT)
    summary = json.loads(process.communicate(timeout=4 * TIMEOUT_SECONDS)[0])
    assert summary["settled_count"] == sender.get_paid_minor() == row_count and summary["revoked_count"] > 0
    assert (summary["replayed_count"], summary["resumed_count"]) == (0, 0)


def test_results_verify_after_a_failed_run_and_a_recovery(cluster, tmp_path):
    sender, backup = MessageSender(cluster, tmp_path), back_up_ledger(cluster, tmp_path)
    path = write_rows(sender, 3)
    assert sender.submit_path(path)[0].returncode == 0
    cluster.stop_all()
    assert sender.submit_path(path, "--timeout", 0.2)[0].returncode == 1
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    assert sender.submit_path(path)[0].returncode == 0
    run_lemark("receipt", "verify", f"{path}.results", "--genesis", cluster.genesis_path)
