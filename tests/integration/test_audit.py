"""`lemark audit` on the directories of a real cluster."""

import shutil

from support.audit import run_audit
from support.programs import run_lemark

SETTINGS = {"snapshot_interval_entry_count": 500}


def save_receipt(cluster, path):
    arguments = "transfer --from bank01 --to bank02 --amount 1 --currency EUR".split()
    cluster.run_command(*arguments, "--receipt", path)


def test_honest_replicas_pass_after_a_failover(start_cluster, tmp_path):
    cluster = start_cluster(settings=SETTINGS)
    receipts = tmp_path / "receipts"
    receipts.mkdir()
    save_receipt(cluster, receipts / "before")
    report = cluster.run_json("bench", "--rate", 1000, "--duration", 2, "--accounts", 20)
    cluster.kill_replicas(cluster.wait_for_leader())
    save_receipt(cluster, receipts / "after")
    cluster.stop_all()

    audit = run_audit(cluster, cluster.directory / "data", "--receipts", receipts)
    assert audit["problems"] == []
    assert audit["receipt_count"] == 2
    assert len(audit["directories"]) == 3
    assert max(entry["transfer_count"] for entry in audit["directories"]) >= report["receipted_count"] + 2
    assert max(entry["snapshot_count"] for entry in audit["directories"]) > 0


def test_an_old_copy_is_exposed_by_a_receipt_or_another_replica(cluster, tmp_path):
    save_receipt(cluster, tmp_path / "first")
    cluster.stop_all()
    old_copy = shutil.copytree(cluster.directory / "data/r0", tmp_path / "copy")
    cluster.start_all()
    save_receipt(cluster, tmp_path / "second")
    cluster.stop_all()

    assert run_audit(cluster, old_copy)["valid"]
    [problem] = run_audit(cluster, old_copy, "--receipts", tmp_path / "second")["problems"]
    assert "ends before" in problem["message"]
    [problem] = run_audit(cluster, old_copy, cluster.directory / "data")["problems"]
    assert problem["message"].startswith(f"{old_copy} has lost the committed entries")


def test_another_ledger_fails_at_its_first_entry(start_cluster):
    cluster, other_cluster = start_cluster(), start_cluster()
    other_cluster.stop_all()
    [problem] = run_audit(cluster, other_cluster.directory / "data/r0")["problems"]
    assert problem["first_index"] == 1


def test_a_directory_without_a_ledger_is_an_error(cluster, tmp_path):
    (tmp_path / "empty").mkdir()
    result = run_lemark("audit", "--genesis", cluster.genesis_path, tmp_path / "empty", check=False)
    assert result.returncode != 0
    assert "neither a replica's data directory nor an archive" in result.stderr
