"""Peers address a notice of removal by replica ID, so it cannot reach an earlier holder of a used ID."""

import time

import pytest

from support.change_submitter import ChangeSubmitter
from support.governance import apply_change, generate_replica_key
from support.programs import find_free_ports

ERASURE_TIMEOUT_SECONDS = 10


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no peer tells it of its removal")
def test_removed_replica_erases_its_key_after_its_id_has_passed_on(cluster, tmp_path):
    cluster.allow_lost_events = True
    cluster.kill_replicas("r0")
    ChangeSubmitter(cluster).use_replica_ids(range(3, 64))
    apply_change(cluster, "--remove-replica", "r0", "--allow-site-majority")
    addresses = [f"127.0.0.1:{port}" for port in find_free_ports(2)]
    generate_replica_key(tmp_path / "r0", tmp_path / "r0.toml", "site1", *addresses)
    apply_change(cluster, "--add-learner", tmp_path / "r0.toml", "--allow-site-majority")

    (cluster.directory / "history.txt").rename(tmp_path / "history.txt")
    cluster.run_command("cluster", "start", "--replica", "r0", "--timeout", 5, check=False)
    key_path = cluster.directory / "signers/r0/key.pem"
    deadline = time.monotonic() + ERASURE_TIMEOUT_SECONDS
    while key_path.exists() and time.monotonic() < deadline:
        time.sleep(0.1)
    (tmp_path / "history.txt").replace(cluster.directory / "history.txt")
    assert not key_path.exists()
