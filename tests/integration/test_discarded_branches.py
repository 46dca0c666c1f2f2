"""Snapshots and disks that are on another branch than the ledger that a disaster recovery keeps."""

import re

from support.audit import copy_directory, run_audit
from support.deposed_leader import SLOW_ELECTIONS, depose_leader_with_tail
from support.history import submit_history
from support.programs import wait_until
from support.recovery import back_up_replica, prepare_recovery, recover_ledger

NEW_NAMES = ["r3", "r4", "r5"]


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
