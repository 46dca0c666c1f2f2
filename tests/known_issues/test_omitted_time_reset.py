"""Only the leader can tell whether a reset of ledger time is safe, so no follower times that proposal."""

from datetime import timedelta

import pytest

from adversary.attack_support import count_events, lead_with_attack
from support.governance import propose_change
from support.payments import get_current_time

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="followers do not forward a reset")
def test_followers_replace_a_leader_that_omits_a_reset_of_ledger_time(start_cluster):
    cluster = start_cluster()
    reset_time = get_current_time() + timedelta(hours=1)
    path = propose_change(cluster, "--reset-ledger-time", reset_time.isoformat())
    with lead_with_attack(cluster, "postpone_proposals"):
        cluster.run_command("governance", "submit", path, "--timeout", 10, check=False)
        assert count_events(cluster, ["r1", "r2"], "leader_ignored_clients")
