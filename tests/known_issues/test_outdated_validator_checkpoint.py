"""Segments that a replica has pruned look like segments that its host has removed."""

import shutil

import pytest

from support.programs import wait_until
from support.traces import (
    fetch_final_status,
    fetch_status,
    list_charges,
    list_segments,
    run_load,
    run_validator,
)

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no trace proves the pruning legal")
def test_outdated_checkpoint_charges_nobody_without_accept_pruned(start_cluster, tmp_path):
    cluster = start_cluster(settings={"trace_retention_bytes": 0})
    cluster.expect_violation = True
    traces = cluster.directory / "traces"
    fetch_status(cluster)
    cluster.stop_replica("validator")
    backup_directory = shutil.copytree(traces / "validator", tmp_path / "backup")
    cluster.stop_replica("r0")
    first_segment = list_segments(traces / "r0")[0]
    cluster.start_all()
    run_load(cluster)
    wait_until(lambda: not first_segment.exists(), "the first segment is pruned")
    cluster.stop_replica("validator")
    with run_validator(cluster, backup_directory):
        assert list_charges(fetch_final_status(cluster)) == []
