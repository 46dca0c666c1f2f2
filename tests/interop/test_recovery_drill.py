"""Nothing of a recovery drill executes, verifies or revokes anything in production."""

import re
import shutil
import subprocess
from contextlib import ExitStack, contextmanager
from datetime import datetime, timezone

import pytest

from lemark import InvalidArgumentError, Status, VerificationError, Verifier, verify_evidence
from support.audit import copy_directory, run_audit, submit_archived_history
from support.cluster import Cluster
from support.governance import apply_change, propose_change, run_transfer, sign_proposal
from support.history import SMALL_HISTORY, format_directories_option
from support.programs import BIN_DIRECTORY, run_lemark, wait_until
from support.recovery import back_up_replica, create_replica, prepare_recovery

DRILL_NAMES = ("r3", "r4", "r5")


def prepare_drill(production, directory, sources):
    """Follows docs/guide-operator.md, except that the drill shares production's archives."""
    drill = Cluster(directory)
    for name in ("config", "data", "signers", "traces"):
        (directory / name).mkdir(parents=True)
    shutil.copytree(production.directory / "keys", directory / "keys")
    config_text = production.get_config_path("r0").read_text()
    drill.get_config_path("r0").write_text(re.sub(r"(?m)^validator_address.*\n", "", config_text))
    public_paths = [create_replica(drill, name, f"site-{name}") for name in DRILL_NAMES]
    proposal_path, genesis_options = directory / "drill.toml", ("--genesis", production.genesis_path)
    result = run_lemark(
        *("recovery", "prepare", "--drill", *genesis_options, "--source", *sources),
        *("--replica", *public_paths, "--data-directory", directory / "data/r3", "--output", proposal_path),
    )
    assert "RECOVERY DRILL" in result.stdout and "DISASTER RECOVERY" not in result.stdout
    sign_proposal(production, proposal_path)
    arguments = ("recovery", "finish", proposal_path, *genesis_options, "--output")
    result = run_lemark(*arguments, production.directory / "history.txt", check=False)
    assert result.returncode != 0 and "may belong to production" in result.stderr
    run_lemark(*arguments, directory / "history.txt")
    return drill


def is_healthy(drill, name):
    try:
        return drill.get_metric(name, "lemark_is_healthy") == 1
    except OSError:
        return False


@contextmanager
def run_drill(drill):
    with ExitStack() as stack:
        for name in DRILL_NAMES:
            command = [BIN_DIRECTORY / "lemarkd", "--config", drill.get_config_path(name)]
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        wait_until(lambda: all(is_healthy(drill, name) for name in DRILL_NAMES), "the drill is healthy")
        yield


def export_evidence(cluster, reference, path):
    options = ("--member", "bank01", "--reference", reference, "--output", path)
    cluster.run_command("evidence", "export", *options)
    return path


def verify_evidence_file(path, genesis_cluster, history_cluster):
    history_path = history_cluster.directory / "history.txt"
    options = ("--genesis", genesis_cluster.genesis_path, "--history", history_path)
    return run_lemark("evidence", "verify", path, *options, check=False)


@pytest.mark.parametrize("change_count", [1, 5], ids=["links", "shortcuts"])
def test_nothing_of_a_drill_verifies_or_executes_in_production(cluster, page, tmp_path, change_count):
    for number in range(change_count):
        apply_change(cluster, "--debit-cap", f"bank03:EUR={number}.00")
    run_transfer(cluster, "bank01", "bank02", "--reference", "before", check=True)
    leader = cluster.wait_for_leader()
    cluster.stop_replica(leader)
    backup = copy_directory(cluster.directory / "data" / leader, tmp_path / "backup")
    cluster.start_replica(leader)
    drill = prepare_drill(cluster, tmp_path / "drill", [backup])
    with run_drill(drill):
        run_transfer(drill, "bank01", "bank02", "--reference", "rehearsed", check=True)
        drill_path = export_evidence(drill, "rehearsed", tmp_path / "drill.evidence")
        export_evidence(drill, "before", tmp_path / "before.evidence")
        statement_options = ("--account", "bank01", "--currency", "EUR", "--output", tmp_path / "statement")
        drill.run_command("statement", "export", *statement_options)
        proposal_path = propose_change(drill, "--suspend-member", "bank02")
        assert "DRILL" in cluster.run_command("governance", "submit", proposal_path, check=False).stderr
        drill.run_command("governance", "submit", proposal_path)
    run_transfer(cluster, "bank01", "bank02", "--reference", "real", check=True)
    real_path = export_evidence(cluster, "real", tmp_path / "real.evidence")
    assert cluster.connect_client("bank01").get_status("rehearsed").status == Status.UNKNOWN

    assert verify_evidence_file(drill_path, drill, drill).stdout.startswith("DRILL: SETTLED")
    assert verify_evidence_file(real_path, cluster, cluster).stdout.startswith("SETTLED")
    for arguments in [
        (drill_path, cluster, cluster),
        (drill_path, cluster, drill),
        (real_path, cluster, drill),
        (real_path, drill, drill),
        (real_path, drill, cluster),
    ]:
        result = verify_evidence_file(*arguments)
        assert result.returncode != 0 and re.search("DRILL|this drill|no drill", result.stderr), result

    with pytest.raises(VerificationError, match="DRILL"):
        verify_evidence(Verifier.load_files(cluster.genesis_path), drill_path.read_text())
    with pytest.raises(VerificationError, match="DRILL"):
        Verifier.load_files(cluster.genesis_path, drill.directory / "history.txt")
    with pytest.raises(InvalidArgumentError, match="no drill"):
        Verifier.load_files(drill.genesis_path, cluster.directory / "history.txt")
    verifier = Verifier.load_files(drill.genesis_path)
    assert verifier.is_drill and verify_evidence(verifier, drill_path.read_text()).receipt.is_settled

    assert "DRILL" in page.add_files(cluster.genesis_path, drill_path, real_path)
    assert page.get_verdicts() == ["invalid", "settled"]
    page.driver.refresh()
    result = page.add_files(drill.genesis_path, drill.directory / "history.txt", drill_path)
    assert "Settled, in a DRILL" in result
    result = page.add_files(tmp_path / "before.evidence")
    assert "Settled, in production before the DRILL" in result and "no real money" not in result
    assert "Complete, partly in a DRILL" in page.add_files(tmp_path / "statement")


def test_files_of_a_drill_enter_no_audit_or_recovery_of_production(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    payments = submit_archived_history(cluster, "real")
    disk = cluster.directory / "data" / cluster.wait_for_leader()
    cluster.stop_all()
    drill = prepare_drill(cluster, tmp_path / "drill", [disk, archives[0]])
    for prefix in ("first", "restarted"):
        with run_drill(drill):
            submit_archived_history(drill, prefix, *DRILL_NAMES)
            assert drill.connect_client("bank01").get_status("real-0-0").receipt.is_settled
    drill.tear_down()
    assert drill.validate_traces()["valid"]
    drill_disk = drill.directory / "data/r4"

    report = run_audit(drill, drill_disk, "--archive", archives[0])
    assert report["problems"] == [] and report["drill"]
    report = run_audit(cluster, disk, "--archive", archives[0])
    assert report["problems"] == report["lost_transfers"] == [] and "unknown_recoveries" not in report
    assert "is from a recovery drill" in str(report["warnings"])
    assert "DRILL" in str(run_audit(cluster, drill_disk, "--archive", archives[0])["problems"])
    result = prepare_recovery(cluster, [disk, archives[0]], ["r6", "r7", "r8"])
    last_term = payments[-1][1].leaf.transaction_id.term
    assert last_term <= int(re.search(r"after checkpoint (\d+)", result.stdout)[1]) < last_term + 100
    assert "DRILL" in prepare_recovery(cluster, [drill_disk, archives[0]], ["r9", "r10", "r11"]).stderr


def test_drill_changes_no_receipt_or_state_of_a_payment_file_of_production(cluster, tmp_path):
    run_transfer(cluster, "bank01", "bank02", check=True)
    backup = back_up_replica(cluster, "r0", tmp_path / "backup", 1)
    drill = prepare_drill(cluster, tmp_path / "drill", [backup])
    bank_directory = tmp_path / "bank"
    bank_directory.mkdir()
    (path := bank_directory / "payments.csv").write_text(
        "reference,debtor_account,creditor_account,amount,currency,created_at\n"
        f"INV-1,bank01,bank03,5.00,EUR,{datetime.now(timezone.utc).isoformat()}\n"
    )

    def submit_file(ledger):
        """Both ledgers get the same state directory and output directory."""
        (config_path := tmp_path / "bank01.toml").write_text(
            f'genesis = "{ledger.genesis_path}"\nname = "bank01"\n'
            f'key = "{ledger.directory}/keys/bank01.pem"\nstate_directory = "{bank_directory}/state"\n'
        )
        assert "revoked" not in run_lemark("submit", path, "--config", config_path).stderr

    submit_file(cluster)
    contents = {file: file.read_bytes() for file in bank_directory.rglob("*") if file.is_file()}
    with run_drill(drill):
        submit_file(drill)
        assert drill.run_json("balance", "--account", "bank03", "--currency", "EUR")["balance_minor"] == 500
    assert [file for file, content in contents.items() if file.read_bytes() != content] == []
    submit_file(cluster)
    assert cluster.run_json("balance", "--account", "bank03", "--currency", "EUR")["balance_minor"] == 500
