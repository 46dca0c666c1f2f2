"""A disaster recovery starts from a certified snapshot, and leaves archived entries in the archives."""

import shutil
from datetime import datetime, timezone

import pytest

from support.audit import copy_directory, flip_byte, run_audit, submit_archived_history
from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_directories_option,
    get_history_metric,
    submit_history,
)
from support.programs import run_lemark, wait_until
from support.recovery import prepare_recovery, recover_ledger

NEW_NAMES = ["r3", "r4", "r5"]


@pytest.fixture
def archived_cluster(start_cluster, archives):
    return start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)


def stop_after_replication(cluster):
    """Returns the data directories."""
    for name in cluster.get_replica_names():
        cluster.run_command("balance", "--account", "bank02", "--currency", "EUR", "--replica", name)
    cluster.stop_all()
    return [cluster.directory / "data" / name for name in cluster.get_replica_names()]


def check_recovered_ledger(cluster, archive, history):
    client = cluster.connect_client("bank01")
    answers = client.submit_transfers([transfer for transfer, _ in history[::50]])
    assert [answer.receipt.index for answer in answers] == [receipt.index for _, receipt in history[::50]]
    history = history + submit_history(client, "recovered", batch_count=1)
    assert client.get_balance("bank01", "EUR").balance_minor == -len(history)
    for name in ("r3", "r5"):
        check_receipts(cluster, name, history)
    cluster.stop_all()
    report = run_audit(cluster, cluster.directory / "data", "--archive", archive)
    assert report["problems"] == []
    assert max(entry["transfer_count"] for entry in report["directories"]) == len(history)


def test_recovery_copies_the_snapshot_and_what_no_archive_has(archived_cluster, archives):
    cluster = archived_cluster
    history = submit_archived_history(cluster, "archived")
    wait_until((cluster.directory / "data/r2/history/certified-catalog").exists, "r2 has a certified catalog")
    for archive in archives:
        archive.rename(archive.with_suffix(".offline"))
    history += submit_history(cluster.connect_client("bank01"), "unarchived", batch_count=24)
    disks = stop_after_replication(cluster)
    for archive in archives:
        archive.with_suffix(".offline").rename(archive)

    output = recover_ledger(cluster, [disks[2], archives[0]], NEW_NAMES).stdout
    assert "Copied the snapshot" in output and "stay in the archives" in output
    assert "archived segments from the certified catalog" in cluster.read_log("r3")
    check_recovered_ledger(cluster, archives[0], history)


def test_recovery_without_a_disk_starts_from_a_backup_of_a_snapshot(archived_cluster, archives, tmp_path):
    cluster = archived_cluster
    history = submit_archived_history(cluster, "before")
    backup = copy_directory(stop_after_replication(cluster)[0] / "snapshots", tmp_path / "backup")
    cluster.start_all()
    history += submit_archived_history(cluster, "after")
    for disk in stop_after_replication(cluster):
        shutil.rmtree(disk)
    last_index = run_audit(cluster, archives[0])["directories"][0]["last_index"]

    output = recover_ledger(cluster, archives, NEW_NAMES, "--snapshot", backup).stdout
    assert f"from {backup}" in output and "stay in the archives" in output
    archived_history = [entry for entry in history if entry[1].index <= last_index]
    assert len(archived_history) > len(history) // 2
    check_recovered_ledger(cluster, archives[0], archived_history)


def test_recovery_from_sources_that_end_before_a_snapshot_needs_consent(archived_cluster, archives, tmp_path):
    cluster = archived_cluster
    submit_archived_history(cluster, "before")
    cluster.stop_all()
    old_archive = copy_directory(archives[0], tmp_path / "archive")
    cluster.start_all()
    submit_archived_history(cluster, "after")
    options = ("--snapshot", stop_after_replication(cluster)[0] / "snapshots")

    result = prepare_recovery(cluster, [old_archive], NEW_NAMES, *options)
    assert result.returncode != 0 and "but no source holds them" in result.stderr
    result = prepare_recovery(cluster, [old_archive], ["r6", "r7", "r8"], *options, "--allow-damage")
    assert result.returncode == 0 and "but no source holds them" in result.stderr


@pytest.mark.parametrize("has_old_archive", [True, False])
def test_recovery_keeps_a_snapshot_that_the_archives_do_not_reach(
    archived_cluster, archives, tmp_path, has_old_archive
):
    cluster = archived_cluster
    history = submit_archived_history(cluster, "early")
    cluster.stop_all()
    old_archives = [copy_directory(archives[0], tmp_path / "archive")] if has_old_archive else []
    cluster.start_all()
    history += submit_archived_history(cluster, "evicted")
    log_directory = cluster.directory / "data/r0/log"
    trimmed_index = history[len(history) // 2 + 100][1].index
    wait_until(lambda: min(int(path.stem) for path in log_directory.glob("*.log")) > trimmed_index, "a trim")
    for archive in archives:
        archive.rename(archive.with_suffix(".offline"))
    # Only the disk has these entries, and the snapshot follows some of them.
    history += submit_history(cluster.connect_client("bank01"), "unarchived", batch_count=24)
    sources = [stop_after_replication(cluster)[0], *old_archives]
    for archive in archives:
        archive.with_suffix(".offline").rename(archive)

    result = prepare_recovery(cluster, sources, ["r6", "r7", "r8"])
    assert result.returncode != 0 and "the sources lack entries before it" in result.stderr
    result = recover_ledger(cluster, sources, NEW_NAMES, "--allow-damage")
    assert "Copied the snapshot" in result.stdout and "LOSS" in result.stdout
    check_recovered_ledger(cluster, archives[0], history)


def test_recovery_uses_no_tampered_snapshot_or_archive(archived_cluster, archives, tmp_path):
    cluster = archived_cluster
    for prefix in ("first", "second"):
        submit_archived_history(cluster, prefix)
    intact_disk = stop_after_replication(cluster)[0]
    names = (f"r{number}" for number in range(10, 64))
    time_option = ("--ledger-time", datetime.now(timezone.utc).isoformat())

    def prepare(*sources, options=()):
        """Returns the result, and the line that names the resume checkpoint and its root."""
        result = prepare_recovery(cluster, sources, [next(names) for _ in range(3)], *time_option, *options)
        return result, [line for line in result.stdout.splitlines() if "DISASTER RECOVERY" in line]

    result, expected = prepare(intact_disk, archives[0], options=["--from-genesis"])
    assert "Copied entries 1 to" in result.stdout and "the snapshot" not in result.stdout and expected

    archive = copy_directory(archives[0], tmp_path / "archive")
    flip_byte(min(archive.glob("0*/*.frames")), 0)
    assert prepare(intact_disk, archive, options=["--from-genesis"])[0].returncode != 0
    assert prepare(intact_disk, archive)[0].returncode != 0
    assert prepare(intact_disk, archive, options=["--allow-damage"])[1] == expected
    assert prepare(intact_disk, archive, archives[1])[1] == expected

    disk = copy_directory(intact_disk, tmp_path / "disk")
    flip_byte(disk / "snapshots/certified")
    result, resume_line = prepare(disk, archives[0])
    assert "is unusable" in result.stderr and "the snapshot" not in result.stdout and resume_line == expected

    flip_byte(disk / "snapshots/certified")
    proof = (disk / "snapshots/certified").read_bytes()
    for path in (disk / "snapshots/pieces").glob("?" * 64):
        if bytes.fromhex(path.name) not in proof:
            flip_byte(path)
    assert "does not match its digest" in prepare(disk, archives[0])[0].stderr
    result, resume_line = prepare(disk, intact_disk, archives[0])
    assert result.stdout.splitlines()[0].endswith(f"from {disk}") and resume_line == expected
    assert "is unusable" not in result.stderr

    archive = copy_directory(archives[0], tmp_path / "archive")
    for path in archive.glob("0*/*.manifest"):
        flip_byte(path, 0.08)
    result, resume_line = prepare(intact_disk, archive)
    assert "Copied entries 1 to" in result.stdout and resume_line == expected

    archive = copy_directory(archives[0], tmp_path / "archive")
    sorted(archive.glob("0*/*.frames"))[1].unlink()
    result, _ = prepare(intact_disk, archive)
    assert result.returncode != 0 and "the sources lack entries before it" in result.stderr


def test_audit_resumes_across_a_recovery_unless_it_discarded_the_result(archived_cluster, archives, tmp_path):
    cluster = archived_cluster
    options = ("--archive", archives[0], "--key", cluster.directory / "keys/auditor.pem")
    for name in ("kept", "discarded"):
        cluster.start_all()
        submit_archived_history(cluster, name)
        disk = copy_directory(stop_after_replication(cluster)[0], tmp_path / f"{name}-disk")
        copy_directory(archives[0], tmp_path / f"{name}-archive")
        assert run_audit(cluster, disk, *options, "--save-result", tmp_path / name)["valid"]
    for name in ("r0", "r1", "r2"):
        shutil.rmtree(cluster.directory / "data" / name)
    result = recover_ledger(cluster, [tmp_path / "kept-disk", tmp_path / "kept-archive"], NEW_NAMES)
    assert "stay in the archives" in result.stdout
    check_receipts(cluster, "r4", submit_archived_history(cluster, "new", *NEW_NAMES))
    cluster.stop_all()

    report = run_audit(cluster, cluster.directory / "data", *options, "--resume", tmp_path / "kept")
    assert report["problems"] == [] and report["first_index"] > 1
    arguments = ("--genesis", cluster.genesis_path, cluster.directory / "data", *options)
    result = run_lemark("audit", *arguments, "--resume", tmp_path / "discarded", check=False)
    assert result.returncode != 0 and "a disaster recovery has discarded its snapshot" in result.stderr


@pytest.mark.parametrize("is_configuration_known", [True, False])
def test_recovery_from_sources_that_end_before_a_certified_catalog_needs_consent(
    archived_cluster, archives, tmp_path, is_configuration_known
):
    cluster, backup = archived_cluster, tmp_path / "backup"
    submit_archived_history(cluster, "first")
    (backup / "history").mkdir(parents=True)
    disk = stop_after_replication(cluster)[0]
    copy_directory(disk / "snapshots", backup / "snapshots")
    cluster.start_all()
    submit_archived_history(cluster, "second")
    cluster.stop_all()
    old_archive = copy_directory(archives[0], tmp_path / "archive")
    cluster.start_all()
    if not is_configuration_known:
        cluster.run_command("governance", "freeze", "--as", "bank03")
    index = submit_archived_history(cluster, "third")[0][1].index
    wait_until(lambda: get_history_metric(cluster, "r0", "certified_index") > index, "r0 has a new catalog")
    cluster.stop_all()
    (cluster.directory / "history.txt").write_text("lemark/history/v1\n")
    shutil.copy(disk / "history/certified-catalog", backup / "history")
    options, loss = ("--snapshot", backup), f"the certified catalog of {backup}"

    result = prepare_recovery(cluster, [old_archive], NEW_NAMES, *options)
    assert result.returncode != 0 and loss in result.stderr
    snapshots = backup / "snapshots"
    result = prepare_recovery(cluster, [old_archive], ["r12", "r13", "r14"], "--snapshot", snapshots)
    assert result.returncode != 0 and f"the certified catalog of {snapshots}" in result.stderr
    result = prepare_recovery(cluster, archives, ["r6", "r7", "r8"], *options)
    assert result.returncode == 0 and loss not in result.stderr
    result = prepare_recovery(cluster, [old_archive], ["r9", "r10", "r11"], *options, "--allow-damage")
    assert result.returncode == 0 and loss in (cluster.directory / "recovery-r9.toml").read_text()
