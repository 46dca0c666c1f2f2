"""Release 1.1.0 leaves no file that stops release 1.0.0, which takes format version 2 for a torn write."""

import pytest

from support.history import submit_history
from support.known_issues import require_setup
from support.previous_release import REPLICA_NAMES, get_release_program, start_release_cluster
from support.programs import run_program, wait_until
from support.rollback import read_balance

pytestmark = pytest.mark.own_assertion


@pytest.fixture
def unguarded_cluster(tmp_path):
    """A stopped cluster of format version 2 whose replicas this build has never run."""
    with start_release_cluster(tmp_path, 2) as cluster:
        cluster.expect_violation = True
        wait_until(
            lambda: all(cluster.get_metric(name, "lemark_format_version") == 2 for name in REPLICA_NAMES),
            "format version 2 is active",
        )
        submit_history(cluster.connect_client("bank01"), "old", batch_count=1)
        wait_until(lambda: read_balance(cluster, "r0"), "r0 has the transfers")
        cluster.stop_all()
        yield cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither released program can change")
def test_first_release_moves_no_frame_of_version_2_out_of_the_log(unguarded_cluster):
    damaged_directory = unguarded_cluster.directory / "data/r0/log/damaged"
    require_setup(not damaged_directory.exists(), "the log is damaged before the start")
    options = ("--replica", "r0", "--program", get_release_program(1), "--timeout", 60)
    unguarded_cluster.run_command("cluster", "start", *options, check=False)
    assert not damaged_directory.exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither released program can change")
def test_audit_of_the_first_release_refuses_a_log_of_version_2(unguarded_cluster):
    options = ("--genesis", unguarded_cluster.genesis_path, unguarded_cluster.directory / "data/r0")
    result = run_program(get_release_program(1).with_name("lemark"), "audit", *options, check=False)
    assert result.returncode != 0, result.stdout
