"""On every interface, a lost range is one permanent error for exactly its entries."""

import csv
import json
import time
import uuid
from contextlib import ExitStack
from dataclasses import replace
from unittest.mock import Mock

import pytest

from lemark import Answer, LostEntriesError, Status, Transfer, resend_status
from support.cluster import Cluster
from support.gateway import Gateway
from support.history import get_history_metric, submit_history
from support.key_import import wait_for_version_4
from support.lost_segment import NAMES, delete_segments, reconcile_member, start_archived_ledger
from support.messages import MessageSender, format_message, generate_uetr, list_codes
from support.payments import CSV_HEADER, get_current_time, wait_for_window_to_pass
from support.previous_release import REPLICA_NAMES, PreviousReleaseCluster, restart_processes
from support.programs import reserve_ports, wait_until
from support.unarchived_gap import recover_without_health_check

LOSS_TEXT = "were lost in a disaster recovery"
POSITIONS = ("before", "inside", "after")
# A command that retried the permanent error would exceed the limit of run_command instead of failing.
LONG_TIMEOUT = ("--timeout", 3600)


class LossyLedger:
    """bank03 has paid bank04 at each of POSITIONS, and bank04/fees outside the lost range."""

    def __init__(self, start_cluster, archives, directory, keeps_catalog):
        self.directory, self.transfers, self.receipts, self.checkpoint_paths = directory, {}, {}, []
        self.cluster = start_archived_ledger(
            lambda *options, **keywords: self.add_payments(start_cluster(*options, **keywords)), archives
        )
        recover_without_entry(self.cluster, archives, self.receipts["inside"].index, keeps_catalog)
        self.client = self.cluster.connect_client("bank03")
        self.gateway = Gateway(self.cluster, "bank03", directory / "token")

    def add_payments(self, cluster):
        client, filler = cluster.connect_client("bank03"), cluster.connect_client("bank01")
        cluster.run_command("account", "open", "--account", "bank04/fees", "--currency", "EUR")
        sender = MessageSender(cluster, self.directory)
        for position in POSITIONS:
            now = get_current_time()
            self.transfers[position] = Transfer(position, "bank03", "bank04", 100, "EUR", now)
            self.receipts[position] = client.submit_transfer(self.transfers[position]).receipt
            if position == "inside":
                self.transaction = sender.format_transaction(generate_uetr(), "lost")
                self.message = format_message("lost", [self.transaction])
                assert list_codes(sender.send_text(self.message)) == ["ACSC"]
            else:
                client.submit_transfer(Transfer(f"fee-{position}", "bank03", "bank04/fees", 1, "EUR", now))
            for number in range(4):
                submit_history(filler, f"{position}{number}", batch_count=1)
                if position == "after" or (position == "inside" and number > 1):
                    self.checkpoint_paths.append(self.directory / f"{position}{number}.checkpoint")
                    cluster.run_command("checkpoint", "get", "--output", self.checkpoint_paths[-1])
        return cluster

    def run_command(self, *arguments):
        return self.cluster.run_command(*arguments, *LONG_TIMEOUT, check=False)


def recover_without_entry(cluster, archives, index, keeps_catalog=False):
    disk = cluster.directory / "data/r0"
    if not keeps_catalog:
        (disk / "history/certified-catalog").unlink()
    delete_segments(archives, index, index + 3)
    recover_without_health_check(cluster, disk, NAMES, *archives)
    cluster.wait_until_healthy(*NAMES)
    for name in NAMES:
        wait_until(lambda: get_history_metric(cluster, name, "lost_entries") > 0, f"{name} skips the range")


def list_commands(ledger, position):
    reference = ("--member", "bank03", "--reference", position)
    created_at = ("--created-at", ledger.transfers[position].created_at.isoformat())
    by_id = ("--member", "bank03", "--transaction-id", ledger.receipts[position].leaf.transaction_id)
    payment = ("--from", "bank03", "--to", "bank04", "--amount", "1.00", "--currency", "EUR")
    for key in (reference, (*reference, *created_at), by_id):
        if key != by_id:  # That needs only the entry's term, and is `committed`.
            yield ("status", *key)
        yield ("receipt", "get", *key, "--receipt", ledger.directory / f"{uuid.uuid4()}.receipt")
        yield ("evidence", "export", *key, "--output", ledger.directory / f"{uuid.uuid4()}.evidence")
    for options in ((), created_at):
        yield ("transfer", *payment, "--reference", position, *options)


def format_json_transfer(transfer):
    accounts = {"debtor_account": transfer.debtor_account, "creditor_account": transfer.creditor_account}
    identity = {"reference": transfer.reference, "created_at": transfer.created_at.isoformat()}
    return {**identity, **accounts, "amount": "1.00", "currency": "EUR"}


def list_requests(ledger, position):
    transaction_path = f"/v1/transactions/{ledger.receipts[position].leaf.transaction_id}"
    for path in (f"/v1/transfers/{position}", f"/v1/receipts/{position}", transaction_path):
        yield "GET", path
    yield "GET", f"{transaction_path}/payload"
    yield "POST", "/v1/transfers", format_json_transfer(ledger.transfers[position])


def list_library_calls(ledger, position):
    client, transfer, receipt = ledger.client, ledger.transfers[position], ledger.receipts[position]
    yield lambda: client.get_status(position)
    yield lambda: client.get_status(position, transfer.created_at)
    yield lambda: client.get_transaction_status(receipt.leaf.transaction_id)
    yield lambda: client.submit_transfer(transfer)
    yield lambda: client.submit_transfer(Transfer(position, "bank03", "bank04", 100, "EUR"))


def check_single_payment(ledger, position):
    is_lost = position == "inside"
    for command in list_commands(ledger, position):
        result = ledger.run_command(*command)
        assert (result.returncode, LOSS_TEXT in result.stderr) == (int(is_lost), is_lost), result
    for request in list_requests(ledger, position):
        status, body = ledger.gateway.send_request(*request)
        assert (status, LOSS_TEXT in str(body)) == (503 if is_lost else 200, is_lost), (request, body)
    for call in list_library_calls(ledger, position):
        if is_lost:
            pytest.raises(LostEntriesError, call)
        else:
            assert call().receipt.index == ledger.receipts[position].index


def check_feeds(ledger):
    for position in POSITIONS:
        is_lost, cursor = position == "inside", ledger.receipts[position].index - 1
        result = ledger.run_command("watch", "--member", "bank03", "--cursor", cursor, "--count", 1, "--json")
        status, page = ledger.gateway.send_request("GET", f"/v1/outgoing-payments?cursor={cursor}&limit=1")
        if is_lost:
            assert LOSS_TEXT in result.stderr and status == 503 and LOSS_TEXT in str(page)
            pytest.raises(LostEntriesError, ledger.client.read_transfers, cursor)
            continue
        assert json.loads(result.stdout)["reference"] == page["payments"][0]["reference"] == position
        assert ledger.client.read_transfers(cursor).receipts[0].index == cursor + 1


def list_mixed_transfers(ledger, new_reference):
    new_transfer = Transfer(new_reference, "bank03", "bank04", 100, "EUR", get_current_time())
    return [*(ledger.transfers[position] for position in POSITIONS), new_transfer]


def format_csv(transfers):
    rows = (f"{item.reference},{item.created_at.isoformat()},bank03,bank04,1.00,EUR\n" for item in transfers)
    return CSV_HEADER + "".join(rows)


def list_reason_codes(report):
    return [row["reason_code"] for row in csv.DictReader(report.splitlines())]


def check_lists_and_files(ledger):
    path = ledger.directory / "payments.csv"
    path.write_text(format_csv(list_mixed_transfers(ledger, "file")))
    assert ledger.run_command("submit", path, "--member", "bank03").returncode == 3
    file_report = (ledger.directory / "payments.csv.results/status.csv").read_text()
    text = format_csv(list_mixed_transfers(ledger, "gateway-file"))
    for report in (file_report, ledger.gateway.send_request("POST", "/v1/transfers", text, "text/csv")[1]):
        assert list_reason_codes(report) == ["", "AM05", "", ""] and LOSS_TEXT in report

    array = list(map(format_json_transfer, list_mixed_transfers(ledger, "array")))
    status, answers = ledger.gateway.send_request("POST", "/v1/transfers", array)
    assert status == 200, answers
    assert [answer["status"] for answer in answers] == ["committed", "lost", "committed", "committed"]
    with pytest.raises(LostEntriesError) as caught:
        ledger.client.submit_transfers(list_mixed_transfers(ledger, "list"))
    assert [isinstance(result, LostEntriesError) for result in caught.value.results] == [0, 1, 0, 0]
    assert ledger.cluster.connect_client("bank04").get_balance("bank04", "EUR").balance_minor == 700

    sender = MessageSender(ledger.cluster, ledger.directory / "other-host")
    new_message = format_message("new", [sender.format_transaction(generate_uetr(), "new", text="new")])
    assert list_codes(sender.send_text(ledger.message + new_message)) == ["AM05", "ACSC"]


def check_statements(ledger):
    def export_statement(account, *options):
        output = ("--output", ledger.directory / f"{uuid.uuid4()}.statement", "--json")
        arguments = ("--account", account, "--currency", "EUR", *output, *options)
        return ledger.run_command("statement", "export", *arguments)

    assert json.loads(export_statement("bank04/fees").stdout)["entry_count"] == 2
    # The failed export records the balance at which the next one starts.
    assert LOSS_TEXT in export_statement("bank04").stderr
    ledger.client.submit_transfer(Transfer("tick", "bank03", "bank01", 1, "EUR"))
    receipt = ledger.client.submit_transfer(Transfer("later", "bank03", "bank04", 5, "EUR")).receipt
    period = ("--from", receipt.leaf.ledger_time.isoformat())
    for options in ((), ("--as", "auditor")):
        result = export_statement("bank04", *period, *options)
        assert result.returncode == 0 and json.loads(result.stdout)["entry_count"] == 1, result


def check_consistency_proofs(ledger):
    latest_path = ledger.directory / "latest.checkpoint"
    ledger.cluster.run_command("checkpoint", "get", "--output", latest_path)
    for path in ledger.checkpoint_paths:
        result = ledger.run_command("checkpoint", "prove", path, latest_path, "--output", f"{path}.proof")
        assert result.returncode == 0, result


@pytest.mark.parametrize("keeps_catalog", [True, False])
def test_only_the_lost_entries_fail(start_cluster, archives, tmp_path, keeps_catalog):
    (tmp_path / "other-host").mkdir()
    ledger = LossyLedger(start_cluster, archives, tmp_path, keeps_catalog)
    for position in POSITIONS:
        check_single_payment(ledger, position)
    check_feeds(ledger)
    check_lists_and_files(ledger)
    check_statements(ledger)
    check_consistency_proofs(ledger)


def test_lost_payment_is_neither_its_earlier_rejection_nor_its_record(start_cluster, archives, tmp_path):
    indexes = []

    def start_with_payments(*options, **keywords):
        cluster = start_cluster("--duplicate-window", 5, *options, **keywords)
        client = cluster.connect_client("bank03")
        cluster.run_command("account", "open", "--account", "bank03/payouts", "--currency", "EUR")

        def pay_invoice(debtor):
            return client.submit_transfer(Transfer("INV", debtor, "bank04", 7, "EUR", get_current_time()))

        assert not pay_invoice("bank03/payouts").is_settled
        submit_history(cluster.connect_client("bank01"), "first", batch_count=3)
        wait_for_window_to_pass(cluster)
        answer = pay_invoice("bank03")
        assert answer.is_settled
        indexes.append(answer.receipt.index)
        return cluster

    cluster = start_archived_ledger(start_with_payments, archives)
    recover_without_entry(cluster, archives, indexes[0])
    wait_for_window_to_pass(cluster)
    unpaid_references = [str(uuid.uuid4()), "unpaid"]
    reconcile_member(cluster, "bank03", unpaid_references)
    client, gateway = cluster.connect_client("bank03"), Gateway(cluster, "bank03", tmp_path / "token")
    for reference in ("INV", *unpaid_references):
        result = cluster.run_command("status", "--member", "bank03", "--reference", reference, check=False)
        assert result.returncode == 1 and LOSS_TEXT in result.stderr, result
        assert LOSS_TEXT in str(gateway.send_request("GET", f"/v1/transfers/{reference}")[1])
        pytest.raises(LostEntriesError, client.get_status, reference)
    assert client.get_status("unlisted").receipt is None


def test_lost_reuse_is_not_answered_with_the_older_receipt(start_cluster, archives, tmp_path):
    window_seconds, uses = 6, []

    def start_with_two_uses(*options, **keywords):
        cluster = start_cluster("--duplicate-window", window_seconds, *options, **keywords)
        client = cluster.connect_client("bank03")

        def pay_rent():
            transfer = Transfer("rent", "bank03", "bank04", 1, "EUR", get_current_time())
            answer = client.submit_transfer(transfer)
            return answer.is_settled and (transfer, answer.receipt.index)

        uses.append(wait_until(pay_rent, "the first use settles"))
        submit_history(cluster.connect_client("bank01"), "between", batch_count=4)
        time.sleep(window_seconds + 1)  # Probes could move the reuse beyond the trimmed part of the log.
        uses.append(wait_until(pay_rent, "the reuse settles"))
        return cluster

    cluster = start_archived_ledger(start_with_two_uses, archives)
    (older, older_index), (lost, lost_index) = uses
    recover_without_entry(cluster, archives, lost_index)
    wait_for_window_to_pass(cluster)
    client, gateway = cluster.connect_client("bank03"), Gateway(cluster, "bank03", tmp_path / "token")
    pytest.raises(LostEntriesError, client.get_status, "rent")
    assert LOSS_TEXT in str(gateway.send_request("GET", "/v1/transfers/rent")[1])
    result = cluster.run_command("status", "--member", "bank03", "--reference", "rent", check=False)
    assert result.returncode == 1 and LOSS_TEXT in result.stderr, result
    assert client.get_status("rent", older.created_at).receipt.index == older_index
    assert client.submit_transfer(older).receipt.index == older_index

    # Queue mode makes these retries checked transfers, whose original is looked up by reference alone.
    assert client.submit_transfer(replace(older, mode="queue")).receipt.index == older_index
    pytest.raises(LostEntriesError, client.submit_transfer, replace(lost, mode="queue"))
    body = {"reference": "rent", "created_at": older.created_at.isoformat(), "mode": "queue"}
    body |= {"debtor_account": "bank03", "creditor_account": "bank04", "amount": "0.01", "currency": "EUR"}
    _, response = gateway.send_request("POST", "/v1/transfers", body)
    assert response["transaction_id"].endswith(f".{older_index}")
    for number, (transfer, expected_status) in enumerate([(older, "settled"), (lost, "rejected")]):
        path, output_directory = tmp_path / f"rerun{number}.csv", tmp_path / f"rerun{number}"
        path.write_text(f"{CSV_HEADER}rent,{transfer.created_at.isoformat()},bank03,bank04,0.01,EUR\n")
        options = ("--member", "bank03", "--mode", "queue", "--output-directory", output_directory)
        cluster.run_command("submit", path, *options, check=False)
        (row,) = csv.DictReader((output_directory / "status.csv").read_text().splitlines())
        assert row["status"] == expected_status, row


def test_python_status_with_created_at_needs_no_latest_use(monkeypatch):
    """The search for a resend finds an intact first use, which is none."""
    monkeypatch.setattr(resend_status, "read_reference", Mock(side_effect=LostEntriesError(LOSS_TEXT)))
    monkeypatch.setattr(resend_status, "read_status", Mock())
    monkeypatch.setattr(resend_status, "_may_be_resend", Mock(return_value=False))
    answer = Answer(Status.UNKNOWN)
    result = resend_status.resolve_resend_status(Mock(), "bank03", "rent", get_current_time(), answer, 0)
    assert result is answer


def test_queued_payment_of_version_4_has_no_lost_reuse(archives, tmp_path):
    cluster, window_seconds, indexes = Cluster(tmp_path / "cluster"), 8, []

    def start_with_payment(*options, settings):
        layout = ("--members", 4, "--base-port", ports[0], "--duplicate-window", window_seconds)
        release_cluster = PreviousReleaseCluster(cluster.directory, "1.3.0")
        release_cluster.start_all("--replicas", 3, *layout, *options, settings=settings)
        transfer = Transfer("rent", "bank03", "bank04", 1, "EUR", mode="queue")
        indexes.append(cluster.connect_client("bank03").submit_transfer(transfer).receipt.index)
        time.sleep(window_seconds + 1)  # Probes could move the lost entry beyond the trimmed part of the log.
        restart_processes(cluster, "validator", *REPLICA_NAMES)
        wait_for_version_4(cluster)
        client = cluster.connect_client("bank01")
        submit_history(client, "between", batch_count=4)
        indexes.append(client.submit_transfer(Transfer("lost", "bank01", "bank04", 1, "EUR")).receipt.index)
        return cluster

    with reserve_ports(11) as ports, ExitStack() as stack:
        stack.callback(cluster.tear_down)
        start_archived_ledger(start_with_payment, archives)
        recover_without_entry(cluster, archives, indexes[1])
        wait_for_window_to_pass(cluster)
        assert cluster.connect_client("bank03").get_status("rent").receipt.index == indexes[0]
