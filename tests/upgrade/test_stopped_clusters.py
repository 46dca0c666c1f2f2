"""Ledgers of earlier releases upgrade in place with all replicas stopped, and pay nothing again."""

import shutil
from datetime import datetime

import pytest

from lemark import Transfer
from support.audit import run_audit, submit_archived_history
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.programs import wait_until
from support.queued_payments import fund_member, get_balance_minor, wait_until_ended
from support.stored_cluster import unpack_cluster


def check_old_transfers(cluster, expected):
    client, created_at = cluster.connect_client("bank01"), datetime.fromisoformat(expected["created_at"])
    for spelling in expected["spellings"]:
        transfer = Transfer(spelling.strip().lower(), "bank01", "bank02", 100, "EUR", created_at)
        assert client.submit_transfer(transfer).is_replay
    for reference, transaction_id in expected["transaction_ids"].items():
        assert str(client.get_status(reference).receipt.leaf.transaction_id) == transaction_id


def check_old_messages(sender, expected, release):
    sender.cluster.run_command("import-payments", "--member", "bank01")
    path = sender.directory / "paid.xml"
    replays = [("ACSC", transaction_id, True) for transaction_id in expected["message_transaction_ids"]]
    resumed_count = sender.cluster.run_json("submit", path, "--member", "bank01")["resumed_count"]
    assert resumed_count == len(replays) or release == "1.0.0"  # Its journals have other names.
    assert sender.send_text(path.read_text()) == replays
    for message_id, header in (("PAID", ""), ("RESENT", POSSIBLE_DUPLICATE)):
        resend = format_message(message_id, [sender.format_transaction(generate_uetr(), "T1")], header)
        assert list_codes(sender.send_text(resend)) == ["AM05"]
    new_message = format_message("NEW", [sender.format_transaction(generate_uetr(), "T9")])
    assert list_codes(sender.send_text(new_message)) == ["ACSC"]


@pytest.mark.parametrize("release", ["1.0.0", "1.1.0"])
def test_stopped_cluster_upgrades_and_pays_nothing_again(tmp_path, release):
    directory = tmp_path / "stored"
    with unpack_cluster(release, directory) as (cluster, expected):
        # After a disaster recovery, the reference tables of 1.1.0 can omit references, so all are rebuilt.
        # A link keeps its file's inode from being reused.
        old_tables = []
        for path in cluster.directory.glob("data/r0/history/references/*.index"):
            old_tables.append(tmp_path / path.name)
            old_tables[-1].hardlink_to(path)
        assert old_tables or release == "1.0.0"

        cluster.start_all()
        wait_until(lambda: cluster.get_metric("r0", "lemark_format_version") == 5, "version 5 is active")
        wait_until(lambda: all(path.stat().st_nlink == 1 for path in old_tables), "r0 has rebuilt its tables")
        sender = MessageSender(cluster, directory)
        check_old_transfers(cluster, expected)
        check_old_messages(sender, expected, release)

        cluster.stop_replica("r0")
        cluster.start_replica("r0", {"history.local_retention_bytes": 0})
        new_transfer_count = len(submit_archived_history(cluster, "new"))
        for name in cluster.get_replica_names():
            cluster.stop_replica(name)
            shutil.rmtree(cluster.directory / "data" / name)
            cluster.start_replica(name)
            cluster.wait_until_healthy()
        check_old_transfers(cluster, expected)
        assert sender.get_paid_minor() == expected["balance_minor"] + 100 + new_transfer_count
        cluster.stop_all()
        report = run_audit(cluster, cluster.directory / "data", "--archive", directory / "archive1")
        assert report["problems"] == []


def test_queued_payments_of_version_4_execute_as_before(tmp_path):
    directory = tmp_path / "stored"
    with unpack_cluster("1.3.0", directory) as (cluster, expected):
        audit_arguments = cluster, cluster.directory / "data", "--archive", directory / "archive1"
        assert run_audit(*audit_arguments)["problems"] == []
        cluster.start_all()
        wait_until(lambda: cluster.get_metric("r0", "lemark_format_version") == 5, "version 5 is active")
        client = cluster.connect_client("bank01")
        for reference, leaf in expected["leaves"].items():
            assert client.get_status(reference).receipt.leaf_bytes.hex() == leaf
        statuses = MessageSender(cluster, directory).send_text(expected["message"])
        assert statuses == [("ACSC", expected["message_transaction_id"], True)]
        assert get_balance_minor(cluster, "bank02") == expected["balance_minor"]

        payer = cluster.connect_client("bank03")
        assert payer.get_status("open").is_open
        fund_member(cluster, "bank03", "bank02")
        assert wait_until_ended(payer, "open").is_settled
        cluster.stop_all()
        assert run_audit(*audit_arguments)["problems"] == []
