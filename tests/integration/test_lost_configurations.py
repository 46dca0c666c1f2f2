"""A recovery proposal revives no key that either its sources or its history file have revoked."""

import os
import shutil
import uuid

import pytest

from lemark import Transfer
from support.audit import copy_directory
from support.governance import (
    apply_change,
    generate_party_key,
    interrupt_change,
    reset_ledger_time,
    run_transfer,
)
from support.limited_link import LimitedLink
from support.programs import wait_until
from support.recovery import back_up_replica, prepare_recovery, recover_ledger
from support.repeated_changes import recover_between_repeated_changes
from support.stored_frames import list_log_frames


def back_up_ledger(cluster, directory):
    transfer = Transfer(directory.name, "bank03", "bank04", 1, "EUR")
    index = cluster.connect_client("bank03").submit_transfer(transfer).receipt.index
    return back_up_replica(cluster, "r0", directory, index)


def test_key_of_a_lost_freeze_does_not_pay_after_a_resumption(cluster, tmp_path):
    backup = back_up_ledger(cluster, tmp_path / "backup")
    cluster.run_command("governance", "freeze", "--as", "bank01")
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    apply_change(cluster, "--resume-member", "bank01")
    run_transfer(cluster, "bank03", "bank04", check=True)
    assert run_transfer(cluster, "bank01", "bank02").returncode != 0


@pytest.mark.parametrize("change", ["rotation", "freeze"])
def test_recovery_from_a_disk_that_is_found_later_keeps_the_changes_of_both(cluster, tmp_path, change):
    old_backup = back_up_ledger(cluster, tmp_path / "old")
    if change == "rotation":
        apply_change(cluster, "--rotate-key", generate_party_key(tmp_path, "member", "bank01")[1])
    else:
        cluster.run_command("governance", "freeze", "--as", "bank01")
    found_disk = back_up_ledger(cluster, tmp_path / "found")
    cluster.stop_all()
    (cluster.directory / "history.txt").write_text("lemark/history/v1\n")
    recover_ledger(cluster, [old_backup], ["r3", "r4", "r5"])
    apply_change(cluster, "--suspend-member", "bank02")
    cluster.stop_all()
    recover_ledger(cluster, [found_disk], ["r6", "r7", "r8"])
    members = ("bank01", "bank02", "bank03")
    assert [run_transfer(cluster, name, "bank04").returncode == 0 for name in members] == [False, False, True]


def recover_without_change(cluster, tmp_path, *change):
    """Returns the only disk that has `change`, which the recovery has repeated from the history file."""
    old_backup = back_up_ledger(cluster, tmp_path / "old")
    apply_change(cluster, *change)
    found_disk = back_up_ledger(cluster, tmp_path / "found")
    cluster.stop_all()
    recover_ledger(cluster, [old_backup], ["r3", "r4", "r5"])
    return found_disk


@pytest.mark.parametrize("revocation", ["freeze", "rotation", "suspension"])
def test_second_recovery_revives_no_key_that_the_first_has_repeated(cluster, tmp_path, revocation):
    key_path, public_path = generate_party_key(tmp_path, "member", "bank01", "second")
    found_disk = recover_without_change(cluster, tmp_path, "--rotate-key", public_path)
    shutil.copy(key_path, cluster.directory / "keys/bank01.pem")
    run_transfer(cluster, "bank01", "bank04", check=True)
    if revocation == "freeze":
        cluster.run_command("governance", "freeze", "--as", "bank01")
    elif revocation == "rotation":
        apply_change(cluster, "--rotate-key", generate_party_key(tmp_path, "member", "bank01", "third")[1])
    else:
        apply_change(cluster, "--suspend-member", "bank01")
    cluster.stop_all()
    recover_ledger(cluster, [found_disk], ["r6", "r7", "r8"])
    run_transfer(cluster, "bank03", "bank04", check=True)
    assert run_transfer(cluster, "bank01", "bank04").returncode != 0


def test_second_recovery_merges_the_parties_of_both_histories(cluster, tmp_path):
    key_path, public_path = generate_party_key(tmp_path, "auditor", "auditor2")
    shutil.copy(key_path, cluster.directory / "keys/auditor2.pem")
    found_disk = recover_without_change(cluster, tmp_path, "--add", public_path)
    apply_change(cluster, "--remove-party", "auditor")
    cluster.stop_all()
    recover_ledger(cluster, [found_disk], ["r6", "r7", "r8"])
    arguments = ("balance", "--account", "bank04", "--currency", "EUR", "--as")
    cluster.run_command(*arguments, "auditor2")
    assert cluster.run_command(*arguments, "auditor", check=False).returncode != 0


def test_proposal_lists_a_lost_reset_of_ledger_time(cluster, tmp_path):
    backup = back_up_ledger(cluster, tmp_path / "backup")
    reset_ledger_time(cluster)
    cluster.stop_all()
    prepare_recovery(cluster, [backup], ["r3", "r4", "r5"]).check_returncode()
    proposal_text = (cluster.directory / "recovery-r3.toml").read_text()
    assert "the reset of ledger time in configuration 1" in proposal_text


@pytest.mark.parametrize("has_link", [False, True])
@pytest.mark.parametrize("change", ["freeze", "rotation"])
def test_recovery_repeats_a_change_without_its_configuration_entry(cluster, tmp_path, change, has_link):
    key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
    if change == "freeze":
        cluster.run_command("governance", "freeze", "--as", "bank01")
    else:
        apply_change(cluster, "--rotate-key", public_path)
    backup = back_up_ledger(cluster, tmp_path / "backup")
    cluster.stop_all()
    # The body of a configuration entry is a receipt, which has this line.
    path, frame = next(entry for entry in list_log_frames(backup) if b"\nextra " in entry[1].content)
    os.truncate(path, frame.offset)
    if not has_link:
        (cluster.directory / "history.txt").write_text("lemark/history/v1\n")

    result = recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    run_transfer(cluster, "bank03", "bank04", check=True)
    assert run_transfer(cluster, "bank01", "bank02").returncode != 0
    assert "ends during the change to configuration 1" in result.stdout
    if change == "freeze":
        apply_change(cluster, "--resume-member", "bank01")
        assert run_transfer(cluster, "bank01", "bank02").returncode != 0
        apply_change(cluster, "--rotate-key", public_path)
    shutil.copy(key_path, cluster.directory / "keys/bank01.pem")
    run_transfer(cluster, "bank01", "bank02", check=True)


def test_recovery_drops_a_pending_change_that_a_committed_one_superseded(cluster, tmp_path):
    keys = {name: generate_party_key(tmp_path, "member", "bank01", name) for name in ("pending", "committed")}
    config_text = cluster.get_config_path("r0").read_text()
    with LimitedLink() as link:
        interrupt_change(cluster, link, "--rotate-key", keys["pending"][1])
    # The new replicas copy this file, so it must not have the addresses of `link`.
    cluster.get_config_path("r0").write_text(config_text)
    for name in ("r1", "r2"):
        cluster.start_replica(name)
    cluster.wait_for_leader()
    assert apply_change(cluster, "--rotate-key", keys["committed"][1]) == 1
    cluster.stop_all()

    options = ("--history", cluster.directory / "history.txt")
    result = recover_ledger(cluster, [cluster.directory / "data/r0"], ["r3", "r4", "r5"], *options)
    shutil.copy(keys["committed"][0], cluster.directory / "keys/bank01.pem")
    run_transfer(cluster, "bank01", "bank02", check=True)
    shutil.copy(keys["pending"][0], cluster.directory / "keys/bank01.pem")
    assert run_transfer(cluster, "bank01", "bank02").returncode != 0
    assert "ends during the change" not in result.stdout


def stop_after_new_snapshot(cluster, name):
    """Returns the data directory of replica `name`, whose snapshot follows every earlier request."""
    client = cluster.connect_client("bank03")

    def count_snapshots():
        return cluster.get_metric(name, "lemark_events_total", event="snapshot_certified")

    def submit_and_check():
        client.submit_transfers(Transfer(uuid.uuid4().hex, "bank03", "bank04", 1, "EUR") for _ in range(100))
        return count_snapshots() >= expected_count

    # The read makes the replica catch up. The next snapshot that is certified may have begun earlier.
    cluster.run_command("balance", "--account", "bank03", "--currency", "EUR", "--replica", name)
    expected_count = count_snapshots() + 3
    wait_until(submit_and_check, f"{name} has certified three snapshots")
    cluster.stop_all()
    return cluster.directory / "data" / name


@pytest.mark.parametrize("change", ["freeze", "rotation", "suspended_freeze", "freeze_from_genesis"])
def test_recovery_repeats_a_change_that_only_an_unreached_snapshot_shows(start_cluster, tmp_path, change):
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 100})
    key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
    if change == "suspended_freeze":
        apply_change(cluster, "--suspend-member", "bank01")
    backup = back_up_ledger(cluster, tmp_path / "backup")
    if change == "rotation":
        apply_change(cluster, "--rotate-key", public_path)
    else:
        cluster.run_command("governance", "freeze", "--as", "bank01")
    snapshots = stop_after_new_snapshot(cluster, "r0") / "snapshots"
    (cluster.directory / "history.txt").write_text("lemark/history/v1\n")
    options = ("--snapshot", snapshots)
    if change == "freeze_from_genesis":
        copy_directory(snapshots, backup / "snapshots")
        options = ("--from-genesis",)

    result = recover_ledger(cluster, [backup], ["r3", "r4", "r5"], "--allow-damage", *options)
    run_transfer(cluster, "bank03", "bank04", check=True)
    assert run_transfer(cluster, "bank01", "bank02").returncode != 0
    if change != "rotation":
        apply_change(cluster, "--resume-member", "bank01")
        assert run_transfer(cluster, "bank01", "bank02").returncode != 0
        apply_change(cluster, "--rotate-key", public_path)
    shutil.copy(key_path, cluster.directory / "keys/bank01.pem")
    run_transfer(cluster, "bank01", "bank02", check=True)
    loss = "a freeze by bank01" if change == "suspended_freeze" else "configuration 1; the proposal repeats"
    assert loss in result.stdout


def test_proposal_repeats_the_changes_of_a_snapshot_and_of_another_branch(start_cluster, tmp_path):
    cluster = start_cluster(settings={"snapshot_interval_entry_count": 100})
    history_path = cluster.directory / "history.txt"
    backup = back_up_ledger(cluster, tmp_path / "backup")
    apply_change(cluster, "--suspend-member", "bank02")
    cluster.stop_all()
    old_history_path = shutil.copy(history_path, tmp_path / "old-history.txt")
    history_path.write_text("lemark/history/v1\n")
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    cluster.run_command("governance", "freeze", "--as", "bank01")
    snapshots = stop_after_new_snapshot(cluster, "r3") / "snapshots"
    options = ("--allow-damage", "--snapshot", snapshots, "--history", old_history_path)

    result = recover_ledger(cluster, [backup], ["r6", "r7", "r8"], *options)
    assert "configuration 2; the proposal repeats" in result.stdout
    members = ("bank01", "bank02", "bank03")
    assert [run_transfer(cluster, name, "bank04").returncode == 0 for name in members] == [False, False, True]


def test_second_recovery_from_between_two_repeated_changes_keeps_the_last_key(cluster, tmp_path):
    result, revoked_key_path, current_key_path = recover_between_repeated_changes(cluster, tmp_path)
    shutil.copy(revoked_key_path, cluster.directory / "keys/bank01.pem")
    assert run_transfer(cluster, "bank01", "bank02").returncode != 0
    shutil.copy(current_key_path, cluster.directory / "keys/bank01.pem")
    run_transfer(cluster, "bank01", "bank02", check=True)
    arguments = ("balance", "--account", "bank04", "--currency", "EUR", "--as", "auditor2")
    assert cluster.run_command(*arguments, check=False).returncode != 0
    assert "omits the keys of auditor2, bank01" in result.stdout


def test_the_history_of_a_discarded_recovery_revives_no_rotated_key(cluster, tmp_path):
    revoked, current = (generate_party_key(tmp_path, "member", "bank01", name) for name in ("old", "new"))
    backup = back_up_ledger(cluster, tmp_path / "backup")
    found_disk = back_up_ledger(cluster, tmp_path / "found")
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    apply_change(cluster, "--rotate-key", revoked[1])
    old_history_path = shutil.copy(cluster.directory / "history.txt", tmp_path / "old-history.txt")
    apply_change(cluster, "--rotate-key", current[1])
    cluster.stop_all()
    recover_ledger(cluster, [found_disk], ["r6", "r7", "r8"])
    run_transfer(cluster, "bank03", "bank02", check=True)
    cluster.stop_all()
    sources = [cluster.directory / "data" / name for name in ("r6", "r7", "r8")]
    result = recover_ledger(cluster, sources, ["r9", "r10", "r11"], "--history", old_history_path)

    shutil.copy(revoked[0], cluster.directory / "keys/bank01.pem")
    assert run_transfer(cluster, "bank01", "bank02").returncode != 0
    shutil.copy(current[0], cluster.directory / "keys/bank01.pem")
    run_transfer(cluster, "bank01", "bank02", check=True)
    assert "omits the keys of bank01" in result.stdout


def test_actions_of_prepare_restore_an_omitted_grant(cluster, tmp_path):
    key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
    old_backup = back_up_ledger(cluster, tmp_path / "old")
    apply_change(cluster, "--rotate-key", public_path)
    found_disk = back_up_ledger(cluster, tmp_path / "found")
    cluster.stop_all()
    (cluster.directory / "history.txt").unlink()
    recover_ledger(cluster, [old_backup], ["r3", "r4", "r5"])
    cluster.stop_all()
    actions = ("--rotate-key", public_path, "--resume-member", "bank01")
    recover_ledger(cluster, [found_disk], ["r6", "r7", "r8"], *actions)
    assert run_transfer(cluster, "bank01", "bank02").returncode != 0
    shutil.copy(key_path, cluster.directory / "keys/bank01.pem")
    run_transfer(cluster, "bank01", "bank02", check=True)
