"""Outdated histories, earlier epochs and the files of a drill as inputs of a command."""

import pytest

from integration.test_lost_configurations import back_up_ledger
from interop.test_proved_recoveries import export_payment
from interop.test_recovery_drill import prepare_drill, run_drill
from support.governance import apply_change, run_transfer
from support.programs import run_lemark
from support.recovery import recover_ledger

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the highest epoch supplies debit caps")
def test_second_recovery_keeps_the_debit_cap_of_the_salvaged_ledger(cluster, tmp_path):
    early_backup = back_up_ledger(cluster, tmp_path / "early")
    apply_change(cluster, "--debit-cap", "bank01:EUR=0.00")
    late_backup = back_up_ledger(cluster, tmp_path / "late")
    cluster.stop_all()
    (cluster.directory / "history.txt").unlink()
    recover_ledger(cluster, [early_backup], ["r3", "r4", "r5"])
    cluster.stop_all()
    recover_ledger(cluster, [late_backup], ["r6", "r7", "r8"])
    assert run_transfer(cluster, "bank01", "bank02").returncode != 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one file is not searched for recoveries")
def test_single_evidence_file_proves_a_recovery_that_lost_a_change(cluster, tmp_path):
    backup = back_up_ledger(cluster, tmp_path / "backup")
    apply_change(cluster, "--debit-cap", "bank03:EUR=100.00")
    cluster.stop_all()
    history_path = (cluster.directory / "history.txt").rename(tmp_path / "outdated.txt")
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    path = export_payment(cluster, tmp_path, "new").evidence
    options = ("--genesis", cluster.genesis_path, "--history", history_path)
    run_lemark("evidence", "verify", path, path, *options)
    assert run_lemark("evidence", "verify", path, *options, check=False).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cursor's error does not know of drills")
def test_drill_does_not_ask_to_reverse_a_payment_of_production(cluster, tmp_path):
    drill = prepare_drill(cluster, tmp_path / "drill", [back_up_ledger(cluster, tmp_path / "backup")])
    run_transfer(cluster, "bank01", "bank02", check=True)
    arguments = ("watch", "--member", "bank02", "--cursor-file", tmp_path / "cursor", "--no-follow")
    cluster.run_command(*arguments)
    with run_drill(drill):
        result = drill.run_command(*arguments, check=False)
    assert "Reverse what was read" not in result.stderr
