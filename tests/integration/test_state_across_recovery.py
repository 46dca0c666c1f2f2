"""What clients saved before a disaster recovery never skips, repeats or reports a revoked transfer."""

import fcntl
import json
import re
import shutil
import signal
from itertools import islice

import grpc
import pytest

import lemark
from support.gateway import Gateway
from support.governance import apply_change, generate_party_key, run_transfer, verify_receipt_file
from support.payments import CSV_HEADER, create_transfers, get_current_time
from support.programs import TIMEOUT_SECONDS, run_lemark, run_lemark_json, wait_until
from support.raw_client import RawClient
from support.recovery import back_up_replica, recover_ledger

REVOCATION_PATTERN = re.compile(r"revoked entries (\d+) to (\d+)\..* resume from cursor (\d+)")


def pay_bank02(cluster, prefix, count):
    with cluster.connect_client("bank01") as client:
        return [client.submit_transfer(transfer).receipt for transfer in create_transfers(prefix, count)]


def watch_feed(cluster, *options, check=True):
    return cluster.run_command("watch", "--member", "bank02", "--no-follow", "--json", *options, check=check)


def read_feed(cluster, gateway, cursor):
    """Returns the references and cursors after `cursor`, on which every interface must agree."""
    entries = [json.loads(line) for line in watch_feed(cluster, "--cursor", cursor).stdout.splitlines()]
    cursors = {entry["reference"]: entry["cursor"] for entry in entries}
    receipts = islice(cluster.connect_client("bank02").watch_transfers(cursor), len(entries))
    assert [(receipt.transfer.reference, receipt.cursor) for receipt in receipts] == list(cursors.items())
    payments, page = [], {"next_cursor": cursor, "is_at_end": False}
    while not page["is_at_end"]:
        page = gateway.send_request("GET", f"/v1/incoming-payments?cursor={page['next_cursor']}")[1]
        payments += page["payments"]
    assert [(payment["reference"], payment["cursor"]) for payment in payments] == list(cursors.items())
    assert page["next_cursor"] < 2**53
    return cursors


def get_revocation(cluster, gateway, cursor):
    """Returns the first and last revoked index and the resume cursor, on which every interface must agree."""
    result = watch_feed(cluster, "--cursor", cursor, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    first_index, last_index, resume_cursor = map(int, REVOCATION_PATTERN.search(result.stderr).groups())
    with pytest.raises(lemark.RevokedCursorError) as failure:
        cluster.connect_client("bank02").read_transfers(cursor)
    assert failure.value.revoked_indexes == range(first_index, last_index + 1)
    assert failure.value.resume_cursor == resume_cursor
    status, body = gateway.send_request("GET", f"/v1/incoming-payments?cursor={cursor}")
    assert (status, body["error"]["code"]) == (409, "revoked_cursor")
    assert body["error"]["first_revoked_index"] == first_index
    assert body["error"]["resume_cursor"] == resume_cursor
    return first_index, last_index, resume_cursor


def test_cursors_and_transaction_ids_across_two_recoveries(cluster, tmp_path):
    rounds = []
    for number, (survivor, names) in enumerate([("r0", ["r3", "r4", "r5"]), ("r4", ["r6", "r7", "r8"])]):
        kept = pay_bank02(cluster, f"kept{number}-", 8)
        backup = back_up_replica(cluster, survivor, tmp_path / f"backup{number}", kept[-1].index)
        # The first lost entry has the ID of the resume checkpoint, and the others have the next term.
        lost = pay_bank02(cluster, f"displaced{number}-", 1)
        cluster.stop_replica(cluster.wait_for_leader())
        lost += pay_bank02(cluster, f"lost{number}-", 4)
        watch_feed(cluster, "--cursor-file", tmp_path / f"cursor{number}")
        cluster.stop_all()
        recover_ledger(cluster, [backup], names)
        rounds.append((kept, lost))
    new = pay_bank02(cluster, "new", 8)
    gateway = Gateway(cluster, "bank02", tmp_path / "token")
    cursors = {receipt.transfer.reference: receipt.cursor for receipt in rounds[0][0] + rounds[1][0] + new}
    assert read_feed(cluster, gateway, 0) == cursors
    assert list(read_feed(cluster, gateway, new[5].cursor)) == ["new6", "new7"]

    client = cluster.connect_client("bank01")
    for number, (kept, lost) in enumerate(rounds):
        expected_references = list(cursors)[8 * (number + 1) :]
        assert list(read_feed(cluster, gateway, kept[-1].cursor)) == expected_references
        first_index, last_index, resume_cursor = get_revocation(cluster, gateway, lost[-1].cursor)
        assert kept[-1].index < first_index <= lost[0].index and last_index == lost[-1].index
        assert list(read_feed(cluster, gateway, resume_cursor)) == expected_references

        cursor_path = tmp_path / f"cursor{number}"
        saved_text = cursor_path.read_text()
        result = watch_feed(cluster, "--cursor-file", cursor_path, check=False)
        assert f"resume from cursor {resume_cursor}" in result.stderr and result.returncode == 1
        assert cursor_path.read_text() == saved_text

        for transaction_id in (receipt.leaf.transaction_id for receipt in lost):
            assert gateway.send_request("GET", f"/v1/transactions/{transaction_id}")[1]["status"] == "invalid"
            assert client.get_transaction_status(transaction_id).status == lemark.Status.INVALID


def test_cursor_of_a_discarded_recovery_is_refused(cluster, tmp_path):
    kept = pay_bank02(cluster, "kept", 1)[0]
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept.index)
    receipts = []
    for names, count in [(["r3", "r4", "r5"], 1), (["r6", "r7", "r8"], 5)]:
        cluster.stop_all()
        recover_ledger(cluster, [backup], names)
        receipts += pay_bank02(cluster, f"{names[0]}-", count)
    result = watch_feed(cluster, "--cursor", receipts[0].cursor, check=False)
    assert (result.returncode, result.stdout) == (1, "")
    with pytest.raises(lemark.InvalidArgumentError, match="cursor"):
        cluster.connect_client("bank02").read_transfers(receipts[0].cursor)
    assert len(watch_feed(cluster, "--cursor", kept.cursor).stdout.splitlines()) == 5


def test_recovery_from_a_replaced_tail_revokes_the_entries_that_replaced_it(start_cluster, tmp_path):
    # The leader must keep its role until it has appended the tail.
    cluster = start_cluster(settings={"election_timeout_ms": 3000})
    client = cluster.connect_client("bank01")
    kept = client.submit_transfers(create_transfers("kept", 1))[0].receipt
    leader = cluster.wait_for_leader()
    followers = [name for name in cluster.get_replica_names() if name != leader]
    cluster.kill_replicas(*followers)
    for transfer in create_transfers("tail", 100):
        client.submit_transfer_async(transfer)
    data_directory = cluster.directory / "data" / leader

    def is_tail_stored():
        report = run_lemark_json("audit", "--genesis", cluster.genesis_path, data_directory, check=False)
        return report["directories"][0]["transfer_count"] > 50

    wait_until(is_tail_stored, "the leader has stored its uncommitted tail")
    client.close()
    cluster.kill_replicas(leader)
    for name in followers:
        cluster.start_replica(name)
    lost = pay_bank02(cluster, "lost", 1)[0]
    (tmp_path / "lost").write_text(lost.format_text())
    cluster.stop_all()
    recover_ledger(cluster, [data_directory], ["r3", "r4", "r5"])

    assert "discarded by the disaster recovery" in verify_receipt_file(cluster, tmp_path / "lost").stderr
    gateway = Gateway(cluster, "bank02", tmp_path / "token")
    first_index, _, resume_cursor = get_revocation(cluster, gateway, lost.cursor)
    assert kept.index < first_index <= lost.index
    references = list(read_feed(cluster, gateway, resume_cursor))
    assert references[:50] == [f"tail{index}" for index in range(50)]


@pytest.mark.parametrize("is_configuration_lost", [False, True])
def test_submit_never_reports_a_revoked_transfer_as_settled(cluster, tmp_path, is_configuration_lost):
    created_at = get_current_time().isoformat()
    rows = [f"{reference},{created_at},bank01,bank02,1.00,EUR\n" for reference in ("kept", "lost0", "lost1")]
    path = tmp_path / "payments.csv"

    def submit_file(row_count, *options):
        path.write_text(CSV_HEADER + "".join(rows[:row_count]))
        return cluster.run_command("submit", path, "--member", "bank01", "--json", *options, check=False)

    assert submit_file(1).returncode == 0
    kept = cluster.connect_client("bank01").get_status("kept").receipt
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept.index)
    if is_configuration_lost:
        apply_change(cluster, "--debit-cap", "bank03:EUR=1.00")
    assert submit_file(3).returncode == 0
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])

    history_path = shutil.move(cluster.directory / "history.txt", tmp_path)
    result = submit_file(3, "--timeout", 1)
    shutil.move(history_path, cluster.directory)
    assert result.returncode == 1 and "disaster recovery may have revoked" in result.stderr

    result = submit_file(3)
    assert re.findall(r'revoked transaction \S+ reference "(\w+)"', result.stderr) == ["lost0", "lost1"]
    assert {"settled_count": 3, "revoked_count": 2}.items() <= json.loads(result.stdout).items()
    assert cluster.connect_client("bank02").get_balance("bank02", "EUR").balance_minor == 300
    results_directory = tmp_path / "payments.csv.results"
    for receipt_path in (results_directory / "receipts").iterdir():
        assert "SETTLED" in verify_receipt_file(cluster, receipt_path).stdout
    assert len(list(results_directory.glob("*.journal.revoked-*"))) == 1
    assert {"resumed_count": 3, "revoked_count": 0}.items() <= json.loads(submit_file(3).stdout).items()


def test_statements_and_commit_indexes_across_a_recovery(cluster, tmp_path):
    def export_statement(name, *options):
        account_options = ["--account", "bank02", "--currency", "EUR", "--output", tmp_path / name]
        return cluster.run_command("statement", "export", *account_options, *options, "--json", check=False)

    assert export_statement("kept").returncode == 0
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", pay_bank02(cluster, "kept", 1)[0].index)
    lost = pay_bank02(cluster, "lost", 20)[-1]
    assert export_statement("lost").returncode == 0
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])

    assert "discarded by" in export_statement("refused", "--previous", tmp_path / "lost").stderr
    for name, previous_name, entry_count in [("first", "kept", 2), ("second", "first", 1)]:
        run_transfer(cluster, "bank01", "bank02", check=True)
        result = export_statement(name, "--previous", tmp_path / previous_name)
        assert json.loads(result.stdout)["entry_count"] == entry_count

    gateway = Gateway(cluster, "bank02", tmp_path / "token")
    status, body = gateway.send_request("GET", f"/v1/balances/EUR?min_commit_index={lost.index}")
    assert status == 400 and f"to {lost.index} are revoked" in body["error"]["message"]


def test_replica_refuses_an_unchecked_cursor_at_a_reused_index(cluster, tmp_path):
    kept = pay_bank02(cluster, "kept", 1)[0]
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept.index)
    lost = pay_bank02(cluster, "lost", 2)[-1]
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    assert pay_bank02(cluster, "new", 5)[-1].index > lost.index
    wait_until(lambda: cluster.get_metric("r3", "lemark_format_version") > 1, "version 2 is active")
    client = RawClient(cluster, "r3", "bank02", history_path=cluster.directory / "history.txt")

    error = client.start_call("Watch", member="bank02", cursor=lost.index).exception()
    assert error.code() == grpc.StatusCode.INVALID_ARGUMENT
    first_index, last_index, resume_cursor = map(int, REVOCATION_PATTERN.search(error.details()).groups())
    assert kept.index <= resume_cursor == first_index - 1 and last_index == lost.index
    assert client.start_call("Watch", member="bank02", cursor=resume_cursor).exception() is None


def test_payload_of_a_revoked_receipt_is_not_that_of_its_successor(cluster, tmp_path):
    kept = pay_bank02(cluster, "kept", 1)[0]
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept.index)
    payer = cluster.connect_client("bank01")
    lost = payer.submit_transfers(create_transfers("lost", 100, payload=b"lost"))[-1].receipt
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    client = cluster.connect_client("bank01")
    answers = client.submit_transfers(create_transfers("new", 200, payload=b"new"))
    assert lost.index in {answer.receipt.index for answer in answers}
    assert client.get_payload(kept) == b""
    with pytest.raises(lemark.VerificationError, match="revoked"):
        client.get_payload(lost)


def test_rerun_under_a_new_key_names_the_revoked_transfers(cluster, tmp_path):
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", pay_bank02(cluster, "kept", 1)[0].index)
    path = tmp_path / "payments.csv"
    path.write_text(f"{CSV_HEADER}lost,{get_current_time().isoformat()},bank01,bank02,1.00,EUR\n")
    cluster.run_command("submit", path, "--member", "bank01")
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
    apply_change(cluster, "--rotate-key", public_path)
    shutil.copy(key_path, cluster.directory / "keys")

    revoked_counts = [cluster.run_json("submit", path, "--member=bank01")["revoked_count"] for _ in range(2)]
    assert revoked_counts == [1, 0]
    assert len(list(tmp_path.glob("*.results/*.journal.revoked-*"))) == 1
    run_lemark("receipt", "verify", f"{path}.results", "--genesis", cluster.genesis_path)


def test_file_claims_no_resend_for_other_journals_of_its_directory(start_cluster, cluster, tmp_path):
    def submit_file(target_cluster, name):
        path = tmp_path / f"{name}.csv"
        if not path.exists():
            path.write_text(f"{CSV_HEADER}{name},{get_current_time().isoformat()},bank01,bank02,1.00,EUR\n")
        options = ["--member=bank01", "--output-directory", tmp_path / "results"]
        return target_cluster.run_json("submit", path, *options)

    backup = back_up_replica(cluster, "r0", tmp_path / "backup", pay_bank02(cluster, "kept", 1)[0].index)
    foreign_path = tmp_path / submit_file(start_cluster(replicas=1), "tuesday")["receipt_journal"]
    foreign_content = foreign_path.read_bytes()
    submit_file(cluster, "monday")
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    assert [submit_file(cluster, name)["revoked_count"] for name in ("tuesday", "monday")] == [0, 1]
    assert foreign_path.read_bytes() == foreign_content


def test_file_claims_no_resend_of_another_payment_with_its_reference(cluster, tmp_path):
    def submit_row(creditor):
        path = tmp_path / "payments.csv"
        path.write_text(f"{CSV_HEADER}row,{get_current_time().isoformat()},bank01,{creditor},1.00,EUR\n")
        return cluster.run_command("submit", path, "--member=bank01", "--json")

    backup = back_up_replica(cluster, "r0", tmp_path / "backup", pay_bank02(cluster, "kept", 1)[0].index)
    submit_row("bank02")
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    result = submit_row("bank04")
    assert json.loads(result.stdout)["revoked_count"] == 0 and "does NOT send" in result.stderr


def test_file_does_not_lock_a_journal_without_revoked_transfers(cluster, tmp_path):
    def submit_row(reference):
        path = tmp_path / "payments.csv"
        path.write_text(f"{CSV_HEADER}{reference},{get_current_time().isoformat()},bank01,bank02,1.00,EUR\n")
        return cluster.run_json("submit", path, "--member=bank01")

    journal_path = submit_row("monday")["receipt_journal"]
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", pay_bank02(cluster, "kept", 1)[0].index)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    # Unlike a read-only mode, the lock also stops a writer that runs as root.
    with open(journal_path) as journal:
        fcntl.flock(journal, fcntl.LOCK_EX)
        assert submit_row("tuesday")["settled_count"] == 1


@pytest.mark.parametrize("lost_payload", [b"", b"lost"])
def test_export_across_a_recovery_publishes_nothing(cluster, tmp_path, lost_payload):
    payer = cluster.connect_client("bank01")
    kept = payer.submit_transfers(create_transfers("kept", 10_000, payload=b"kept"))[-1].receipt
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept.index)
    # The first entries after the recovery are no transfers, and these take their indexes.
    payer.submit_transfers(create_transfers("other", 50, creditor="bank03"))
    payer.submit_transfers(create_transfers("lost", 50, payload=lost_payload))
    output_path, camt_path = tmp_path / "statement", tmp_path / "camt.xml"
    process = cluster.start_command(
        *("statement", "export", "--account=bank02", "--currency=EUR", "--timeout=600"),
        *("--output", output_path, "--camt053", camt_path),
    )
    # No delay between the checks, so that most payloads are unread at the signal.
    while not any(path.stat().st_size for path in tmp_path.glob("camt.xml.partial")):
        assert process.poll() is None, process.stderr.read()
    process.send_signal(signal.SIGSTOP)
    assert not camt_path.exists()
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    cluster.connect_client("bank01").submit_transfers(create_transfers("new", 200, payload=b"new"))
    process.send_signal(signal.SIGCONT)
    process.communicate(timeout=2 * TIMEOUT_SECONDS)
    assert process.returncode == 1 and not camt_path.exists() and not output_path.exists()
