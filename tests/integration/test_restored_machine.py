"""The steps of docs/operations.md after a restore from a snapshot of a machine's disks."""

import shutil

from support.governance import run_transfer
from support.programs import wait_until
from support.rollback import restore_machine
from support.traces import fetch_final_status


def test_restored_replica_is_not_charged_after_its_trace_is_declared_lost(cluster, tmp_path):
    cluster.allow_lost_events = True
    restore_machine(cluster, "r0")
    for path in list((cluster.directory / "traces/r0").iterdir()):
        shutil.move(path, tmp_path)
    for file_name in ("trace-anchor", "state"):
        (cluster.directory / "signers/r0" / file_name).unlink()
    cluster.start_replica("r0")
    cluster.wait_until_healthy()
    run_transfer(cluster, "bank01", "bank02", check=True)

    def is_loss_reported():
        report = fetch_final_status(cluster)
        assert report["violations"] == []
        return report["verdict"] == "partial" and report["lost_windows"]

    wait_until(is_loss_reported, "the validator reports the lost tail of r0")
