"""A backup copies the directories of a running replica at different times."""

import time

import pytest

from support.governance import run_transfer
from support.history import submit_history
from support.rollback import reboot_replicas, revert_to_snapshot, take_snapshot
from support.traces import list_charges

pytestmark = pytest.mark.own_assertion


def copy_replica_files(cluster, name, parent_names):
    cluster.pause_replica(name)
    snapshot = take_snapshot(cluster, name)
    cluster.resume_replica(name)
    return {
        path: copy
        for path, copy in snapshot.items()
        if path.relative_to(cluster.directory).parts[0] in parent_names
    }


@pytest.mark.xfail(
    strict=False,
    raises=AssertionError,
    reason="the trace lacks events that the signer directory covers, unless a slow disk delays their sync",
)
def test_replica_is_not_charged_after_a_restore_with_older_traces(cluster):
    cluster.expect_violation = True
    backup = copy_replica_files(cluster, "r0", ["traces"])
    cluster.stop_replica("r2")  # Each commit then needs a co-signature of r0.
    submit_history(cluster.connect_client("bank01"), "between", batch_count=2)
    time.sleep(3)  # The trace is synced once a second.
    run_transfer(cluster, "bank01", "bank02", check=True)
    cluster.start_replica("r2")
    backup |= copy_replica_files(cluster, "r0", ["data", "signers"])
    reboot_replicas(cluster, "r0")
    revert_to_snapshot(cluster, "r0", backup)
    cluster.stop_all()
    assert list_charges(cluster.validate_traces()) == []
