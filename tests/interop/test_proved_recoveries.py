"""A recovery that one input proves applies to all, and every verifier names one that the history lacks."""

import json
import subprocess
import sys
from types import SimpleNamespace

import pytest

from lemark import UnknownRecoveryWarning, Verifier, verify_evidence, verify_statement
from support.governance import apply_change, run_transfer
from support.history import submit_history
from support.programs import BIN_DIRECTORY, SOURCE_DIRECTORY, run_lemark
from support.recovery import back_up_replica, recover_ledger

WARNING = "the history lacks the disaster recovery"


def export_payment(cluster, directory, name):
    """Returns the paths of a receipt, an evidence file and a statement."""
    paths = [directory / f"{name}.{kind}" for kind in ("receipt", "evidence", "statement")]
    run_transfer(cluster, "bank01", "bank02", "--reference", name, "--receipt", paths[0], check=True)
    cluster.run_command("evidence", "export", "--member", "bank01", "--reference", name, "--output", paths[1])
    options = ("--account", "bank01", "--currency", "EUR", "--output", paths[2])
    cluster.run_command("statement", "export", *options)
    return SimpleNamespace(receipt=paths[0], evidence=paths[1], statement=paths[2])


@pytest.fixture(params=[0, 5], ids=["links", "shortcuts"])
def files(request, cluster, tmp_path):
    """The outdated history has a lost change with the number of the recovery."""
    for number in range(request.param):
        apply_change(cluster, "--debit-cap", f"bank03:EUR={number}.00")
    kept = export_payment(cluster, tmp_path, "kept")
    index = submit_history(cluster.connect_client("bank01"), "last", batch_count=1)[-1][1].index
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", index)
    revoked = export_payment(cluster, tmp_path, "revoked")
    apply_change(cluster, "--debit-cap", "bank03:EUR=100.00")
    cluster.stop_all()
    outdated = (cluster.directory / "history.txt").rename(tmp_path / "outdated.txt")
    recover_ledger(cluster, [backup], ["r3", "r4", "r5"])
    new = export_payment(cluster, tmp_path, "new")
    options = ("--genesis", cluster.genesis_path, "--history", outdated)
    return SimpleNamespace(kept=kept, revoked=revoked, new=new, outdated=outdated, options=options)


def check_command_line(cluster, files, empty_history_path):
    for kind in ("evidence", "statement"):
        paths = [getattr(payment, kind) for payment in (files.revoked, files.kept, files.new)]
        assert WARNING not in run_lemark(kind, "verify", *paths[:2], *files.options).stdout
        reports = json.loads(run_lemark(kind, "verify", *paths, *files.options, "--json", check=False).stdout)
        assert [report["valid"] for report in reports] == [False, True, True]
        assert all(len(report["unknown_recoveries"]) == 1 for report in reports[1:])
        arguments = (kind, "verify", paths[2], "--genesis", cluster.genesis_path)
        assert WARNING in run_lemark(*arguments, "--history", empty_history_path).stdout
        assert WARNING not in run_lemark(*arguments).stdout


def check_python(cluster, files, empty_history_path):
    for proof in (files.new.evidence, files.new.statement):
        arguments = (files.revoked.receipt, files.kept.receipt, proof, *files.options)
        result = subprocess.run(
            [sys.executable, "-m", "lemark", *arguments],
            cwd=SOURCE_DIRECTORY / "sdk/python",
            capture_output=True,
            text=True,
        )
        assert f"{files.revoked.receipt}: NOT VERIFIED" in result.stderr and "1 of 3" in result.stderr
        assert result.stdout.count(WARNING) == 2
    verifier = Verifier.load_files(cluster.genesis_path, empty_history_path)
    current = Verifier.load_files(cluster.genesis_path)
    for verify_text, path in ((verify_evidence, files.new.evidence), (verify_statement, files.new.statement)):
        with pytest.warns(UnknownRecoveryWarning):
            assert len(verify_text(verifier, path.read_text()).unknown_recoveries) == 1
        assert verify_text(current, path.read_text()).unknown_recoveries == ()


def check_single_file(files):
    """The outdated history has another configuration with the number of the recovery."""
    python_command = (sys.executable, "-m", "lemark")
    for kind in ("evidence", "statement"):
        path = getattr(files.new, kind)
        for command in ((BIN_DIRECTORY / "lemark", kind, "verify"), python_command):
            for argument in (path, "/dev/stdin"):
                output = subprocess.check_output(
                    [*command, argument, *files.options],
                    input=path.read_text(),
                    cwd=SOURCE_DIRECTORY / "sdk/python",
                    text=True,
                )
                assert WARNING in output


def check_browser(cluster, files, page):
    for proof in (files.new.evidence, files.new.statement):
        page.driver.refresh()
        page.add_files(cluster.genesis_path, files.outdated, files.revoked.receipt)
        assert page.get_verdicts() == ["settled"]
        result = page.add_files(files.revoked.receipt, files.kept.receipt, proof)
        assert page.get_verdicts()[:2] == ["invalid", "settled"]
        assert result.partition("\n")[2].count("but your history lacks a recovery") == 2
        # The next drop replaces the proof, but not its recovery.
        assert "revoked this checkpoint" in page.add_files(files.revoked.receipt)
        assert "lacks a recovery" not in page.add_files(cluster.directory / "history.txt", proof)


def test_proved_recovery_applies_to_every_input(cluster, files, page, tmp_path):
    empty_history_path = tmp_path / "empty.txt"
    empty_history_path.write_text("lemark/history/v1\n")
    check_command_line(cluster, files, empty_history_path)
    check_python(cluster, files, empty_history_path)
    check_single_file(files)
    check_browser(cluster, files, page)
