"""The host of a bad leader hands in a bundle that it collected before its illegal steps."""

import shutil

import pytest
from attack_support import get_status, start_adversary, transfer_leadership

from support.governance import run_transfer
from support.programs import run_lemark, run_lemark_json, wait_until
from support.traces import fetch_status


@pytest.mark.parametrize("is_copy_stopped", [False, True])
def test_bundle_with_a_violation_in_its_checkpoint_is_invalid(start_cluster, tmp_path, is_copy_stopped):
    cluster = start_cluster(settings={"election_timeout_ms": 2000})
    cluster.expect_violation = True
    cluster.stop_replica("r1")
    early_bundle, bundle = tmp_path / "early", tmp_path / "bundle"

    def has_violation():
        transfer_leadership(cluster, "r1")
        run_transfer(cluster, "bank01", "bank02", "--timeout=2")
        return fetch_status(cluster)["violations"]

    options = ("--replica-config", cluster.get_config_path("r1"), "--output", early_bundle)
    if is_copy_stopped:
        run_lemark("incident", "collect", *options)
    with start_adversary(cluster, "replica", "--replica", "r1", "--attack", "extend_unsigned_tail"):
        wait_until(lambda: get_status(cluster, "r1").is_healthy, "the adversary has joined")
        if not is_copy_stopped:
            run_lemark("incident", "collect", *options)
        wait_until(has_violation, "the live validator charges r1")
        cluster.stop_replica("validator")
        cluster.run_command("incident", "collect", "--output", bundle)
    shutil.rmtree(bundle / "traces/r1")
    shutil.copytree(early_bundle, bundle, dirs_exist_ok=True)
    report = run_lemark_json("trace", "validate", bundle / "traces", check=False)
    assert report["verdict"] == "invalid"
    assert [violation["charged_replica"] for violation in report["violations"]] == ["r1"]
