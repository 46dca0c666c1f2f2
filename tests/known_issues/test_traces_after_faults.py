"""An ordinary fault leaves the verdict of a correct run `partial` or `invalid` for good."""

import os
import signal

import pytest

from support.governance import apply_change
from support.known_issues import is_true_within, require_setup
from support.power_loss import drop_unsynced_trace, reset_anchor_slots
from support.programs import BIN_DIRECTORY, run_program, wait_until
from support.recovery import create_replica
from support.traces import fetch_status, record_read_events

pytestmark = pytest.mark.own_assertion


def add_learner(cluster, name):
    apply_change(cluster, "--add-learner", create_replica(cluster, name, "site4"))


def kill_start_before_anchor(cluster, name):
    """The process ends after it has written the header of its trace segment."""
    environment = os.environ | {
        "LD_PRELOAD": str(BIN_DIRECTORY / "libkill_at_rename.so"),
        "LEMARK_FATAL_RENAME_SUFFIX": "/trace-anchor",
    }
    result = run_program("lemarkd", "--config", cluster.get_config_path(name), check=False, env=environment)
    require_setup(result.returncode == -signal.SIGKILL, result)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty segment counts as unconfirmed")
def test_kill_during_a_first_start_keeps_the_verdict(cluster):
    cluster.allow_lost_events = True
    add_learner(cluster, "r3")
    kill_start_before_anchor(cluster, "r3")
    cluster.start_all()
    cluster.stop_all()
    assert cluster.validate_traces()["verdict"] == "valid"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a new replica saves no trace backup until it knows the format"
)
def test_power_loss_before_the_first_catch_up_keeps_the_verdict(cluster):
    cluster.allow_lost_events = True
    add_learner(cluster, "r3")
    cluster.stop_all()
    cluster.start_replica("r3")
    cluster.kill_replicas("r3")
    drop_unsynced_trace(cluster, "r3")
    cluster.start_all()
    cluster.stop_all()
    assert cluster.validate_traces()["verdict"] == "valid"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the records beyond a cut stay in the segment")
def test_kill_during_the_start_after_a_power_loss_charges_nobody(cluster):
    cluster.expect_violation = True
    hang_path = cluster.directory / "r1.hang_msync"
    environment = os.environ | {
        "LD_PRELOAD": str(BIN_DIRECTORY / "libsync_failure.so"),
        "LEMARK_FAILING_DIRECTORY": str(hang_path.with_suffix("")),
    }

    def is_charged_after_crashes():
        """False also if a save of the signer state has backed the records up."""
        cluster.stop_replica("r1")
        cluster.run_command("cluster", "start", "--replica", "r1", env=environment)
        cluster.wait_until_healthy("r1")
        # While a sync of the trace hangs, no further seal is written.
        hang_path.touch()
        wait_until(lambda: record_read_events(cluster, "r1", 1) or hang_path.read_text(), "a sync hangs")
        record_read_events(cluster, "r1", 50)
        fetch_status(cluster)
        cluster.stop_replica("validator")
        record_read_events(cluster, "r1", 50)
        # The kernel has written the segment back, but not the anchor.
        cluster.kill_replicas("r1")
        hang_path.unlink()
        reset_anchor_slots(cluster, "r1")
        kill_start_before_anchor(cluster, "r1")
        cluster.start_all()
        return is_true_within(3, lambda: fetch_status(cluster)["violations"])

    assert not is_true_within(60, is_charged_after_crashes)
