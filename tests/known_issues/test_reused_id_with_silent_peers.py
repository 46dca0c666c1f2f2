"""The live validator excuses only those citations of an ID's earlier holder that it has already read."""

import time

import pytest

from support.change_submitter import ChangeSubmitter
from support.governance import run_transfer
from support.programs import TIMEOUT_SECONDS, wait_until

SILENCE_SECONDS = 20


def replace_replica(cluster, name):
    cluster.stopped_names.add(name)
    cluster.run_command("cluster", "replace", "--replica", name, "--timeout", TIMEOUT_SECONDS)
    cluster.stopped_names -= cluster.get_replicas().keys()


def get_report(cluster):
    return cluster.run_json("validator", "status", check=False)


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a silent stream counts as checked")
def test_new_holder_is_not_charged_when_its_peers_start_later(cluster):
    cluster.stop_replica("r0")
    wait_until(lambda: get_report(cluster)["replicas"][0]["silent"], "the validator has read the stop of r0")
    cluster.stop_replica("validator")
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    run_transfer(cluster, "bank01", "bank02", check=True)
    replace_replica(cluster, "r0")
    ChangeSubmitter(cluster).use_replica_ids(range(4, 64))
    replace_replica(cluster, "r3")
    run_transfer(cluster, "bank01", "bank02", check=True)
    for name in ("r1", "r2"):
        cluster.stop_replica(name)
    cluster.start_replica("validator")
    time.sleep(SILENCE_SECONDS)
    cluster.start_all()
    run_transfer(cluster, "bank01", "bank02", check=True)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (violations := get_report(cluster)["violations"]) and time.monotonic() < deadline:
        time.sleep(0.5)
    cluster.stop_all()
    assert violations == []
