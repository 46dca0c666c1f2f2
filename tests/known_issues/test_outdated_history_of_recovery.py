"""`recovery prepare` prefers the branch of --history to a later recovery that has sealed no segment."""

import shutil

import pytest

from support.governance import run_transfer
from support.recovery import back_up_replica, prepare_recovery, recover_ledger
from support.recovery_terms import recover_with_low_term

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only manifests show an unknown recovery")
def test_recovery_does_not_drop_the_disks_of_a_recovery_that_its_history_lacks(cluster, tmp_path):
    run_transfer(cluster, "bank01", "bank02", check=True)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", 1)
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.stop_all()
    recover_with_low_term(cluster, [backup], ["r3", "r4", "r5"])
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.stop_all()
    old_history_path = shutil.copy(cluster.directory / "history.txt", tmp_path / "old-history.txt")
    recover_ledger(cluster, [cluster.directory / "data/r0"], ["r6", "r7", "r8"])
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.stop_all()

    sources = [cluster.directory / "data" / name for name in ("r3", "r6", "r7", "r8")]
    result = prepare_recovery(cluster, sources, ["r9", "r10", "r11"], "--history", old_history_path)
    assert result.returncode != 0 or f"from {sources[0]}" not in result.stdout
