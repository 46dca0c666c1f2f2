"""Ledgers of the previous release that lose a segment before they have imported their keys."""

import time
import uuid

from support.audit import submit_archived_history
from support.governance import run_transfer
from support.history import SMALL_HISTORY, format_directories_option, get_history_metric
from support.payments import wait_for_window_to_pass
from support.previous_release import REPLICA_NAMES, PreviousReleaseCluster, start_release_cluster
from support.programs import wait_until
from support.recovery import recover_ledger

NEW_REPLICA_NAMES = ("r3", "r4", "r5")
WINDOW_SECONDS = 20


def start_archived_release_cluster(directory, archives, window_seconds=WINDOW_SECONDS):
    options = ("--duplicate-window", window_seconds, format_directories_option(archives))
    return start_release_cluster(directory, *options, settings=SMALL_HISTORY)


def wait_for_version_4(cluster, names=REPLICA_NAMES):
    for name in names:
        wait_until(lambda: cluster.get_metric(name, "lemark_format_version") == 5, f"{name} has version 5")


def pay_with_uuid(cluster):
    """Returns the arguments of run_transfer."""
    payment = ("bank01", "bank02", "--reference", uuid.uuid4())
    run_transfer(PreviousReleaseCluster(cluster.directory), *payment, check=True)
    return payment


def pay_with_expired_record(cluster):
    """Like pay_with_uuid, but no snapshot has its record, and the certified catalog has its segment."""
    payment = pay_with_uuid(cluster)
    time.sleep(WINDOW_SECONDS + 1)  # A probe could trigger a snapshot within the window.
    submit_archived_history(cluster, "certified")
    for name in REPLICA_NAMES:
        wait_until(lambda: get_history_metric(cluster, name, "certified_index") > 0, f"{name} has a catalog")
    return payment


def wait_until_logs_lack(cluster, index):
    """A recovery from r0 and r1 would otherwise copy the entry from a log."""
    for name in REPLICA_NAMES[:2]:
        directory = cluster.directory / "data" / name / "log"
        wait_until(lambda: min(int(path.stem) for path in directory.glob("*.log")) > index, f"{name} trims")


def delete_first_segment(cluster, archives, pattern):
    """Stops the cluster, deletes the objects that match `pattern`, and returns the sources for a recovery."""
    submit_archived_history(cluster, "later")
    wait_until_logs_lack(cluster, SMALL_HISTORY["history.segment_entry_count"])
    cluster.stop_all()
    for archive in archives:
        for path in archive.glob(f"0*/{1:020}-{pattern}"):
            path.unlink()
    return [*cluster.directory.glob("data/r[01]"), archives[1]]


def recover_without_first_segment(cluster, archives, pattern):
    """Returns once the new replicas have version 4."""
    sources = delete_first_segment(cluster, archives, pattern)
    recover_ledger(cluster, sources, NEW_REPLICA_NAMES, "--allow-damage")
    wait_for_version_4(cluster, NEW_REPLICA_NAMES)


def resend_payment(cluster, payment):
    """Returns whether the command has succeeded, and the amount that the creditor has received."""
    creditor = cluster.connect_client("bank02")
    initial_minor = creditor.get_balance("bank02", "EUR").balance_minor
    result = run_transfer(cluster, *payment, "--timeout", 5)
    return result.returncode == 0, creditor.get_balance("bank02", "EUR").balance_minor - initial_minor


def resend_after_window(cluster, payment):
    wait_for_window_to_pass(cluster)
    return resend_payment(cluster, payment)
