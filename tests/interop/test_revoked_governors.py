"""A recovery that needs governor keys that the history has revoked validates and revokes nothing."""

import json
import subprocess
import sys

import pytest

from integration.test_lost_configurations import back_up_ledger
from interop.test_proved_recoveries import export_payment
from support.governance import apply_change, generate_party_key
from support.programs import SOURCE_DIRECTORY, run_lemark
from support.recovery import prepare_recovery, recover_ledger


@pytest.mark.parametrize("change_count", [0, 5], ids=["links", "shortcuts"])
@pytest.mark.parametrize("rotated_name", ["governor2", "governor3"])
def test_recovery_counts_only_with_unrevoked_keys(cluster, page, tmp_path, change_count, rotated_name):
    """The original keys of governor1 and governor2 sign the recovery, and the threshold is 2."""
    is_authorized = rotated_name == "governor3"
    for number in range(change_count):
        apply_change(cluster, "--debit-cap", f"bank04:EUR={number}.00")
    backup = back_up_ledger(cluster, tmp_path / "backup")
    apply_change(cluster, "--rotate-key", generate_party_key(tmp_path, "governor", rotated_name)[1])
    original = export_payment(cluster, tmp_path, "original")
    disks = [cluster.directory / "data" / name for name in (cluster.wait_for_leader(), "r3")]
    cluster.stop_all()
    history_path = (cluster.directory / "history.txt").rename(tmp_path / "rotated.txt")
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    recovered = export_payment(cluster, tmp_path, "recovered")
    cluster.stop_all()
    options = ("--genesis", cluster.genesis_path, "--history", history_path)
    expected_validity = [not is_authorized, is_authorized]

    for kind in ("evidence", "statement"):
        paths = [getattr(payment, kind) for payment in (original, recovered)]
        reports = json.loads(run_lemark(kind, "verify", *paths, *options, "--json", check=False).stdout)
        assert [report["valid"] for report in reports] == expected_validity
        command = [sys.executable, "-m", "lemark", *paths, *options]
        result = subprocess.run(command, cwd=SOURCE_DIRECTORY / "sdk/python", capture_output=True, text=True)
        assert [f"{path}: NOT VERIFIED" not in result.stderr for path in paths] == expected_validity
    text = page.add_files(cluster.genesis_path, history_path, original.evidence, recovered.evidence)
    assert page.get_verdicts() == ["invalid", "settled"]  # The page lists invalid files first.
    assert (text.index(original.evidence.name) < text.index(recovered.evidence.name)) == is_authorized

    for result in (
        run_lemark("audit", *disks, *options, check=False),
        prepare_recovery(cluster, disks, ["r6", "r7", "r8"], "--history", history_path),
    ):
        assert (result.returncode == 0) == is_authorized, result.stderr
        assert ("governor keys that the history has revoked" in result.stderr) != is_authorized
    run_lemark("evidence", "verify", recovered.evidence, "--genesis", cluster.genesis_path)
