"""A suspended member's freeze needs format version 3."""

from support.governance import apply_change
from support.previous_release import restart_processes, start_release_cluster


def test_freeze_of_a_suspended_member_reports_that_it_has_no_effect(tmp_path):
    with start_release_cluster(tmp_path / "cluster", 2) as cluster:
        restart_processes(cluster, "r0", "r1")
        cluster.run_command("replica", "transfer-leadership", "--to", "r0")
        apply_change(cluster, "--suspend-member", "bank01")
        result = cluster.run_command("governance", "freeze", "--as", "bank01", check=False)
        assert result.returncode != 0 and "NOT frozen" in result.stderr
