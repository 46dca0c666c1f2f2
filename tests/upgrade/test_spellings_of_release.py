"""A reference that the previous release stored unnormalised pays once, wherever its entry is by now."""

import shutil
import uuid
from contextlib import ExitStack

from lemark import Transfer
from support.audit import submit_archived_history
from support.cluster import Cluster
from support.governance import run_transfer
from support.history import SMALL_HISTORY, format_directories_option
from support.payments import get_current_time
from support.previous_release import PreviousReleaseCluster, build_previous_release
from support.programs import reserve_ports, wait_until


def test_normalized_retry_finds_an_original_that_was_evicted_before_the_upgrade(tmp_path, archives):
    build_previous_release()
    old, new = PreviousReleaseCluster(tmp_path / "cluster"), Cluster(tmp_path / "cluster")
    spellings, created_at = ["rent ", str(uuid.uuid4()).upper()], get_current_time()

    def assert_retries_are_replays():
        wait_until(
            lambda: len([*new.directory.glob("data/*/history/spellings")]) == 3, "each replica has spellings"
        )
        for spelling in spellings:
            transfer = Transfer(spelling.strip().lower(), "bank01", "bank02", 100, "EUR", created_at)
            assert new.connect_client("bank01").submit_transfer(transfer).is_replay

    with reserve_ports(11) as ports, ExitStack() as stack:
        stack.callback(new.tear_down)
        layout = ("--replicas", 3, "--members", 2, "--base-port", ports[0])
        old.start_all(*layout, format_directories_option(archives), settings=SMALL_HISTORY)
        for spelling in spellings:
            options = ("--reference", spelling, "--created-at", created_at.isoformat())
            run_transfer(old, "bank01", "bank02", *options, "--receipt", tmp_path / "receipt", check=True)
        submit_archived_history(new, "old")
        old.stop_all()
        new.start_all()
        assert_retries_are_replays()

        submit_archived_history(new, "new")
        for name in new.get_replica_names():
            new.stop_replica(name)
            shutil.rmtree(new.directory / "data" / name)
            new.start_replica(name)
            new.wait_until_healthy()
        assert_retries_are_replays()
