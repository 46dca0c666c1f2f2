"""Only a member that is not suspended can sign a link."""

import pytest

from support.governance import apply_change, propose_change, run_transfer


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a suspended member cannot freeze its key")
def test_key_that_a_suspended_member_freezes_never_pays_again(start_cluster):
    cluster = start_cluster(replicas=1)
    apply_change(cluster, "--suspend-member", "bank01")
    resumption_path = propose_change(cluster, "--resume-member", "bank01")
    cluster.run_command("governance", "freeze", "--as", "bank01", check=False)
    cluster.run_command("governance", "submit", resumption_path, check=False)
    assert run_transfer(cluster, "bank01", "bank02").returncode != 0
