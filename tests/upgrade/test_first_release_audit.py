"""The tools of release 1.0.0 would take frames of format version 2 for a torn write."""

from support.audit import copy_directory, run_audit
from support.history import SMALL_HISTORY, submit_history
from support.previous_release import (
    REPLICA_NAMES,
    get_release_program,
    restart_processes,
    start_release_cluster,
)
from support.programs import run_program, wait_until


def test_first_release_does_not_call_an_unread_log_of_version_2_valid(tmp_path):
    program = get_release_program(1).with_name("lemark")
    with start_release_cluster(tmp_path / "cluster", 2) as cluster:
        submit_history(cluster.connect_client("bank01"), "old", batch_count=1)
        restart_processes(cluster, REPLICA_NAMES[0])
        cluster.stop_all()
        options = ("--genesis", cluster.genesis_path, cluster.directory / "data" / REPLICA_NAMES[0])
        result = run_program(program, "audit", *options, check=False)
        assert result.returncode != 0 and "not-for-lemark" in result.stdout + result.stderr, result.stdout
        for later_program in (get_release_program(2).with_name("lemark"), "lemark"):
            run_program(later_program, "audit", *options)


def test_guard_directory_is_not_audited_as_an_archive(tmp_path):
    with start_release_cluster(tmp_path / "cluster", 2, settings=SMALL_HISTORY) as cluster:
        directory = cluster.directory / "data" / REPLICA_NAMES[0]
        submit_history(cluster.connect_client("bank01"), "old", batch_count=20)
        wait_until((directory / "snapshots/certified").exists, "the replica has a snapshot")
        cluster.stop_replica(REPLICA_NAMES[0])
        key_options = ("--key", next(cluster.directory.glob("keys/auditor*.pem")))
        assert run_audit(cluster, directory, *key_options, "--save-result", tmp_path / "result")["valid"]
        cluster.start_replica(REPLICA_NAMES[0])
        cluster.stop_all()
        assert (directory / "not-for-lemark-1.0.0").is_dir()
        snapshots = copy_directory(directory / "snapshots", tmp_path / "snapshots")
        assert run_audit(cluster, directory, "--from-snapshot", snapshots)["problems"] == []
        assert run_audit(cluster, directory, *key_options, "--resume", tmp_path / "result")["problems"] == []
        report = run_audit(cluster, directory)
        assert len(report["directories"]) == 1 and report["warnings"] == []
