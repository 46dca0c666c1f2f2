"""After a disaster recovery by release 1.0.0, the terms of the new replicas follow those of the old ones."""

import re
from contextlib import ExitStack

import pytest

from support import programs
from support.audit import run_audit, submit_archived_history, wait_until_archives_have_no_gap
from support.cluster import Cluster
from support.first_release_recovery import create_branched_archives
from support.history import SMALL_HISTORY, check_receipts, format_directories_option, submit_history
from support.previous_release import PreviousReleaseCluster, build_previous_release, restart_processes
from support.recovery import prepare_recovery, recover_ledger

NEW_NAMES = ("r3", "r4", "r5")


@pytest.fixture
def upgraded_cluster(tmp_path, archives, monkeypatch):
    build_previous_release()
    old, new = PreviousReleaseCluster(tmp_path / "cluster"), Cluster(tmp_path / "cluster")
    with programs.reserve_ports(11) as ports, ExitStack() as stack:
        stack.callback(new.tear_down)
        layout = ("--replicas", 3, "--members", 2, "--base-port", ports[0])
        old.start_all(*layout, format_directories_option(archives), settings=SMALL_HISTORY)
        submit_history(new.connect_client("bank01"), "first")
        wait_until_archives_have_no_gap(new)
        new.stop_all()
        with monkeypatch.context() as patch:
            patch.setattr(programs, "BIN_DIRECTORY", old.bin_directory)
            recover_ledger(new, [*(new.directory / "data").iterdir(), *archives], NEW_NAMES)
        submit_history(new.connect_client("bank01"), "second")
        restart_processes(new, "validator", *NEW_NAMES)
        yield new


def test_all_replicas_restart_from_their_snapshots(upgraded_cluster):
    history = submit_archived_history(upgraded_cluster, "third", *NEW_NAMES)
    upgraded_cluster.stop_all()
    upgraded_cluster.start_all()
    upgraded_cluster.stopped_names.update(("r0", "r1", "r2"))
    check_receipts(upgraded_cluster, "r5", history)


def test_audit_and_recovery_notice_each_gap(upgraded_cluster, archives):
    submit_archived_history(upgraded_cluster, "third", *NEW_NAMES)
    wait_until_archives_have_no_gap(upgraded_cluster, *NEW_NAMES)
    upgraded_cluster.stop_all()
    assert run_audit(upgraded_cluster, archives[0])["valid"]
    # The recovery resumed at about index 480.
    for first_index, last_index, names in ((900, 900, ("r6", "r7", "r8")), (450, 600, ("r9", "r10", "r11"))):
        for path in archives[0].glob("0*/*"):
            object_first_index, object_last_index = map(int, path.name.split("-")[:2])
            if object_first_index <= last_index and first_index <= object_last_index:
                path.unlink()
        assert not run_audit(upgraded_cluster, archives[0])["valid"]
        result = prepare_recovery(upgraded_cluster, [archives[0]], names)
        assert result.returncode != 0 and "--allow-damage" in result.stderr, result.stderr


@pytest.mark.parametrize("restart_count", [1, 3])
def test_archive_with_discarded_segments_serves_audit_and_recovery(
    tmp_path, archives, monkeypatch, restart_count
):
    with create_branched_archives(tmp_path, archives, monkeypatch, restart_count) as (cluster, last_index):
        assert run_audit(cluster, archives[0])["problems"] == []
        result = prepare_recovery(cluster, archives, ("r6", "r7", "r8"))
        assert result.returncode == 0, result.stderr
        resume_index = int(re.search(r"after checkpoint \d+\.(\d+)", result.stdout)[1])
        assert abs(resume_index - last_index) < 200
