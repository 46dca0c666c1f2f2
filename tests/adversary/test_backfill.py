"""A replica that backfills refuses frames that a peer's host has edited outside their leaves."""

import pytest

from support.altered_history import audit_backfill_after_edit, audit_backfill_from_r0, submit_and_edit_history
from support.governance import apply_change
from support.history import SMALL_HISTORY, format_directories_option, get_history_metric, submit_history
from support.programs import run_program, wait_until


@pytest.mark.parametrize("attack", ["edit_proposal", "edit_skipped_amount", "edit_skipped_result"])
def test_edited_frame_does_not_spread_to_a_backfilling_replica(start_cluster, attack):
    assert audit_backfill_after_edit(start_cluster, attack) == []


def test_edited_index_of_a_retry_is_outvoted(start_cluster):
    assert audit_backfill_after_edit(start_cluster, "edit_retry_index", replica_count=5) == []


@pytest.mark.parametrize("attack", ["edit_retry_index", "edit_retry_to_too_old"])
def test_edited_result_of_a_retry_does_not_spread_among_three_replicas(start_cluster, attack):
    assert audit_backfill_after_edit(start_cluster, attack) == []


def test_retry_that_is_edited_to_too_old_does_not_spread_after_a_change_of_the_window(start_cluster):
    """The transfer is too old by one of the two windows, so only the leader's signature decides."""
    cluster = start_cluster(settings=SMALL_HISTORY)
    submit_and_edit_history(cluster, "edit_retry_to_too_old", age_seconds=600)
    cluster.start_replica("r0")
    wait_until(lambda: "rebuilt entries 1 to" in cluster.read_log("r0"), "r0 has rebuilt its history")
    cluster.wait_until_healthy()
    apply_change(cluster, "--duplicate-window", 300)
    assert audit_backfill_from_r0(cluster) == []


def test_host_does_not_confirm_the_edited_segment_that_it_has_uploaded(start_cluster, archives):
    cluster = start_cluster(replicas=5, settings=SMALL_HISTORY | {"snapshot_interval_entry_count": 1000})
    submit_and_edit_history(cluster, "edit_retry_index")

    def start_with_archive(name):
        cluster.run_command("cluster", "start", "--replica", name, format_directories_option(archives[:1]))
        cluster.stopped_names.discard(name)

    start_with_archive("r0")
    run_program("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive", archives[0])
    wait_until(lambda: list(archives[0].glob(f"0*/{1:020}-*.frames")), "r0 has uploaded the first segment")
    # These segments cover the latest snapshot, so the archive has all that a wiped replica lacks.
    index = submit_history(cluster.connect_client("bank01"), "later", batch_count=6)[80][1].index
    wait_until(
        lambda: any(int(path.name[:20]) > index for path in archives[0].glob("0*/*.frames")),
        "r0 has uploaded the later segments",
    )
    wait_until(lambda: get_history_metric(cluster, "r0", "unarchived_segments") == 0, "r0 has uploaded all")
    cluster.stop_replica("r1")
    start_with_archive("r1")
    assert audit_backfill_from_r0(cluster, str(archives[0])) == []
