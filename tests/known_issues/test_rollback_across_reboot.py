"""A reboot erases the only local evidence that a signer state is the latest."""

import json

import pytest

from support.rollback import roll_back_after_transfers


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a replica that is rolled back and rebooted votes at once"
)
def test_replica_rolled_back_across_a_reboot_hides_no_receipted_transfer(cluster):
    history = roll_back_after_transfers(cluster, should_reboot=True)
    options = ("--account", "bank02", "--currency", "EUR", "--timeout", 100)
    result = cluster.run_command("balance", *options, "--json", check=False)
    assert result.returncode != 0 or json.loads(result.stdout)["balance_minor"] == 3 * len(history)
