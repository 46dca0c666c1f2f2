"""A snapshot of a machine that includes its memory also restores the volatile record."""

import json

import pytest

from support.rollback import roll_back_after_transfers


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a replica that is reverted with its memory votes at once"
)
def test_replica_reverted_with_its_memory_hides_no_receipted_transfer(cluster):
    history = roll_back_after_transfers(cluster, should_reboot=False, includes_memory=True)
    options = ("--account", "bank02", "--currency", "EUR", "--timeout", 100)
    result = cluster.run_command("balance", *options, "--json", check=False)
    assert result.returncode != 0 or json.loads(result.stdout)["balance_minor"] == 3 * len(history)
