"""`import-payments` and `reconcile` protect the payments that a payload or a lost range would hide."""

from support.audit import submit_archived_history
from support.governance import run_transfer
from support.key_import import (
    NEW_REPLICA_NAMES,
    start_archived_release_cluster,
    wait_for_version_4,
    wait_until_logs_lack,
)
from support.lost_segment import delete_segments, reconcile_without_references
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.previous_release import (
    REPLICA_NAMES,
    PreviousReleaseCluster,
    restart_processes,
    start_release_cluster,
)
from support.recovery import recover_ledger


def format_payment(sender, amount, header=""):
    transaction = sender.format_transaction(generate_uetr(), f"TX{amount}", amount=str(amount))
    return format_message(f"M{amount}", [transaction], header)


def pay_with_payload(sender, amount, payload):
    options = ("--from", "bank01", "--to", "bank02", "--amount", amount, "--currency", "EUR")
    path = sender.write_file(payload)
    sender.cluster.run_command("transfer", *options, "--reference", generate_uetr(), "--payload-file", path)


def assert_resends_are_refused(sender, amounts, headers=("", POSSIBLE_DUPLICATE)):
    paid_minor = sender.get_paid_minor()
    for amount in amounts:
        for header in headers:
            text = f"<Envelope>{format_payment(sender, amount, header)}</Envelope>"
            assert list_codes(sender.send_text(text)) == ["AM05"], (amount, header)
    assert sender.get_paid_minor() == paid_minor


def upgrade_replicas(cluster):
    restart_processes(cluster, "validator", *REPLICA_NAMES)
    wait_for_version_4(cluster)


def test_import_protects_and_counts_unreadable_payloads(tmp_path):
    with start_release_cluster(tmp_path / "cluster") as cluster:
        old_sender = MessageSender(PreviousReleaseCluster(cluster.directory), tmp_path)
        other_transaction = old_sender.format_transaction(generate_uetr(), "OTHER", amount="9")
        payloads = [
            format_payment(old_sender, 1).replace("</FIToFI", f"{other_transaction}</FIToFI"),
            f"<Envelope>{format_payment(old_sender, 2)}{format_payment(old_sender, 8)}</Envelope>",
            "<!DOCTYPE Document>" + format_payment(old_sender, 3),
            format_payment(old_sender, 4) + "\0",
            old_sender.format_transaction(generate_uetr(), "TX5", amount="5"),
        ]
        for amount, payload in enumerate(payloads, 1):
            pay_with_payload(old_sender, amount, payload)
        upgrade_replicas(cluster)
        result = cluster.run_json("import-payments", "--member", "bank01")
        assert (result["imported_count"], result["unreadable_count"]) == (5, 5)
        sender = MessageSender(cluster, tmp_path)
        assert_resends_are_refused(sender, range(1, 5))
        assert_resends_are_refused(sender, [5], [POSSIBLE_DUPLICATE])  # The payload has no MsgId.
        assert list_codes(sender.send_text(format_payment(sender, 6))) == ["ACSC"]


def test_imported_envelope_stops_only_the_transactions_that_it_may_have_paid(tmp_path):
    with start_release_cluster(tmp_path / "cluster") as cluster:
        old_sender = MessageSender(PreviousReleaseCluster(cluster.directory), tmp_path)
        for amount, header in ((1, ""), (2, POSSIBLE_DUPLICATE)):
            messages = format_payment(old_sender, 9) + format_payment(old_sender, amount, header)
            pay_with_payload(old_sender, amount, f"<Envelope>{messages}</Envelope>")
        upgrade_replicas(cluster)
        assert cluster.run_json("import-payments", "--member", "bank01")["unreadable_count"] == 2
        sender = MessageSender(cluster, tmp_path)
        for message_id, transaction_id, amount, header, expected_code in (
            ("NEW1", "A", "1", "", "ACSC"),
            ("NEW2", "B", "1", "", "ACSC"),
            ("M1", "C", "1", "", "AM05"),
            ("M9", "D", "1", "", "AM05"),
            ("NEW3", "TX1", "1", "", "AM05"),
            ("NEW4", "E", "1", POSSIBLE_DUPLICATE, "AM05"),
            ("NEW5", "F", "2", "", "AM05"),
        ):
            transaction = sender.format_transaction(generate_uetr(), transaction_id, amount=amount)
            text = f"<Envelope>{format_message(message_id, [transaction], header)}</Envelope>"
            assert list_codes(sender.send_text(text)) == [expected_code], message_id


def test_imported_payment_stops_its_reissue_only_if_it_has_paid(tmp_path):
    with start_release_cluster(tmp_path / "cluster") as cluster:
        old_sender = MessageSender(PreviousReleaseCluster(cluster.directory), tmp_path)
        pay_with_payload(old_sender, 1, format_payment(old_sender, 1))
        options = ("--from", "bank01", "--to", "absent", "--amount", 2, "--currency", "EUR")
        options += ("--payload-file", old_sender.write_file(format_payment(old_sender, 2)))
        old_sender.cluster.run_command("transfer", *options, "--reference", generate_uetr(), check=False)
        upgrade_replicas(cluster)
        assert cluster.run_json("import-payments", "--member", "bank01")["imported_count"] == 2
        sender = MessageSender(cluster, tmp_path)
        for amount, expected_code in ((1, "AM05"), (2, "ACSC"), (2, "AM05")):
            transaction = sender.format_transaction(generate_uetr(), f"TX{amount}", amount=str(amount))
            text = format_message(f"{expected_code}{amount}", [transaction])
            assert list_codes(sender.send_text(text)) == [expected_code], amount


def get_next_index(cluster):
    return cluster.connect_client("bank01").read_transfers(None).next_cursor + 1


def test_reconcile_repeats_a_lost_key_import_and_lost_records(tmp_path, archives):
    with start_archived_release_cluster(tmp_path / "cluster", archives, window_seconds=3600) as cluster:
        old_sender = MessageSender(PreviousReleaseCluster(cluster.directory), tmp_path)
        old_sender.send_text(format_payment(old_sender, 1))
        pay_with_payload(old_sender, 2, format_payment(old_sender, 2))
        submit_archived_history(cluster, "before")
        first_index = get_next_index(cluster)
        upgrade_replicas(cluster)
        assert cluster.run_json("import-payments", "--member", "bank01")["imported_count"] == 1
        run_transfer(cluster, "bank02", "bank01", check=True)
        last_index = get_next_index(cluster)
        for prefix in ("after", "later"):
            submit_archived_history(cluster, prefix)
        wait_until_logs_lack(cluster, last_index)
        cluster.stop_all()
        delete_segments(archives, first_index, last_index)
        sources = [*cluster.directory.glob("data/r[01]"), archives[1]]
        recover_ledger(cluster, sources, NEW_REPLICA_NAMES, "--allow-damage")
        reconcile_without_references(cluster)
        sender = MessageSender(cluster, tmp_path)
        assert_resends_are_refused(sender, (1, 2))
        assert cluster.run_json("import-payments", "--member", "bank01")["imported_count"] == 0
        text = f"<Envelope>{format_payment(sender, 3, POSSIBLE_DUPLICATE)}</Envelope>"
        assert list_codes(sender.send_text(text)) == ["ACSC"]
