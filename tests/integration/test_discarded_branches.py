"""Snapshots and disks that are on another branch than the ledger that a disaster recovery keeps."""

import json
import os
import re
import shutil

from lemark import Status, Transfer, Verifier
from support.audit import (
    copy_directory,
    run_audit,
    submit_archived_history,
    submit_until_archived,
    wait_until_archives_have_no_gap,
)
from support.deposed_leader import SLOW_ELECTIONS, depose_leader_with_tail
from support.governance import apply_change, run_transfer
from support.history import SMALL_HISTORY, format_directories_option, submit_history
from support.programs import wait_until
from support.recovery import back_up_replica, prepare_recovery, recover_ledger
from support.stored_frames import corrupt_frame, list_log_frames

NEW_NAMES = ["r3", "r4", "r5"]
MIN_TERM_GAP = 1 << 16  # Between the terms of a recovery and of the one that it discards.


def parse_resume_id(result):
    """Returns the term and the index at which a successful `recovery prepare` resumes."""
    assert result.returncode == 0, result.stderr
    return tuple(map(int, re.search(r"after checkpoint (\d+)\.(\d+)", result.stdout).groups()))


def test_recovery_keeps_no_tail_that_a_snapshot_contradicts(start_cluster, tmp_path):
    cluster = start_cluster(settings={**SLOW_ELECTIONS, "snapshot_interval_entry_count": 60})
    disk, first_lost_id = depose_leader_with_tail(cluster, 300)
    submit_history(cluster.connect_client("bank01"), "later", batch_count=2)
    snapshots = next(path for path in disk.parent.glob("r*/snapshots") if path.parent != disk)
    wait_until((snapshots / "certified").exists, "the later term has a snapshot")
    cluster.stop_all()

    result = prepare_recovery(cluster, [disk], NEW_NAMES, "--snapshot", snapshots)
    assert result.returncode != 0 and "committed, but no source holds them" in result.stderr
    result = prepare_recovery(cluster, [disk], ["r6", "r7", "r8"], "--snapshot", snapshots, "--allow-damage")
    resume_index = int(re.search(r"after checkpoint \d+\.(\d+)", result.stdout)[1])
    assert resume_index <= int(first_lost_id.split(".")[1])


def test_an_uncommitted_tail_does_not_stand_in_for_committed_transfers(start_cluster, tmp_path):
    cluster = start_cluster(settings=SLOW_ELECTIONS)
    disk, _ = depose_leader_with_tail(cluster, 100)
    submit_history(cluster.connect_client("bank01"), "later", batch_count=1)
    cluster.stop_all()
    backup = copy_directory(disk, tmp_path / "backup")
    [problem] = run_audit(cluster, backup, disk.parent)["problems"]
    assert problem["message"].startswith(f"{backup} has lost the committed entries")


def test_transfer_whose_invalid_id_commits_in_a_recovery_is_paid_once(start_cluster):
    """The lost replicas have answered `invalid` and settled the retry. Only the deposed leader survives."""
    cluster = start_cluster(settings=SLOW_ELECTIONS)
    disk, transaction_id = depose_leader_with_tail(cluster, 1)
    client = cluster.connect_client("bank01")
    retry = Transfer("tail0", "bank01", "bank02", 1, "EUR")
    assert not client.submit_transfer(retry).is_replay
    assert client.get_transaction_status(transaction_id).status == Status.INVALID
    balance_arguments = ("balance", "--account", "bank02", "--currency", "EUR")
    expected_balance = cluster.run_json(*balance_arguments)["balance_minor"]
    cluster.stop_all()

    recover_ledger(cluster, [disk], NEW_NAMES)
    client = cluster.connect_client("bank01")
    result = client.submit_transfer(retry)
    assert result.is_replay and result.receipt.index == int(transaction_id.split(".")[1])
    assert cluster.run_json(*balance_arguments)["balance_minor"] == expected_balance


def test_a_new_replica_starts_on_an_old_disk_with_a_discarded_snapshot(start_cluster, tmp_path):
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 400})
    data = cluster.directory / "data"
    client = cluster.connect_client("bank01")
    kept = submit_history(client, "kept", batch_count=1)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept[-1][1].index)
    submit_history(client, "discarded")
    wait_until((data / "r1/snapshots/certified").exists, "r1 has a snapshot")
    cluster.stop_all()
    recover_ledger(cluster, [backup], NEW_NAMES)

    cluster.stop_replica("r5")
    copy_directory(data / "r1", data / "r5")
    cluster.start_replica("r5")
    cluster.wait_until_healthy("r5")
    arguments = ("balance", "--account", "bank02", "--currency", "EUR", "--replica", "r5")
    assert cluster.run_json(*arguments)["balance_minor"] == len(kept)


def test_archive_with_the_segments_of_a_discarded_recovery_serves_audit_and_recovery(
    start_cluster, archives, tmp_path
):
    settings = {**SMALL_HISTORY, "history.segment_entry_count": 256, "segment_bytes": 1 << 20}
    cluster = start_cluster(format_directories_option(archives), settings=settings)
    client = cluster.connect_client("bank01")
    submit_history(client, "first", batch_count=32)
    wait_until_archives_have_no_gap(cluster)
    disks = []
    # The segment of the first recovery is the shortest one with its resume index, so it is read first.
    for name, count in (("lagging", 1), ("found", 400)):
        transfers = [Transfer(f"{name}-{number}", "bank01", "bank02", 1, "EUR") for number in range(count)]
        client.submit_transfers(transfers)
        cluster.run_command("balance", "--account", "bank02", "--currency", "EUR", "--replica", "r0")
        cluster.stop_all()
        disks.append(copy_directory(cluster.directory / "data/r0", tmp_path / name))
        copy_directory(archives[0], tmp_path / f"{name}-archive")
        if name == "lagging":
            cluster.start_all()

    for disk, names in zip(disks, (NEW_NAMES, ["r6", "r7", "r8"])):
        recover_ledger(cluster, [disk, tmp_path / f"{disk.name}-archive"], names)
        history = submit_until_archived(cluster, archives, *names)
        cluster.stop_all()

    assert run_audit(cluster, archives[0])["problems"] == []
    result = prepare_recovery(cluster, archives, ["r9", "r10", "r11"])
    assert result.returncode == 0, result.stderr
    term, index = parse_resume_id(result)
    assert index > history[0][1].index
    first_term, last_term = (int(str(history[end][1].leaf.transaction_id).split(".")[0]) for end in (0, -1))
    assert first_term <= term < last_term + MIN_TERM_GAP // 2


def test_audit_of_a_found_disk_with_a_lost_change_lists_its_transfers(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    disk = cluster.directory / "data/r0"
    submit_archived_history(cluster, "kept")
    cluster.stop_all()
    sources = [copy_directory(disk, tmp_path / "backup"), copy_directory(archives[0], tmp_path / "archive")]
    cluster.start_all()
    apply_change(cluster, "--suspend-member", "bank03")
    discarded = submit_archived_history(cluster, "discarded")
    last_index = discarded[-1][1].index
    submit_archived_history(cluster, "later")
    wait_until(lambda: min(int(path.stem) for path in disk.glob("log/*.log")) > last_index, "r0 has trimmed")
    cluster.stop_all()
    recover_ledger(cluster, sources, NEW_NAMES)
    submit_archived_history(cluster, "new", *NEW_NAMES)
    cluster.stop_all()

    report = run_audit(cluster, cluster.directory / "data/r3", disk, "--archive", archives[0])
    assert report["problems"] == []
    lost_references = {transfer["reference"] for transfer in report["lost_transfers"]}
    assert lost_references >= {transfer.reference for transfer, _ in discarded}


def test_recovery_copies_no_snapshot_whose_certificate_an_earlier_one_revoked(start_cluster, tmp_path):
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 400})
    old_disk = cluster.directory / "data/r0"
    submit_history(cluster.connect_client("bank01"), "first")
    wait_until((old_disk / "snapshots/certified").exists, "r0 has a snapshot")
    cluster.stop_all()
    output = prepare_recovery(cluster, [old_disk], ["r9", "r10", "r11"]).stdout
    snapshot_index = int(re.search(r"Copied the snapshot at \d+\.(\d+)", output)[1])
    for name in ("r9", "r10", "r11"):
        cluster.get_config_path(name).unlink()
    backup = copy_directory(old_disk, tmp_path / "backup")
    shutil.rmtree(backup / "snapshots")
    path, frame = next(entry for entry in list_log_frames(backup) if entry[1].indexes.start > snapshot_index)
    os.truncate(path, frame.offset)
    recover_ledger(cluster, [backup], NEW_NAMES)
    cluster.stop_all()
    new_disk = copy_directory(cluster.directory / "data/r3", tmp_path / "new")
    shutil.rmtree(new_disk / "snapshots")

    result = prepare_recovery(cluster, [new_disk, old_disk], ["r6", "r7", "r8"])
    assert result.returncode == 0 and f"from {new_disk}" in result.stdout, result.stderr
    assert "Copied the snapshot" not in result.stdout

    # This recovery discards the earlier one, so its ledger has the certificate.
    snapshots = (old_disk / "snapshots").rename(tmp_path / "snapshots")
    result = prepare_recovery(cluster, [old_disk], ["r12", "r13", "r14"], "--snapshot", snapshots)
    assert result.returncode == 0 and "Copied the snapshot" in result.stdout, result.stderr


def test_an_archived_segment_repairs_a_found_disk_with_a_lost_change(start_cluster, archives, tmp_path):
    settings = {"history.segment_entry_count": 1024}
    cluster = start_cluster(format_directories_option(archives), settings=settings)
    client = cluster.connect_client("bank01")
    kept = submit_history(client, "kept", batch_count=1)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept[-1][1].index)
    submit_history(client, "before", batch_count=4)
    apply_change(cluster, "--suspend-member", "bank03")
    history = submit_history(client, "after", batch_count=40)
    disk = back_up_replica(cluster, "r0", tmp_path / "found", history[-1][1].index)
    wait_until(lambda: list(archives[0].glob(f"*/{1:020}-*.frames")), "the first segment is archived")
    cluster.stop_all()
    archive = copy_directory(archives[0], tmp_path / "archive")
    recover_ledger(cluster, [backup], NEW_NAMES)
    cluster.stop_all()
    damaged_index = history[200][1].index
    corrupt_frame(*next(entry for entry in list_log_frames(disk) if damaged_index in entry[1].indexes))

    result = prepare_recovery(cluster, [disk, archive], ["r6", "r7", "r8"])
    assert parse_resume_id(result)[1] > history[-1][1].index


def test_recovery_follows_the_segments_of_a_recovery_that_its_history_lacks(
    start_cluster, archives, tmp_path
):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    submit_archived_history(cluster, "first")
    cluster.stop_all()
    backup = copy_directory(cluster.directory / "data/r0", tmp_path / "backup")
    backup_archive = copy_directory(archives[0], tmp_path / "archive")
    cluster.start_all()
    submit_archived_history(cluster, "second")
    cluster.stop_all()
    recover_ledger(cluster, [cluster.directory / "data/r0", archives[0]], NEW_NAMES)
    submit_archived_history(cluster, "discarded", *NEW_NAMES)
    cluster.stop_all()
    old_history_path = shutil.copy(cluster.directory / "history.txt", tmp_path / "old-history.txt")
    names = ["r6", "r7", "r8"]
    recover_ledger(cluster, [backup, backup_archive], names)
    last_id = submit_until_archived(cluster, archives, *names)[399][1].leaf.transaction_id
    cluster.stop_all()

    result = prepare_recovery(cluster, archives, ["r9", "r10", "r11"], "--history", old_history_path)
    assert parse_resume_id(result) > (last_id.term, last_id.log_index)
    report = run_audit(cluster, archives[0], "--history", old_history_path)
    assert report["problems"] == [] and len(report["unknown_recoveries"]) == 1


def test_recovery_stops_at_the_segments_of_a_first_recovery_that_its_history_lacks(
    start_cluster, archives, tmp_path
):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    submit_archived_history(cluster, "first")
    cluster.stop_all()
    backup = copy_directory(cluster.directory / "data/r0", tmp_path / "backup")
    backup_archive = copy_directory(archives[0], tmp_path / "backup-archive")
    cluster.start_all()
    submit_history(cluster.connect_client("bank01"), "longer", batch_count=40)
    submit_archived_history(cluster, "discarded")
    cluster.stop_all()
    archive = copy_directory(archives[0], tmp_path / "archive")
    recover_ledger(cluster, [backup, backup_archive], NEW_NAMES)
    submit_archived_history(cluster, "current", *NEW_NAMES)
    cluster.stop_all()
    # Without the frames of the recovered ledger, the reader stays on the discarded branch.
    for path in archives[0].glob("*/*-*.manifest"):
        shutil.copy(path, archive / path.relative_to(archives[0]))
    old_history_path = tmp_path / "old-history.txt"
    old_history_path.write_text("lemark/history/v1\n")

    result = prepare_recovery(cluster, [archive], ["r6", "r7", "r8"], "--history", old_history_path)
    assert result.returncode != 0 and "of a recovery that --history lacks" in result.stderr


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
    recover_ledger(cluster, [backup, archive], names)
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


def test_epochs_whose_first_terms_are_out_of_order_lose_nothing(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    submit_archived_history(cluster, "kept")
    cluster.stop_all()
    disk = copy_directory(cluster.directory / "data/r0", tmp_path / "backup")
    archive = copy_directory(archives[0], tmp_path / "archive")
    empty_history_path = tmp_path / "empty-history.txt"
    empty_history_path.write_text("lemark/history/v1\n")
    first_terms = []
    for names in (NEW_NAMES, ["r6", "r7", "r8"], ["r9", "r10", "r11"]):
        # The second epoch begins 2^20 terms above the first, and so above the clock of the third.
        options = ("--history", empty_history_path) if "r9" in names else ()
        recover_ledger(cluster, [disk, archive], names, *options)
        first_terms.append(Verifier.load_files(cluster.genesis_path).list_recoveries()[-1].first_term)
        history = submit_until_archived(cluster, archives, *names)
        cluster.stop_all()
    assert first_terms[0] < first_terms[2] < first_terms[1]
    report = run_audit(cluster, archives[0])
    assert report["problems"] == [] and "unknown_recoveries" not in report

    result = prepare_recovery(cluster, archives, ["r12", "r13", "r14"])
    assert result.returncode != 0 and f"--epoch {first_terms[2]} selects it" in result.stderr
    result = prepare_recovery(cluster, archives, ["r15", "r16", "r17"], "--epoch", first_terms[2])
    term, index = parse_resume_id(result)
    assert first_terms[2] < term < first_terms[1] and index > history[399][1].index


def test_recovery_does_not_drop_the_disks_of_a_recovery_that_its_history_lacks(cluster, tmp_path):
    run_transfer(cluster, "bank01", "bank02", check=True)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", 1)
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.stop_all()
    old_history_path = shutil.copy(cluster.directory / "history.txt", tmp_path / "old-history.txt")
    recover_ledger(cluster, [cluster.directory / "data/r0"], ["r6", "r7", "r8"])
    output = run_transfer(cluster, "bank01", "bank02", "--json", check=True).stdout
    transaction_id = json.loads(output)["transaction_id"]
    cluster.stop_all()

    sources = [cluster.directory / "data" / name for name in ("r3", "r6", "r7", "r8")]
    result = prepare_recovery(cluster, sources, ["r9", "r10", "r11"], "--history", old_history_path)
    assert parse_resume_id(result) > tuple(map(int, transaction_id.split(".")))


def test_recovery_stops_if_the_replaced_replicas_have_committed_after_the_new_ones(cluster, tmp_path):
    """Governors have rehearsed a recovery without --drill, and production has continued."""
    first = submit_history(cluster.connect_client("bank01"), "first", batch_count=1)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", first[-1][1].index)
    cluster.stop_all()
    recover_ledger(cluster, [backup], NEW_NAMES)
    cluster.stop_all()
    (cluster.directory / "history.txt").unlink()
    shutil.rmtree(cluster.directory / "traces")
    (cluster.directory / "traces-before-r3").rename(cluster.directory / "traces")
    cluster.start_all()
    last_id = submit_history(cluster.connect_client("bank01"), "real", 1)[-1][1].leaf.transaction_id
    cluster.stop_all()

    sources = [cluster.directory / "data" / name for name in ("r0", "r1", "r2", "r3")]
    result = prepare_recovery(cluster, sources, ["r6", "r7", "r8"])
    assert result.returncode != 0 and "--epoch 0 selects it" in result.stderr
    term, index = parse_resume_id(prepare_recovery(cluster, sources, ["r9", "r10", "r11"], "--epoch", 0))
    assert last_id.term <= term < last_id.term + 100 and index > last_id.log_index
