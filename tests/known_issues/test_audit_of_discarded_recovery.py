"""The audit fails intact files of a recovery that a later one has discarded."""

import pytest

from support.audit import copy_directory, run_audit, submit_archived_history, submit_until_archived
from support.history import SMALL_HISTORY, format_directories_option, submit_history
from support.programs import wait_until
from support.recovery import recover_ledger
from support.recovery_terms import prepare_until, recover_with_low_term

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the history lacks the disk's recovery")
def test_audit_lists_the_transfers_of_a_discarded_recovery(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    submit_archived_history(cluster, "kept")
    cluster.stop_all()
    backup = copy_directory(cluster.directory / "data/r0", tmp_path / "backup")
    archive = copy_directory(archives[0], tmp_path / "archive")
    cluster.start_all()
    # The second recovery resumes after the end of the disk, so the order of the segments has no effect.
    submit_history(cluster.connect_client("bank01"), "longer", batch_count=30)
    submit_archived_history(cluster, "original")
    cluster.stop_all()
    original_archive = copy_directory(archives[0], tmp_path / "original-archive")
    names = ["r3", "r4", "r5"]
    recover_with_low_term(cluster, [backup, archive], names)
    discarded = submit_archived_history(cluster, "discarded", *names)
    submit_archived_history(cluster, "later", *names)
    disk = cluster.directory / "data/r3"
    last_index = discarded[-1][1].index
    wait_until(lambda: min(int(path.stem) for path in disk.glob("log/*.log")) > last_index, "r3 has trimmed")
    cluster.stop_all()
    recover_ledger(cluster, [original_archive], ["r6", "r7", "r8"])
    cluster.stop_all()

    report = run_audit(cluster, disk, "--archive", archives[0])
    lost_references = {transfer["reference"] for transfer in report["lost_transfers"]}
    assert report["valid"] and lost_references >= {transfer.reference for transfer, _ in discarded}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the discarded recovery has the higher terms")
def test_archive_passes_the_audit_after_a_recovery_below_the_discarded_one(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    submit_archived_history(cluster, "kept")
    cluster.stop_all()
    disk = copy_directory(cluster.directory / "data/r0", tmp_path / "backup")
    archive = copy_directory(archives[0], tmp_path / "archive")
    for names, is_last_offset in (
        (["r3", "r4", "r5"], lambda offset: offset > 0.6),
        (["r6", "r7", "r8"], lambda offset: offset < 0.5),
    ):
        # Without the history, the second recovery does not raise its term.
        (cluster.directory / "history.txt").unlink(missing_ok=True)
        prepare_until(cluster, disk, names, is_last_offset, [archive])
        submit_until_archived(cluster, archives, *names)
        cluster.stop_all()
    assert run_audit(cluster, archives[0])["problems"] == []
