"""The previous release runs again until a later format is written, and then refuses the directories."""

from support.history import submit_history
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


def check_refusal(cluster, name, cause):
    """Requires that the replica is stopped."""
    expected_files = {path: path.read_bytes() for path in list_replica_files(cluster, name)}
    program = get_release_program()
    result = run_program(program, "--config", cluster.get_config_path(name), check=False, timeout=30)
    assert result.returncode == 1 and cause in result.stderr, result.stderr
    assert {path: path.read_bytes() for path in list_replica_files(cluster, name)} == expected_files


def test_release_refuses_the_directories_only_after_the_activation(tmp_path):
    with start_release_cluster(tmp_path / "cluster") as cluster:
        restart_processes(cluster, "r0", "r1")
        assert pay_through_all(cluster, "partly upgraded") == 40
        restart_processes(cluster, "r0", program=get_release_program())
        assert pay_through_all(cluster, "rolled back") == 80
        assert "signer state is lost" not in cluster.read_log("r0")

        restart_processes(cluster, "r0", "r2")
        wait_until(
            lambda: all(cluster.get_metric(name, "lemark_format_version") == 5 for name in REPLICA_NAMES),
            "the upgrade is complete",
        )
        assert pay_through_all(cluster, "upgraded") == 120
        cluster.stop_all()
        for name in REPLICA_NAMES:
            check_refusal(cluster, name, "has format version 5")
        options = ("--genesis", cluster.genesis_path, cluster.directory / "data/r0")
        result = run_program(get_release_program("lemark"), "audit", *options, check=False)
        assert result.returncode != 0 and "no intact copy of entry" in result.stdout, result.stdout
        cluster.start_all()
        assert pay_through_all(cluster, "resumed") == 160
