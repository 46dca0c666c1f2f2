"""The validator believes a trace about what its replica received, and its history ends at a violation."""

import shutil

import pytest

from adversary.attack_support import count_events, get_status, start_adversary, transfer_leadership
from support.governance import run_transfer
from support.programs import run_lemark_json, wait_until
from support.traces import list_charges, list_segments, run_load

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no signature covers the citation of a message")
def test_false_record_of_a_message_does_not_charge_its_supposed_sender(cluster, tmp_path):
    """For the copies of r0 and r2, the later run of r1 is a sealed record of messages that nobody sent."""
    cluster.stop_all()
    traces = shutil.copytree(cluster.directory / "traces", tmp_path / "traces")
    cluster.start_all()
    run_load(cluster)
    cluster.stop_all()
    shutil.copytree(cluster.directory / "traces/r1", traces / "r1", dirs_exist_ok=True)
    report = run_lemark_json("trace", "validate", traces, "--genesis", cluster.genesis_path, check=False)
    assert not {"r0", "r2"} & dict(list_charges(report)).keys()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a violation ends the checks across replicas")
def test_second_bad_replica_is_charged_after_a_violation(start_cluster):
    cluster = start_cluster(settings={"election_timeout_ms": 2000})
    cluster.expect_violation = True
    for name in ("validator", "r2", "r1"):
        cluster.stop_replica(name)
    cluster.start_replica("r2")

    def has_attacked():
        transfer_leadership(cluster, "r1")
        run_transfer(cluster, "bank01", "bank02", "--timeout=2")
        return count_events(cluster, ["r1"], "attempted_extend_unsigned_tail") > 2

    with start_adversary(cluster, "replica", "--replica", "r1", "--attack", "extend_unsigned_tail"):
        wait_until(lambda: get_status(cluster, "r1").is_healthy, "the adversary has joined")
        wait_until(has_attacked, "r1 has sent forged frames")
    cluster.stop_all()
    list_segments(cluster.directory / "traces/r2")[0].unlink()
    assert "r1" in dict(list_charges(cluster.validate_traces()))
