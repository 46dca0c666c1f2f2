"""The validator runs as on its own host, where nobody updates history.txt."""

import shutil
import subprocess

from support.change_submitter import ChangeSubmitter
from support.governance import apply_change, generate_replica_key
from support.known_issues import is_true_within
from support.programs import BIN_DIRECTORY, reserve_ports, run_lemark_json, wait_until
from support.recovery import create_replica
from support.traces import fetch_final_status, fetch_status, run_load, run_validator


def list_streaming_replicas(cluster):
    replicas = fetch_status(cluster)["replicas"]
    return [replica["id"] for replica in replicas if replica["event_count"] and not replica["silent"]]


def create_successor(cluster, name, directory, ports):
    """Returns the paths of the public file and the config of a new replica with the ID of `name`."""
    public_path, config_path = directory / "public.toml", directory / "lemarkd.toml"
    generate_replica_key(directory / name, public_path, "site4", *(f"127.0.0.1:{port}" for port in ports))
    config_path.write_text(
        f'replica = "{name}"\ngenesis = "{cluster.genesis_path}"\nsigner_directory = "{name}"\n'
        'data_directory = "data"\ntrace_directory = "traces"\n'
    )
    return public_path, config_path


def test_current_period_becomes_valid_after_the_removal_of_a_dead_voter(start_cluster, tmp_path):
    cluster = start_cluster(replicas=4)
    cluster.allow_lost_events = True
    cluster.stop_replica("validator")
    genesis_path = shutil.copy(cluster.genesis_path, tmp_path)

    def is_period_valid():
        cluster.run_command("bench", "--rate=500", "--duration=2", "--accounts=4", check=False)
        return fetch_status(cluster)["current_period"]["verdict"] == "valid"

    with run_validator(cluster, tmp_path / "state", genesis_path=genesis_path):
        run_load(cluster)
        cluster.kill_replicas("r1")
        apply_change(cluster, "--remove-replica", "r1", "--allow-site-majority")
        assert is_true_within(15, is_period_valid), fetch_status(cluster)["current_period"]


def test_new_holder_of_an_id_is_not_charged_while_the_removed_one_runs(start_cluster, tmp_path):
    cluster = start_cluster(replicas=4)
    cluster.expect_violation = True
    cluster.stop_replica("validator")
    (tmp_path / "validator").mkdir()
    genesis_path = shutil.copy(cluster.genesis_path, tmp_path / "validator")

    def has_judged_citation():
        """The successor streams no trace, so each cited event is awaited or charged."""
        status = fetch_status(cluster)
        return status if status["violations"] or status["awaited_event_count"] else None

    with run_validator(cluster, tmp_path / "validator/state", genesis_path=genesis_path):
        fetch_final_status(cluster)
        ChangeSubmitter(cluster).use_replica_ids(range(4, 64))
        apply_change(cluster, "--remove-replica", "r3", "--allow-site-majority")
        with reserve_ports(2) as ports:
            public_path, config_path = create_successor(cluster, "r3", tmp_path, ports)
            apply_change(cluster, "--add-learner", public_path, "--allow-site-majority")
            with subprocess.Popen([BIN_DIRECTORY / "lemarkd", "--config", config_path]) as successor:
                try:
                    assert wait_until(has_judged_citation, "the successor is cited")["violations"] == []
                    run_load(cluster)
                    assert not is_true_within(60, lambda: fetch_status(cluster)["violations"])
                finally:
                    successor.terminate()


def test_fetched_history_admits_a_learner_after_a_restart_and_offline(cluster, tmp_path):
    cluster.stop_replica("validator")
    genesis_path = shutil.copy(cluster.genesis_path, tmp_path)
    state_directory = cluster.directory / "traces/validator"
    with run_validator(cluster, state_directory, genesis_path=genesis_path):
        apply_change(cluster, "--add-learner", create_replica(cluster, "r3", "site4"))
        cluster.start_replica("r3")
        wait_until(lambda: "r3" in list_streaming_replicas(cluster), "r3 streams")
        for name in ("r0", "r1", "r2"):
            cluster.stop_replica(name)
    with run_validator(cluster, state_directory, genesis_path=genesis_path):
        wait_until(lambda: "r3" in list_streaming_replicas(cluster), "r3 streams without its peers")
    cluster.stop_all()
    report = run_lemark_json("trace", "validate", cluster.directory / "traces", "--genesis", genesis_path)
    assert report["valid"] and report["authenticated"]
