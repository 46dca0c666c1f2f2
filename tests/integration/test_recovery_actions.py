"""The governance options of `recovery prepare` get the checks that apply to a running ledger."""

import pytest

from integration.test_lost_configurations import back_up_ledger
from support.governance import apply_change, generate_party_key
from support.payments import create_transfers, wait_for_window_to_pass
from support.recovery import prepare_recovery, recover_ledger


def check_refusal(cluster, backup, expected_error, *options):
    result = prepare_recovery(cluster, [backup], ["r6", "r7", "r8"], *options)
    assert result.returncode != 0 and expected_error in result.stderr, result.stderr
    assert not (cluster.directory / "data/r6").exists()


def test_frozen_key_of_a_suspended_member_is_not_resumed(cluster, tmp_path):
    apply_change(cluster, "--suspend-member", "bank01")
    cluster.run_command("governance", "freeze", "--as", "bank01")
    backup = back_up_ledger(cluster, tmp_path / "backup")
    cluster.stop_all()
    options = ("--resume-member", "bank01")
    check_refusal(cluster, backup, "was frozen", *options)
    options += ("--rotate-key", generate_party_key(tmp_path, "member", "bank01")[1])
    prepare_recovery(cluster, [backup], ["r3", "r4", "r5"], *options).check_returncode()


@pytest.mark.parametrize("is_change_lost", [False, True])
def test_longer_window_revives_no_expired_transfer(cluster, tmp_path, is_change_lost):
    early_backup = back_up_ledger(cluster, tmp_path / "early")
    apply_change(cluster, "--duplicate-window", 3)
    (transfer,) = create_transfers("expired", 1)
    wait_for_window_to_pass(cluster)
    assert cluster.connect_client("bank01").submit_transfer(transfer).receipt is None
    leader_directory = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    options = ("--duplicate-window", 3600)
    if is_change_lost:
        check_refusal(cluster, early_backup, "the lost window of 3 s", *options)
    else:
        recover_ledger(cluster, [leader_directory], ["r3", "r4", "r5"], *options)
        assert cluster.connect_client("bank01").submit_transfer(transfer).receipt is None


def test_unsupported_rules_version_is_refused(cluster, tmp_path):
    backup = back_up_ledger(cluster, tmp_path / "backup")
    cluster.stop_all()
    check_refusal(cluster, backup, "needs rules_version 4", "--rules-version", 4)
    prepare_recovery(cluster, [backup], ["r3", "r4", "r5"], "--rules-version", 3).check_returncode()
