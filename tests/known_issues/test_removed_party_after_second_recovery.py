"""No history shows a party that was added and removed in the changes that a recovery has repeated."""

import pytest

from support.repeated_changes import recover_between_repeated_changes

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no source and no history has the removal")
def test_removed_auditor_stays_removed_after_a_second_recovery(cluster, tmp_path):
    recover_between_repeated_changes(cluster, tmp_path)
    arguments = ("balance", "--account", "bank04", "--currency", "EUR", "--as", "auditor2")
    assert cluster.run_command(*arguments, check=False).returncode != 0
