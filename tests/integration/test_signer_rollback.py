"""A replica whose directories are rolled back in place, within one boot, notices it and does not vote."""

import pytest

from support.history import check_receipts
from support.rollback import roll_back_after_transfers


@pytest.mark.parametrize("should_move", [False, True])
def test_rolled_back_replica_loses_no_receipted_transfer(cluster, should_move):
    """A moved directory stands for a snapshot of the volume at another mount point."""
    history = roll_back_after_transfers(cluster, should_reboot=False, should_move=should_move)
    assert cluster.get_replicas()["r0"]["role"] == "recovering"
    assert "was rolled back" in cluster.read_log("r0")
    cluster.start_all()
    for name in cluster.get_replica_names():
        check_receipts(cluster, name, history)
