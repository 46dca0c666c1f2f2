"""Peers address a notice of removal by key, so it reaches an earlier holder of a used ID."""

from support.change_submitter import ChangeSubmitter
from support.governance import apply_change, generate_replica_key
from support.programs import find_free_ports, wait_until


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
    wait_until(lambda: not key_path.exists(), "r0 has erased its key", timeout=10)
    (tmp_path / "history.txt").replace(cluster.directory / "history.txt")
