"""An earlier release runs again until a later format is written, and from then on refuses the directories."""

from contextlib import ExitStack, contextmanager

import pytest

from support.cluster import Cluster
from support.history import submit_history
from support.previous_release import RELEASE_DIRECTORIES, PreviousReleaseCluster, build_previous_release
from support.programs import reserve_ports, run_program, wait_until
from support.rollback import list_replica_files

REPLICA_NAMES = ("r0", "r1", "r2")


def get_release_program(format_version):
    build_previous_release(format_version)
    return RELEASE_DIRECTORIES[format_version] / "build/release/bin/lemarkd"


@contextmanager
def start_release_cluster(directory, format_version):
    """Yields the cluster with the commands of this build."""
    build_previous_release(format_version)
    cluster = Cluster(directory)
    with reserve_ports(3 * len(REPLICA_NAMES) + 2) as ports, ExitStack() as stack:
        stack.callback(cluster.tear_down)
        options = ("--replicas", len(REPLICA_NAMES), "--members", 2, "--base-port", ports[0])
        PreviousReleaseCluster(directory, format_version).start_all(*options)
        restart_processes(cluster, "validator")
        yield cluster


def restart_processes(cluster, *names, program=None):
    for name in names:
        cluster.stop_replica(name)
        cluster.start_replica(name, program=program)
        cluster.wait_until_healthy()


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
        cluster.start_all()
        assert pay_through_all(cluster, "resumed") == 160


def test_first_release_refuses_a_ledger_of_version_2_that_can_still_be_rolled_back(tmp_path):
    with start_release_cluster(tmp_path / "cluster", 2) as cluster:
        assert pay_through_all(cluster, "old") == 40
        for program in (get_release_program(2), None):
            restart_processes(cluster, "r0")
            cluster.stop_replica("r0")
            check_refusal(cluster, "r0", 1, "This ledger has format version 2")
            cluster.start_replica("r0", program=program)
        assert pay_through_all(cluster, "new") == 80
