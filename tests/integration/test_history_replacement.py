"""A command replaces a history file only by an extension, or by a later epoch."""

import shutil
from contextlib import contextmanager
from subprocess import Popen

from support.audit import copy_directory
from support.cluster import Cluster
from support.governance import apply_change, run_transfer, sign_proposal
from support.programs import BIN_DIRECTORY, run_lemark
from support.recovery import back_up_ledger, create_replica, finish_recovery, prepare_recovery, recover_ledger


def run_finish(genesis_path, proposal_path, history_path):
    arguments = ("recovery", "finish", proposal_path, "--genesis", genesis_path, "--output", history_path)
    return run_lemark(*arguments, check=False)


def test_repeated_finish_and_export_lose_no_link(cluster, tmp_path):
    history_path = cluster.directory / "history.txt"
    backup = back_up_ledger(cluster, tmp_path / "backup")
    apply_change(cluster, "--debit-cap", "bank03:EUR=1.00")
    original_text = history_path.read_text()
    cluster.stop_all()
    recover_ledger(cluster, [backup], ["r3"], "--allow-site-majority")
    assert [path.read_text() for path in cluster.directory.glob("history.txt.discarded-*")] == [original_text]

    apply_change(cluster, "--debit-cap", "bank03:EUR=2.00")
    changed_text = history_path.read_text()
    assert finish_recovery(cluster, "r3").returncode == 0
    assert history_path.read_text() == changed_text

    # The ledger still runs when the next recovery is signed.
    cluster.stop_replica("r3")
    disk = copy_directory(cluster.directory / "data/r3", tmp_path / "disk")
    cluster.start_replica("r3")
    prepare_recovery(cluster, [disk], ["r4"], "--allow-site-majority").check_returncode()
    sign_proposal(cluster, cluster.directory / "recovery-r4.toml")
    later_path = tmp_path / "later.txt"
    shutil.copy(history_path, later_path)
    run_finish(cluster.genesis_path, cluster.directory / "recovery-r4.toml", later_path).check_returncode()
    later_text = later_path.read_text()
    for result in (
        run_finish(cluster.genesis_path, cluster.directory / "recovery-r3.toml", later_path),
        cluster.run_command("history", "export", "--output", later_path, check=False),
    ):
        assert result.returncode != 0 and "it has a later disaster recovery" in result.stderr
        assert later_path.read_text() == later_text


def test_repeated_finish_restores_no_discarded_recovery(cluster, tmp_path):
    backup = back_up_ledger(cluster, tmp_path / "backup")
    history_path, empty_path = cluster.directory / "history.txt", tmp_path / "empty.txt"
    cluster.run_command("history", "export", "--output", empty_path)
    cluster.stop_all()
    # The second first term is ahead of the clock, and so above the third.
    for name, options in (("r3", ()), ("r4", ()), ("r5", ("--history", empty_path))):
        prepare_recovery(cluster, [backup], [name], "--allow-site-majority", *options).check_returncode()
        sign_proposal(cluster, cluster.directory / f"recovery-{name}.toml")
        finish_recovery(cluster, name).check_returncode()
    text = history_path.read_text()
    for name in ("r3", "r4"):
        assert "it has a later disaster recovery" in finish_recovery(cluster, name).stderr
    finish_recovery(cluster, "r5").check_returncode()
    assert history_path.read_text() == text


@contextmanager
def run_replica(cluster, name):
    with Popen([BIN_DIRECTORY / "lemarkd", "--config", cluster.get_config_path(name)]) as process:
        try:
            yield
        finally:
            process.terminate()


def test_no_command_of_a_drill_writes_beside_the_genesis_of_production(cluster, tmp_path):
    backup = back_up_ledger(cluster, tmp_path / "backup")
    drill = Cluster(tmp_path / "drill")
    for name in ("config", "data", "signers", "traces"):
        (drill.directory / name).mkdir(parents=True)
    shutil.copytree(cluster.directory / "keys", drill.directory / "keys")
    lines = cluster.get_config_path("r0").read_text().splitlines(keepends=True)
    drill.get_config_path("r0").write_text("".join(line for line in lines if "validator_address" not in line))

    def sign_drill(signing_cluster, source, name):
        path = drill.directory / f"{name}.toml"
        run_lemark(
            *("recovery", "prepare", "--drill", "--genesis", signing_cluster.genesis_path),
            *("--source", source, "--replica", create_replica(drill, name, "site"), "--allow-site-majority"),
            *("--data-directory", drill.directory / "data" / name, "--output", path),
        )
        sign_proposal(signing_cluster, path)
        return path

    drill_path, production_path = drill.directory / "history.txt", cluster.directory / "history.txt"
    run_finish(cluster.genesis_path, sign_drill(cluster, backup, "r3"), drill_path).check_returncode()
    empty_path = tmp_path / "empty.txt"
    cluster.run_command("history", "export", "--output", empty_path)
    with run_replica(drill, "r3"):
        run_transfer(drill, "bank01", "bank02", check=True)
        result = drill.run_command("history", "export", "--output", empty_path, check=False)
        assert result.returncode != 0 and "may belong to production" in result.stderr
    result = cluster.run_command("history", "export", "--output", drill_path, check=False)
    assert result.returncode != 0 and "DRILL" in result.stderr

    proposal_path = sign_drill(drill, drill.directory / "data/r3", "r4")
    result = run_finish(drill.genesis_path, proposal_path, production_path)
    assert result.returncode != 0 and "may belong to production" in result.stderr
    run_transfer(cluster, "bank01", "bank02", check=True)
    run_finish(drill.genesis_path, proposal_path, drill_path).check_returncode()
