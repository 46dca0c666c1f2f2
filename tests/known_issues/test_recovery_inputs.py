"""Outdated histories, earlier epochs and the files of a drill as inputs of a command."""

import pytest

from integration.test_lost_configurations import back_up_ledger
from interop.test_proved_recoveries import export_payment
from support.governance import apply_change
from support.programs import run_lemark
from support.recovery import recover_ledger

pytestmark = pytest.mark.own_assertion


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
