"""A reboot erases the only local evidence that a signer state is the latest."""

import json

from support.history import check_receipts, submit_history
from support.programs import wait_until
from support.rollback import read_balance, reboot_replicas, roll_back_after_transfers


def test_replica_rolled_back_across_a_reboot_hides_no_receipted_transfer(cluster):
    history = roll_back_after_transfers(cluster, should_reboot=True)
    options = ("--account", "bank02", "--currency", "EUR", "--timeout", 100)
    result = cluster.run_command("balance", *options, "--json", check=False)
    assert result.returncode != 0 or json.loads(result.stdout)["balance_minor"] == 3 * len(history)
    cluster.start_all()
    cluster.wait_until_healthy()
    for name in cluster.get_replica_names():
        check_receipts(cluster, name, history)


def is_unconfirmed(cluster, name):
    return "lemark replica confirm-state" in cluster.get_replicas()[name].get("health_detail", "")


def test_all_three_resume_after_a_reboot_and_then_two_after_kills(cluster):
    history = submit_history(cluster.connect_client("bank01"), "before", batch_count=1)
    reboot_replicas(cluster, "r0", "r1", "r2")
    cluster.start_all()
    cluster.wait_until_healthy()
    cluster.kill_replicas("r0", "r1", "r2")
    for name in ("r0", "r1"):
        cluster.start_replica(name)
    cluster.wait_until_healthy("r0", "r1")
    check_receipts(cluster, "r1", history)


def test_bare_majority_resumes_after_a_reboot_once_an_operator_confirms(cluster):
    history = submit_history(cluster.connect_client("bank01"), "before", batch_count=1)
    reboot_replicas(cluster, "r0", "r1", "r2")
    for name in ("r0", "r1"):
        cluster.start_replica(name)
    cluster.kill_replicas("r0")
    cluster.start_replica("r0")
    wait_until(lambda: is_unconfirmed(cluster, "r0") and is_unconfirmed(cluster, "r1"), "both report it")
    result = cluster.run_command("replica", "check-stop", "--replica", "r2", check=False)
    assert result.returncode == 1 and "confirm-state" in result.stdout

    command = ("replica", "confirm-state", "--replica", "r0", "r1")
    assert cluster.run_command(*command, check=False).returncode != 0
    assert is_unconfirmed(cluster, "r0")
    assert cluster.run_json(*command, "--no-disk-was-restored") == {"confirmed": ["r0", "r1"]}
    cluster.wait_until_healthy("r0", "r1")
    assert cluster.run_json(*command, "--no-disk-was-restored") == {"confirmed": []}
    check_receipts(cluster, "r0", history)


def test_only_replica_resumes_after_a_reboot_once_an_operator_confirms(start_cluster):
    """Its disks may be from before the ledger gained other replicas."""
    cluster = start_cluster(replicas=1)
    history = submit_history(cluster.connect_client("bank01"), "before", batch_count=1)
    reboot_replicas(cluster, "r0")
    cluster.start_replica("r0")
    assert read_balance(cluster, "r0") is None
    command = ("replica", "confirm-state", "--replica", "r0", "--no-disk-was-restored")
    result = cluster.run_command("cluster", "up", "--timeout", 1, check=False)
    assert result.returncode != 0 and " ".join(command) in result.stderr
    assert cluster.run_json(*command) == {"confirmed": ["r0"]}
    cluster.wait_until_healthy()
    check_receipts(cluster, "r0", history)


def test_confirmation_continues_after_a_replica_that_is_down(cluster):
    reboot_replicas(cluster, "r0", "r1", "r2")
    for name in ("r1", "r2"):
        cluster.start_replica(name)
    command = ("replica", "confirm-state", "--replica", "r0", "r1", "r2", "--no-disk-was-restored")
    result = cluster.run_command(*command, check=False)
    assert result.returncode != 0 and "r0 is not confirmed" in result.stderr
    assert result.stdout.splitlines() == ["r1 is confirmed", "r2 is confirmed"]
    cluster.wait_until_healthy("r1", "r2")
