"""The Python client confirms a denial with a majority of the voters, whatever the learners do."""

import pytest

from lemark import PermissionDeniedError, Transfer
from support.governance import apply_change
from support.recovery import create_replica


def test_stopped_learner_does_not_prevent_a_denial(cluster):
    apply_change(cluster, "--add-learner", create_replica(cluster, "r3", "site4"))
    cluster.stopped_names.add("r3")
    apply_change(cluster, "--suspend-member", "bank01")
    cluster.stop_replica("r2")
    with pytest.raises(PermissionDeniedError):
        cluster.connect_client("bank01").submit_transfer(Transfer("denied", "bank01", "bank02", 1, "EUR"))
