"""A disaster recovery with one archive, which lacks the frames of an old segment."""

import shutil
import time

from support.governance import sign_proposal
from support.history import (
    SMALL_HISTORY,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import wait_until
from support.recovery import finish_recovery, prepare_recovery

NAMES = ["r3", "r4", "r5"]
MAX_CLOCK_SKEW_SECONDS = 5


def reconcile_member(cluster, member, references=(), *options):
    path = cluster.directory / "references.txt"
    path.write_text("".join(f"{reference}\r\n" for reference in references))
    cluster.run_command("reconcile", "--member", member, "--references", path, *options)


def reconcile_without_references(cluster):
    """Returns once a payment with the current time is dated after every lost one."""
    for member in ("bank01", "bank02"):
        reconcile_member(cluster, member)
    time.sleep(MAX_CLOCK_SKEW_SECONDS + 0.1)


def start_archived_ledger(start_cluster, archives):
    """Returns a stopped cluster, whose first entries are only in the archives."""
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    for catalog_count in (1, 2):
        submit_history(cluster.connect_client("bank01"), f"old{catalog_count}", batch_count=10)
        wait_until(
            lambda: cluster.get_metric("r0", "lemark_events_total", event="catalog_saved") >= catalog_count,
            "r0 has saved a certified catalog",
        )
    wait_until(lambda: get_history_metric(cluster, "r0", "certified_index") > 200, "it covers entry 100")
    wait_until_evicted(cluster)
    disk = cluster.directory / "data/r0"
    wait_until(lambda: min(int(path.stem) for path in disk.glob("log/*.log")) > 400, "it is trimmed")
    cluster.stop_all()
    return cluster


def list_old_frames(archive):
    """The objects with entry 100."""
    paths = archive.glob("0*/*.frames")
    return [path for path in paths if int(path.name[:20]) <= 100 <= int(path.name[21:41])]


def delete_segments(archives, first_index, last_index):
    for path in [path for archive in archives for path in archive.glob("0*/0*-0*")]:
        if int(path.name[:20]) <= last_index and int(path.name[21:41]) >= first_index:
            path.unlink()


def prepare_from_archive(cluster, archive, *options):
    shutil.rmtree(cluster.directory / "traces")
    (cluster.directory / "traces").mkdir()
    prepare_recovery(cluster, [cluster.directory / "data/r0", archive], NAMES, *options).check_returncode()
    sign_proposal(cluster, cluster.directory / "recovery-r3.toml")
    finish_recovery(cluster, "r3").check_returncode()


def start_with_archive(cluster, archive):
    cluster.start_replica("validator")
    for name in NAMES:
        cluster.run_command("cluster", "start", "--replica", name, format_directories_option([archive]))


def recover_without_segment(start_cluster, archives, keeps_catalog):
    cluster = start_archived_ledger(start_cluster, archives)
    if not keeps_catalog:
        (cluster.directory / "data/r0/history/certified-catalog").unlink()
    for path in list_old_frames(archives[0]):
        path.unlink()
    prepare_from_archive(cluster, archives[0], "--allow-damage")
    start_with_archive(cluster, archives[0])
    return cluster
