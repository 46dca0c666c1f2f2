"""A key import that has passed a lost range lacks its references, also after the range is restored."""

import shutil
import uuid

import pytest

from lemark import LostEntriesError
from support.audit import run_audit, submit_archived_history
from support.governance import run_transfer
from support.history import get_history_metric
from support.key_import import (
    NEW_REPLICA_NAMES,
    pay_with_expired_record,
    pay_with_uuid,
    resend_payment,
    start_archived_release_cluster,
    wait_for_version_4,
    wait_until_logs_lack,
)
from support.lost_segment import reconcile_member, reconcile_without_references
from support.messages import POSSIBLE_DUPLICATE, MessageSender, format_message, generate_uetr, list_codes
from support.previous_release import PreviousReleaseCluster
from support.programs import wait_until
from support.recovery import recover_ledger


def restore_segment(cluster, backup, directories):
    for directory in directories:
        for path in backup.iterdir():
            shutil.copy(path, directory)
    for name in NEW_REPLICA_NAMES:
        cluster.stop_replica(name)
        cluster.start_replica(name)
        cluster.wait_until_healthy(name)
        wait_until(lambda: get_history_metric(cluster, name, "lost_entries") == 0, f"{name} has the segment")


def test_payment_without_a_key_is_never_unknown(tmp_path, archives):
    with start_archived_release_cluster(tmp_path / "cluster", archives) as cluster:
        message_sender = MessageSender(PreviousReleaseCluster(cluster.directory), tmp_path)

        def format_payment(header=""):
            return format_message("M", [message_sender.format_transaction(generate_uetr(), "TX")], header)

        message_sender.send_text(format_payment())
        listed, omitted = pay_with_uuid(cluster), pay_with_expired_record(cluster)
        references = [str(payment[-1]) for payment in (listed, omitted)]
        submit_archived_history(cluster, "later")
        wait_until_logs_lack(cluster, 200)
        cluster.stop_all()
        (tmp_path / "backup").mkdir()
        for path in [path for archive in archives for path in archive.glob(f"0*/{1:020}-*")]:
            directory_name = path.parent.name
            shutil.move(path, tmp_path / "backup" / path.name)
        sources = [*cluster.directory.glob("data/r[01]"), archives[1]]
        recover_ledger(cluster, sources, NEW_REPLICA_NAMES, "--allow-damage")
        wait_for_version_4(cluster, NEW_REPLICA_NAMES)

        client = cluster.connect_client("bank01")
        pytest.raises(LostEntriesError, client.get_status, references[0])
        reconcile_member(cluster, "bank01", references[:1])
        pytest.raises(LostEntriesError, client.get_status, references[0])
        assert client.get_status(str(uuid.uuid4())).receipt is None

        restore_segment(cluster, tmp_path / "backup", [archive / directory_name for archive in archives])

        def assert_payments_are_settled():
            for reference in references:
                answer = client.get_status(reference)
                assert answer.is_settled and answer.receipt.leaf.body.amount_minor == 100

        assert_payments_are_settled()
        reconcile_member(cluster, "bank01")
        assert_payments_are_settled()
        assert [resend_payment(cluster, payment)[1] for payment in (listed, omitted)] == [0, 0]
        cluster.run_command("import-payments", "--member", "bank01")
        # Only the search can refuse a resend that is dated after the lost range.
        reconcile_without_references(cluster)
        (status,) = MessageSender(cluster, tmp_path).send_text(format_payment(POSSIBLE_DUPLICATE))
        assert list_codes([status]) == ["AM05"]
        run_transfer(cluster, "bank01", "bank02", "--reference", uuid.uuid4(), check=True)

        cluster.stop_all()
        disks = [cluster.directory / "data" / name for name in NEW_REPLICA_NAMES]
        assert run_audit(cluster, *disks, "--archive", archives[0])["problems"] == []
