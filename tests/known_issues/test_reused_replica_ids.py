"""The live validator takes the events of an ID's earlier holder for those of its present one."""

import shutil
import subprocess

import pytest

from support.change_submitter import ChangeSubmitter
from support.governance import apply_change, generate_replica_key
from support.known_issues import is_true_within
from support.programs import BIN_DIRECTORY, find_free_ports
from support.traces import fetch_status, run_validator

pytestmark = pytest.mark.own_assertion


def create_successor(cluster, name, directory):
    """Returns the paths of the public file and the config of a new replica with the ID of `name`."""
    public_path, config_path = directory / "public.toml", directory / "lemarkd.toml"
    addresses = (f"127.0.0.1:{port}" for port in find_free_ports(2))
    generate_replica_key(directory / name, public_path, "site4", *addresses)
    config_path.write_text(
        f'replica = "{name}"\ngenesis = "{cluster.genesis_path}"\nsigner_directory = "{name}"\n'
        'data_directory = "data"\ntrace_directory = "traces"\n'
    )
    return public_path, config_path


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a removed replica keeps its trace stream")
def test_new_holder_of_an_id_is_not_charged_while_the_removed_one_runs(start_cluster, tmp_path):
    cluster = start_cluster(replicas=4)
    cluster.expect_violation = True
    cluster.stop_replica("validator")
    # This validator does not get the new history file in time.
    (tmp_path / "validator").mkdir()
    genesis_path = shutil.copy(cluster.genesis_path, tmp_path / "validator")
    with run_validator(cluster, tmp_path / "validator/state", genesis_path=genesis_path):
        ChangeSubmitter(cluster).use_replica_ids(range(4, 64))
        apply_change(cluster, "--remove-replica", "r3", "--allow-site-majority")
        public_path, config_path = create_successor(cluster, "r3", tmp_path)
        apply_change(cluster, "--add-learner", public_path, "--allow-site-majority")
        with subprocess.Popen([BIN_DIRECTORY / "lemarkd", "--config", config_path]) as successor:
            try:
                assert not is_true_within(60, lambda: fetch_status(cluster)["violations"])
            finally:
                successor.terminate()
