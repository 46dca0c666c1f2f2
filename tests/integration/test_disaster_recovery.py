"""Governors resume the ledger on new replicas after a majority is gone for good."""

import re
import shutil
from datetime import datetime, timedelta, timezone

import pytest

from lemark import Status, Transfer
from support.fake_clock import FakeClock
from support.governance import (
    apply_change,
    generate_party_key,
    run_transfer,
    sign_proposal,
    verify_receipt_file,
)
from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_directories_option,
    submit_history,
    wait_until_evicted,
)
from support.programs import run_lemark, run_lemark_json, wait_until
from support.recovery import back_up_replica, finish_recovery, prepare_recovery, recover_ledger


def pay_once(cluster, reference, directory):
    run_transfer(
        cluster, "bank01", "bank02", "--reference", reference, "--receipt", directory / reference, check=True
    )


def get_balance(cluster):
    return cluster.run_json("balance", "--account", "bank02", "--currency", "EUR")["balance_minor"]


def wait_for_replication(cluster, name):
    """A linearizable read returns only once the replica has every receipted entry."""
    cluster.run_command("balance", "--account", "bank02", "--currency", "EUR", "--replica", name)


@pytest.mark.sanitizer
def test_recovery_keeps_what_any_surviving_disk_holds(start_cluster, tmp_path):
    cluster = start_cluster(replicas=5)
    data = cluster.directory / "data"
    pay_once(cluster, "first", tmp_path)
    apply_change(cluster, "--debit-cap", "bank03:EUR=1.00")
    wait_for_replication(cluster, "r3")
    cluster.stop_replica("r3")
    pay_once(cluster, "second", tmp_path)
    wait_for_replication(cluster, "r4")
    cluster.stop_replica("r4")
    pay_once(cluster, "lost", tmp_path)
    cluster.stop_all()
    for name in ("r0", "r1", "r2"):
        shutil.rmtree(data / name)

    recover_ledger(cluster, [data / "r3", data / "r4"], ["r5", "r6", "r7"])
    history_path = cluster.directory / "history.txt"
    assert get_balance(cluster) == 200
    for reference in ("first", "second"):
        assert "SETTLED" in verify_receipt_file(cluster, tmp_path / reference, history_path).stdout
    assert (
        "discarded by the disaster recovery"
        in verify_receipt_file(cluster, tmp_path / "lost", history_path).stderr
    )

    cluster.kill_replicas("r5")
    for reference in ("first", "second", "lost"):
        pay_once(cluster, reference, tmp_path)
        assert "SETTLED" in verify_receipt_file(cluster, tmp_path / reference, history_path).stdout
    assert get_balance(cluster) == 300
    cluster.stop_all()
    assert run_lemark_json("audit", "--genesis", cluster.genesis_path, data / "r6", data / "r7")["valid"]


def test_ledger_survives_a_second_recovery_and_restarts(cluster, tmp_path):
    data = cluster.directory / "data"
    for round_index, (survivor, names) in enumerate([("r1", ["r3", "r4", "r5"]), ("r4", ["r6", "r7", "r8"])]):
        pay_once(cluster, f"round{round_index}", tmp_path)
        wait_for_replication(cluster, survivor)
        cluster.stop_all()
        recover_ledger(cluster, [data / survivor], names)
    cluster.kill_replicas("r6", "r7", "r8")
    shutil.rmtree(data / "r6")
    for name in ("r6", "r7", "r8"):
        cluster.start_replica(name)
    cluster.wait_until_healthy()
    assert get_balance(cluster) == 200


def test_recovery_combines_an_archive_with_a_disk(start_cluster, archives):
    archives_option = format_directories_option(archives)
    cluster = start_cluster(archives_option, settings=SMALL_HISTORY)
    history = submit_history(cluster.connect_client("bank01"), "old")
    wait_until_evicted(cluster)
    history += submit_history(cluster.connect_client("bank01"), "new", batch_count=1)
    wait_for_replication(cluster, "r2")
    cluster.stop_all()

    disk = cluster.directory / "data/r2"
    assert "add the missing sources" in prepare_recovery(cluster, [disk], ["r10", "r11", "r12"]).stderr
    recover_ledger(cluster, [disk, archives[0]], ["r3", "r4", "r5"])
    assert get_balance(cluster) == len(history)
    check_receipts(cluster, "r5", history)


def test_audit_lists_what_a_recovery_discarded_and_names_no_replica(cluster, tmp_path):
    data = cluster.directory / "data"
    pay_once(cluster, "kept", tmp_path)
    kept = cluster.connect_client("bank01").get_status("kept").receipt
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept.index)
    for reference in ("lost", "resent"):
        pay_once(cluster, reference, tmp_path)
    wait_for_replication(cluster, "r1")
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    pay_once(cluster, "resent", tmp_path)
    resent = cluster.connect_client("bank01").get_status("resent").receipt
    recovered = back_up_replica(cluster, "r3", tmp_path / "recovered", resent.index)
    cluster.stop_all()

    # The copy of genesis has no history.txt beside it.
    for genesis_path in (cluster.genesis_path, shutil.copy(cluster.genesis_path, tmp_path)):
        report = run_lemark_json("audit", "--genesis", genesis_path, data, backup, recovered)
        assert report["valid"] and report["culprits"] == []
        assert any(
            f"{data / 'r1'} were discarded by the recovery" in warning["message"]
            for warning in report["warnings"]
        )
        assert [(entry["reference"], entry["resubmitted_as"]) for entry in report["lost_transfers"]] == [
            ("lost", None),
            ("resent", str(resent.leaf.transaction_id)),
        ]
    arguments = ["audit", "--genesis", cluster.genesis_path, data, "--receipts", tmp_path / "lost"]
    output = run_lemark(*arguments, check=False).stdout
    assert 'reference "lost" of bank01, was discarded by the recovery' in output
    assert 'reference "lost" of bank01  no resubmission found' in output and "suspects" not in output

    recover_ledger(cluster, [data / "r1", recovered], ["r6", "r7", "r8"])
    assert cluster.connect_client("bank01").get_status("resent").receipt.index == resent.index
    assert get_balance(cluster) == 200


@pytest.mark.parametrize("is_discarded_branch_longer", [False, True])
def test_archive_with_discarded_segments_serves_the_audit_and_the_next_recovery(
    start_cluster, tmp_path, is_discarded_branch_longer
):
    archives = [tmp_path / name for name in ("first", "second")]
    for archive in archives:
        archive.mkdir()
    archives_option = format_directories_option(archives)
    cluster = start_cluster(archives_option, settings=SMALL_HISTORY)
    data = cluster.directory / "data"
    pay_once(cluster, "kept", tmp_path)
    kept = cluster.connect_client("bank01").get_status("kept").receipt
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept.index)
    lost = submit_history(cluster.connect_client("bank01"), "lost")
    if is_discarded_branch_longer:  # The log of r1 then starts after the snapshot of r4.
        lost += submit_history(cluster.connect_client("bank01"), "lost-later")
    wait_until_evicted(cluster)
    wait_for_replication(cluster, "r1")
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    history = submit_history(cluster.connect_client("bank01"), "new")
    wait_until_evicted(cluster, "r3", "r4", "r5")
    wait_for_replication(cluster, "r4")
    cluster.stop_all()

    arguments = ["--genesis", cluster.genesis_path, data / "r1", data / "r4", archives[1]]
    report = run_lemark_json("audit", *arguments, "--archive", archives[0])
    assert len(report["lost_transfers"]) == len(lost)
    assert all(entry["reference"].startswith("lost") for entry in report["lost_transfers"])
    recover_ledger(cluster, [data / "r1", data / "r4", archives[0]], ["r6", "r7", "r8"])
    assert get_balance(cluster) == 100 + len(history)
    check_receipts(cluster, "r8", history)


def test_an_expired_transfer_stays_expired_after_a_recovery_from_an_older_disk(start_cluster, tmp_path):
    cluster = start_cluster("--duplicate-window", 6)
    client = cluster.connect_client("bank01")
    transfer = Transfer("late", "bank01", "bank02", 100, "EUR", datetime.now(timezone.utc))
    pay_once(cluster, "kept", tmp_path)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", client.get_status("kept").receipt.index)

    def has_expired():
        run_transfer(cluster, "bank03", "bank04", check=True)
        return client.get_status("late", created_at=transfer.created_at).status == Status.EXPIRED

    wait_until(has_expired, "the transfer has expired")
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    assert cluster.connect_client("bank01").submit_transfer(transfer).status == Status.EXPIRED
    assert get_balance(cluster) == 100


def test_transfer_expired_under_a_lost_window_stays_expired(cluster, tmp_path):
    client = cluster.connect_client("bank01")
    pay_once(cluster, "kept", tmp_path)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", client.get_status("kept").receipt.index)
    apply_change(cluster, "--duplicate-window", 86400)
    created_at = datetime.now(timezone.utc) - timedelta(days=2)
    transfer = Transfer("late", "bank01", "bank02", 100, "EUR", created_at)
    assert client.submit_transfer(transfer).status == Status.EXPIRED
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    assert cluster.connect_client("bank01").submit_transfer(transfer).status == Status.EXPIRED
    assert get_balance(cluster) == 100


def test_key_that_a_lost_configuration_has_revoked_stays_revoked(cluster, tmp_path):
    pay_once(cluster, "kept", tmp_path)
    kept_index = cluster.connect_client("bank01").get_status("kept").receipt.index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", kept_index)
    key_path, public_path = generate_party_key(tmp_path, "member", "bank01")
    apply_change(cluster, "--rotate-key", public_path)
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    assert "through configuration 1" in (cluster.directory / "recovery-r3.toml").read_text()
    assert run_transfer(cluster, "bank01", "bank02").returncode != 0
    shutil.copy(key_path, cluster.directory / "keys")
    run_transfer(cluster, "bank01", "bank02", check=True)


def test_a_recovery_whose_resume_time_is_in_the_future_settles_transfers(cluster, tmp_path):
    pay_once(cluster, "kept", tmp_path)
    wait_for_replication(cluster, "r0")
    cluster.stop_all()
    clock = FakeClock(tmp_path / "clock_offset", "+1h")
    sources = [cluster.directory / "data/r0"]
    result = recover_ledger(cluster, sources, ["r3", "r4", "r5"], env=clock.environment)
    resume_time = datetime.fromisoformat(re.search(r"Ledger time resumes at (\S+)", result.stdout)[1])
    assert resume_time > datetime.now(timezone.utc) + timedelta(minutes=50)
    pay_once(cluster, "new", tmp_path)
    assert get_balance(cluster) == 200


def test_a_repeated_recovery_needs_new_keys_and_gets_its_own_checkpoint(cluster, tmp_path):
    pay_once(cluster, "kept", tmp_path)
    wait_for_replication(cluster, "r0")
    cluster.stop_all()
    data = cluster.directory / "data"
    first = prepare_recovery(cluster, [data / "r0"], ["r3", "r4", "r5"])
    sign_proposal(cluster, cluster.directory / "recovery-r3.toml")
    finish_recovery(cluster, "r3").check_returncode()

    result = run_lemark(
        *("recovery", "prepare", "--genesis", cluster.genesis_path, "--source", data / "r0"),
        *("--replica", *(cluster.directory / f"r{number}-public.toml" for number in (3, 4, 5))),
        *("--data-directory", tmp_path / "salvaged", "--output", tmp_path / "recovery.toml"),
        check=False,
    )
    assert result.returncode != 0 and "a key is never reused" in result.stderr
    second = prepare_recovery(cluster, [data / "r3"], ["r6", "r7", "r8"])
    pattern = re.compile(r"checkpoint (\S+) with root (\S+)")
    ids, roots = zip(*(pattern.search(run.stdout).groups() for run in (first, second)))
    assert ids[0] == ids[1] and roots[0] != roots[1]
