"""Open payments whose opening events are in a lost range."""

from support.history import get_history_metric, submit_history
from support.lost_segment import NAMES, list_old_frames, start_archived_ledger
from support.programs import wait_until
from support.queued_payments import queue_payment
from support.unarchived_gap import recover_without_health_check


def recover_without_opening_events(start_cluster, archives, references, payment_options=()):
    """Returns a cluster in which bank03 has an open payment for each of `references`."""

    def start_with_payments(*options, **keywords):
        cluster = start_cluster(*options, **keywords)
        submit_history(cluster.connect_client("bank01"), "first", batch_count=2)
        for reference in references:
            queue_payment(cluster, reference, *payment_options, debtor="bank03", creditor="bank04")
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
    return cluster
