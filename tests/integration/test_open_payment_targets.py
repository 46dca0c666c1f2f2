"""Open payments that outlast the duplicate window, their opening event or their member's admission."""

from support.governance import apply_change, run_transfer
from support.history import get_history_metric, submit_history
from support.lost_segment import NAMES, list_old_frames, reconcile_member, start_archived_ledger
from support.messages import MessageSender, format_message, generate_uetr
from support.payments import CSV_HEADER, get_current_time, wait_for_window_to_pass
from support.programs import wait_until
from support.queued_payments import QUEUED_AMOUNT, get_balance_minor
from support.recovery import back_up_replica, recover_ledger
from support.unarchived_gap import recover_without_health_check


def queue_payment(cluster, reference, *options, debtor="bank01", creditor="bank02"):
    options = ("--mode", "queue", "--reference", reference, *options)
    assert run_transfer(cluster, debtor, creditor, *options, amount=QUEUED_AMOUNT).returncode == 4


def test_redated_row_does_not_pay_beside_its_open_original(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 3)
    queue_payment(cluster, "blocker", "--priority", "high", creditor="bank03")

    def submit_row(name, *options):
        path = tmp_path / name
        path.write_text(f"{CSV_HEADER}INV-1,{get_current_time().isoformat()},bank01,bank02,25.00,EUR\n")
        return cluster.run_command("submit", path, "--member", "bank01", *options, check=False)

    assert submit_row("first.csv", "--mode", "queue").returncode == 4
    wait_for_window_to_pass(cluster)
    result = submit_row("second.csv")
    assert (result.returncode, "AM05" in result.stdout) == (3, True), result
    cluster.run_command("payment", "cancel", "--member", "bank01", "--reference", "INV-1")
    assert get_balance_minor(cluster, "bank02") == 0


def test_reference_of_a_resend_names_the_open_original(cluster, tmp_path):
    sender, uetrs = MessageSender(cluster, tmp_path), [generate_uetr(), generate_uetr()]
    created_at = get_current_time()
    for uetr in uetrs:
        transaction = sender.format_transaction(uetr, "T1", amount=QUEUED_AMOUNT)
        path = sender.write_file(format_message("M", [transaction], created_at=created_at))
        sender.submit_path(path, "--mode", "queue")
    target = ("--member", "bank01", "--reference", uetrs[1])
    cluster.run_command("payment", "amend", *target, "--priority", "high")
    cluster.run_command("payment", "cancel", *target)
    assert cluster.connect_client("bank01").get_status(uetrs[0]).is_cancelled


def test_suspension_rejects_paused_payments(cluster, tmp_path):
    queue_payment(cluster, "a")
    index = cluster.connect_client("bank01").get_status("a").receipt.index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", index)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    apply_change(cluster, "--suspend-member", "bank01")
    target = ("--member", "bank01", "--reference", "a")
    wait_until(lambda: "AC06" in cluster.run_command("status", *target, check=False).stdout, "the rejection")


def test_payment_whose_opening_event_is_lost_can_be_changed(start_cluster, archives):
    def start_with_payments(*options, **keywords):
        cluster = start_cluster(*options, **keywords)
        submit_history(cluster.connect_client("bank01"), "first", batch_count=2)
        for reference in ("command", "library"):
            queue_payment(cluster, reference, debtor="bank03", creditor="bank04")
        return cluster

    cluster = start_archived_ledger(start_with_payments, archives)
    prefix = list_old_frames(archives[0])[0].name[:20]
    for archive in archives:
        for path in archive.glob(f"0*/{prefix}-*"):
            path.unlink()
    recover_without_health_check(cluster, cluster.directory / "data/r0", NAMES, *archives)
    cluster.wait_until_healthy(*NAMES)
    for name in NAMES:
        wait_until(lambda: get_history_metric(cluster, name, "lost_entries") > 0, f"{name} skips the range")
    target = ("--member", "bank03", "--reference", "command", "--timeout", 3)
    assert cluster.run_command("status", *target, check=False).returncode == 1

    cluster.run_command("payment", "amend", *target, "--priority", "high")
    reconcile_member(cluster, "bank03", ["command", "library"])
    assert "APPLIED: cancel_payment" in cluster.run_command("payment", "cancel", *target).stdout
    client = cluster.connect_client("bank03", timeout=3)
    assert client.cancel_payment("library").is_cancelled
    assert client.list_open_payments().payments == []
