"""A demotion that a correct leader must postpone causes no election."""

from support.governance import propose_change, select_leader
from support.known_issues import is_true_within
from support.limited_link import LimitedLink
from support.programs import wait_until


def test_demotion_that_waits_for_a_slow_follower_deposes_no_leader(cluster):
    def get_commit_index(name):
        return cluster.get_metric(name, "lemark_commit_index")

    with LimitedLink() as link:
        link.limit_input(cluster, "r2")
        cluster.wait_until_healthy()
        select_leader(cluster, "r0")
        path = propose_change(cluster, "--demote-replica", "r0")
        link.bytes_per_second = 60_000
        load = cluster.start_command(*"bench --rate 200 --duration 60 --accounts 8 --payload random".split())
        wait_until(lambda: get_commit_index("r0") - get_commit_index("r2") > 500, "r2 lags")
        cluster.run_command("governance", "submit", path, "--timeout", 6, check=False)
        link.bytes_per_second = float("inf")
        is_deposed = is_true_within(18, lambda: "a majority reports that" in cluster.read_log("r1"))
        load.kill()
        cluster.stop_all()
    assert not is_deposed
