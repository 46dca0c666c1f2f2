"""Release 1.0.0 refuses a method that it lacks with a status that has no message."""

from support.previous_release import start_release_cluster


def test_confirm_state_names_the_reason_for_a_replica_of_the_first_release(tmp_path):
    with start_release_cluster(tmp_path, 1) as cluster:
        options = ("--replica", "r0", "--no-disk-was-restored")
        result = cluster.run_command("replica", "confirm-state", *options, check=False)
        assert result.returncode != 0 and "the server has no such method" in result.stderr, result.stderr
