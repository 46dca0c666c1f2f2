"""An earlier release runs again until a later format is written, and from then on refuses the directories."""

import os

import pytest

from support.history import SMALL_HISTORY, format_directories_option, submit_history
from support.previous_release import (
    REPLICA_NAMES,
    get_release_program,
    restart_processes,
    start_release_cluster,
)
from support.programs import run_program, wait_until
from support.rollback import list_replica_files


def pay_through_all(cluster, prefix):
    """Returns the balance of bank02, once every replica has the new transfers."""
    submit_history(cluster.connect_client("bank01"), prefix, batch_count=1)
    options = ("--account", "bank02", "--currency", "EUR", "--replica")
    (balance,) = {cluster.run_json("balance", *options, name)["balance_minor"] for name in REPLICA_NAMES}
    return balance


def check_refusal(cluster, name, format_version, cause):
    """Requires that the replica is stopped."""
    expected_files = {path: path.read_bytes() for path in list_replica_files(cluster, name)}
    program = get_release_program(format_version)
    result = run_program(program, "--config", cluster.get_config_path(name), check=False, timeout=30)
    assert result.returncode == 1 and cause in result.stderr, result.stderr
    assert {path: path.read_bytes() for path in list_replica_files(cluster, name)} == expected_files


@pytest.mark.parametrize("format_version", [1, 2])
def test_releases_refuse_the_directories_only_after_the_activation(tmp_path, format_version):
    with start_release_cluster(tmp_path / "cluster", format_version) as cluster:
        restart_processes(cluster, "r0", "r1")
        assert pay_through_all(cluster, "partly upgraded") == 40
        restart_processes(cluster, "r0", program=get_release_program(format_version))
        assert pay_through_all(cluster, "rolled back") == 80
        assert "signer state is lost" not in cluster.read_log("r0")

        restart_processes(cluster, "r0", "r2")
        wait_until(
            lambda: all(cluster.get_metric(name, "lemark_format_version") > 2 for name in REPLICA_NAMES),
            "the upgrade is complete",
        )
        assert pay_through_all(cluster, "upgraded") == 120
        cluster.stop_all()
        for name in REPLICA_NAMES:
            check_refusal(cluster, name, 1, "trace-anchor.tmp")
            check_refusal(cluster, name, 2, "of format version")
        for version in (1, 2):
            program = get_release_program(version).with_name("lemark")
            options = ("--genesis", cluster.genesis_path, cluster.directory / "data/r0")
            result = run_program(program, "audit", *options, check=False)
            assert result.returncode != 0 and "does not have format version 1" in result.stdout
        cluster.start_all()
        assert pay_through_all(cluster, "resumed") == 160


def test_first_release_refuses_a_ledger_of_version_2_that_can_still_be_rolled_back(tmp_path):
    with start_release_cluster(tmp_path / "cluster", 2) as cluster:
        assert pay_through_all(cluster, "old") == 40
        for program in (get_release_program(2), None):
            restart_processes(cluster, "r0")
            cluster.stop_replica("r0")
            check_refusal(cluster, "r0", 1, "trace-anchor.tmp")
            cluster.start_replica("r0", program=program)
            # Every build would fail to record a halt in place of a link.
            assert not os.path.lexists(cluster.directory / "traces/r0/halted")
            if program:
                assert not any(path.is_symlink() for path in (cluster.directory / "signers/r0").iterdir())
        assert pay_through_all(cluster, "new") == 80


def test_guarded_signer_directory_is_no_data_directory(tmp_path):
    with start_release_cluster(tmp_path / "cluster", 2) as cluster:
        pay_through_all(cluster, "old")
        restart_processes(cluster, "r1")
        for name in ("r0", "r1"):
            cluster.stop_replica(name)
        config_path = cluster.get_config_path("r0").with_name("mistaken.toml")
        config_path.write_text(cluster.get_config_path("r0").read_text().replace("data/r0", "signers/r1"))
        result = run_program("lemarkd", "--config", config_path, check=False, timeout=30)
        assert "is a signer_directory" in result.stderr


def test_local_cluster_with_archives_starts_the_first_release(tmp_path, archives):
    with start_release_cluster(tmp_path / "cluster", 1, format_directories_option(archives)) as cluster:
        cluster.stop_replica("r0")
        cluster.start_replica("r0", SMALL_HISTORY)
        assert "allow_local_archives" in cluster.get_config_path("r0").read_text()
        restart_processes(cluster, "r0", program=get_release_program(1))
        assert pay_through_all(cluster, "rolled back") == 40
