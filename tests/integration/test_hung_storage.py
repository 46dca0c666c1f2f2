"""Payments and reads continue while an archive or the leader's disk does not respond."""

from datetime import datetime, timezone

import pytest

from lemark import Transfer
from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.hung_reads import build_hung_read_environment, hang_reads
from support.programs import TIMEOUT_SECONDS, wait_until


def restart_with_hung_read_library(cluster):
    cluster.stop_all()
    environment = build_hung_read_environment(cluster)
    cluster.run_command("cluster", "up", "--timeout", TIMEOUT_SECONDS, env=environment)
    cluster.stopped_names.clear()


def run_default_transfer(cluster, reference):
    """Without --created-at, the replica checks `reference` against the whole history."""
    options = [
        "--from",
        "bank01",
        "--to",
        "bank02",
        "--amount",
        "0.01",
        "--currency",
        "EUR",
    ]
    cluster.run_command(
        "transfer",
        *options,
        "--reference",
        reference,
        "--timeout",
        TIMEOUT_SECONDS // 2,
    )


@pytest.mark.parametrize("waits_for_stall", [False, True])
def test_hung_archive_stops_neither_payments_nor_feeds(start_cluster, archives, waits_for_stall):
    """Without `waits_for_stall`, the archives have the default timeout, and the requests begin before it."""
    option = format_directories_option(archives, **({"timeout_seconds": 3} if waits_for_stall else {}))
    cluster = start_cluster(option, "--duplicate-window", 4, settings=SMALL_HISTORY)
    restart_with_hung_read_library(cluster)
    client = cluster.connect_client("bank01")
    history = submit_history(client, "old")
    wait_until_evicted(cluster)
    last_created_at = history[-1][0].created_at
    wait_until(
        lambda: (datetime.now(timezone.utc) - last_created_at).seconds >= 4,
        "the window has passed",
    )

    def count_stalled_archives():
        return cluster.get_metric("r0", "lemark_stalled_archives")

    with hang_reads(cluster, archives[0]):
        if waits_for_stall:
            wait_until(count_stalled_archives, "a scrub has timed out")
        evicted_count = get_history_metric(cluster, "r0", "evicted_segments")
        history += submit_history(client, "new", batch_count=4)
        run_default_transfer(cluster, "default")
        for name in cluster.get_replica_names():
            check_receipts(cluster, name, history)
        feed = cluster.run_command(
            "watch", "--member", "bank02", "--cursor", 0, "--no-follow", "--json"
        )
        assert all(f'"{transfer.reference}"' in feed.stdout for transfer, _ in history)
        assert f"{archives[0]} is stalled" in cluster.read_log("r0")
        wait_until(
            lambda: count_stalled_archives() == 1, "only the first archive is stalled"
        )
        assert get_history_metric(cluster, "r0", "evicted_segments") == evicted_count
    wait_until(lambda: count_stalled_archives() == 0, "the stall has ended")
    wait_until_evicted(cluster)


def test_leader_with_hung_reads_hands_over(start_cluster):
    cluster = start_cluster(settings=SMALL_HISTORY)
    restart_with_hung_read_library(cluster)
    client = cluster.connect_client("bank01")
    old_transfer, old_receipt = submit_history(client, "old")[0]
    leader = cluster.wait_for_leader()

    def count_events(event):
        return cluster.get_metric(leader, "lemark_events_total", event=event)

    wait_until(
        lambda: count_events("snapshot_certified"), "the first reference is on the disk"
    )
    with hang_reads(cluster, cluster.directory / "data" / leader):
        new_transfer = Transfer(
            "new", "bank01", "bank02", 1, "EUR", datetime.now(timezone.utc)
        )
        old_answer, new_answer = client.submit_transfers([old_transfer, new_transfer])
        assert old_answer.receipt.leaf.transaction_id == old_receipt.leaf.transaction_id
        assert new_answer.receipt
        assert count_events("leader_resigned_for_hung_read") > 0
        wait_until(
            lambda: "has not returned" in cluster.fetch_page(leader, "/healthz")[1],
            "it is unhealthy",
        )
    cluster.wait_until_healthy()
