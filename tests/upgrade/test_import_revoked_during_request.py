"""A client resubmits after a disaster recovery, so execution itself must require the member's import."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import pytest

from support.gateway import Gateway
from support.governance import run_transfer
from support.messages import MessageSender, format_message, generate_uetr, post_message, read_entries
from support.payments import get_current_time
from support.previous_release import (
    REPLICA_NAMES,
    PreviousReleaseCluster,
    restart_processes,
    start_release_cluster,
)
from support.programs import TIMEOUT_SECONDS, wait_until
from support.recovery import back_up_replica, recover_ledger


@pytest.mark.parametrize("is_import_revoked", [True, False])
def test_resend_in_flight_across_a_recovery_does_not_pay(tmp_path, is_import_revoked):
    with start_release_cluster(tmp_path / "cluster") as cluster, ThreadPoolExecutor() as executor:
        sender, uetr = MessageSender(cluster, tmp_path), generate_uetr()

        def format_payment(uetr, **options):
            return format_message("M", [sender.format_transaction(uetr, "T")], **options)

        def create_backup():
            run_transfer(cluster, "bank01", "bank01")
            index = read_entries(cluster.connect_client("bank01"))[-1].index
            return back_up_replica(cluster, "r0", tmp_path / "backup", index)

        path = sender.write_file(format_payment(uetr))
        options = ("--reference", uetr, "--payload-file", path)
        run_transfer(PreviousReleaseCluster(cluster.directory), "bank01", "bank02", *options, check=True)
        restart_processes(cluster, *REPLICA_NAMES)
        wait_until(lambda: "has been upgraded" in sender.submit_path(path)[0].stderr, "version 4 is active")
        backup = create_backup() if is_import_revoked else None
        cluster.run_command("import-payments", "--member", "bank01")
        backup = backup or create_backup()
        gateway = Gateway(cluster, "bank01", tmp_path / "token", "--timeout", TIMEOUT_SECONDS)
        # The gateway caches the check of the import that this request makes.
        statuses = sender.send_text(format_payment(generate_uetr()), gateway)
        assert statuses[0].code == "AM05"

        # A CreDtTm that is 17 s ahead keeps the request in flight for 12 s.
        text = format_payment(generate_uetr(), created_at=get_current_time() + timedelta(seconds=17))
        request = executor.submit(post_message, gateway, text)
        time.sleep(4)
        cluster.kill_replicas(*REPLICA_NAMES)
        assert not request.done(), "the request has ended before the replicas were killed"
        cluster.stop_all()
        recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
        statuses = request.result()
        assert sender.get_paid_minor() == 100, statuses
