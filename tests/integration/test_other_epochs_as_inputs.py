"""Earlier epochs and the files of a drill as inputs of a command."""

import pytest

from integration.test_lost_configurations import back_up_ledger
from interop.test_proved_recoveries import export_payment
from interop.test_recovery_drill import DRILL_NAMES, prepare_drill, run_drill
from lemark import InvalidArgumentError
from support.audit import submit_archived_history
from support.governance import apply_change, run_transfer
from support.history import SMALL_HISTORY, format_directories_option, get_history_metric
from support.programs import run_lemark, wait_until
from support.recovery import prepare_recovery, recover_ledger


def test_second_recovery_keeps_the_debit_cap_of_the_salvaged_ledger(cluster, tmp_path):
    early_backup = back_up_ledger(cluster, tmp_path / "early")
    apply_change(cluster, "--debit-cap", "bank01:EUR=0.00")
    late_backup = back_up_ledger(cluster, tmp_path / "late")
    cluster.stop_all()
    (cluster.directory / "history.txt").unlink()
    recover_ledger(cluster, [early_backup], ["r3", "r4", "r5"])
    cluster.stop_all()
    result = recover_ledger(cluster, [late_backup], ["r6", "r7", "r8"])
    assert "the debit cap of bank01 in EUR to 0 minor units" in result.stderr
    assert "AM04" in run_transfer(cluster, "bank01", "bank02").stdout


def test_cursors_checkpoints_and_audit_results_name_a_drill(cluster, tmp_path):
    backup = back_up_ledger(cluster, tmp_path / "backup")
    drill = prepare_drill(cluster, tmp_path / "drill", [backup])
    run_transfer(cluster, "bank01", "bank02", check=True)
    cursor_path, checkpoint_path, proof_path = (tmp_path / name for name in ("cursor", "checkpoint", "proof"))
    arguments = ("watch", "--member", "bank02", "--cursor-file", cursor_path, "--no-follow")
    cluster.run_command(*arguments)
    with run_drill(drill):
        error = drill.run_command(*arguments, check=False).stderr
        assert "recovery DRILL" in error and "Reverse what was read" not in error
        with pytest.raises(InvalidArgumentError, match="recovery DRILL"):
            drill.connect_client("bank02").read_transfers(int(cursor_path.read_text()))
        drill.run_command("checkpoint", "get", "--output", checkpoint_path)
        drill.run_command("checkpoint", "prove", checkpoint_path, checkpoint_path, "--output", proof_path)
        run_transfer(drill, "bank01", "bank02", check=True)
    drill.tear_down()
    options = ("--proof", proof_path, "--genesis", drill.genesis_path)
    result = run_lemark("checkpoint", "verify", checkpoint_path, checkpoint_path, *options)
    assert result.stdout.startswith("DRILL: CONSISTENT")

    audit = ("audit", "--key", cluster.directory / "keys/auditor.pem", "--genesis")
    for option in ("--save-result", "--resume"):
        run_lemark(*audit, drill.genesis_path, drill.directory / "data/r3", option, tmp_path / "result")
    result = run_lemark(*audit, cluster.genesis_path, backup, "--resume", tmp_path / "result", check=False)
    assert "the result is from a recovery DRILL" in result.stderr


def test_snapshot_of_a_drill_shows_no_loss_in_production(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    submit_archived_history(cluster, "real")
    disk = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    drill = prepare_drill(cluster, tmp_path / "drill", [disk, archives[0]])
    with run_drill(drill):
        index = submit_archived_history(drill, "rehearsed", *DRILL_NAMES)[0][1].index
        wait_until(lambda: get_history_metric(drill, "r4", "certified_index") > index, "r4 has a new catalog")
    drill.tear_down()
    options = ("--snapshot", drill.directory / "data/r4")
    result = prepare_recovery(cluster, [disk, archives[0]], ["r6", "r7", "r8"], *options)
    assert result.returncode == 0 and "DRILL" in result.stderr, result.stderr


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
