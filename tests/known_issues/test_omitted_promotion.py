"""Only the leader can tell whether a learner has the whole history, so no follower times its promotion."""

import pytest

from adversary.attack_support import count_events, lead_with_attack
from support.governance import apply_change, propose_change

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="followers do not forward a promotion")
def test_followers_replace_a_leader_that_omits_a_promotion(start_cluster):
    cluster = start_cluster(replicas=4)
    apply_change(cluster, "--demote-replica", "r3", "--allow-site-majority")
    path = propose_change(cluster, "--promote-replica", "r3", "--allow-site-majority")
    with lead_with_attack(cluster, "postpone_proposals"):
        cluster.run_command("governance", "submit", path, "--timeout", 10, check=False)
        assert count_events(cluster, ["r1", "r2"], "leader_ignored_clients")
