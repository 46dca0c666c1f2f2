"""A full volume refuses writes, stops no replica, read or start, and is named until it has space again."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import grpc
import pytest

from lemark import LemarkError, Transfer
from support.governance import run_transfer, select_leader
from support.programs import wait_until
from support.traces import record_read_events
from support.volumes import PARENT_NAMES, fill_volume, free_volume, use_volumes

NAMES = ("r0", "r1", "r2")
SETTINGS = {"segment_bytes": 256 << 10, "min_available_disk_bytes": 4 << 20, "trace_retention_bytes": 1 << 30}


def list_transfers(prefix, count, payload_bytes=0):
    now = datetime.now(timezone.utc)
    return [
        Transfer(f"{prefix}-{number}", "bank01", "bank02", 1, "EUR", now, os.urandom(payload_bytes))
        for number in range(count)
    ]


def wait_until_named(cluster, kind, names=NAMES):
    for name in names:
        expected_text = f"the {kind} directory's disk"
        wait_until(lambda: expected_text in cluster.fetch_page(name, "/healthz")[1], f"{name} names its disk")


def read_paid_minor(cluster):
    return cluster.connect_client("bank02").get_balance("bank02", "EUR").balance_minor


def require_refused_write(cluster):
    def is_refused_for_disk():
        result = run_transfer(cluster, "bank03", "bank04", "--timeout", 2)
        assert result.returncode != 0, result
        return "disk" in result.stderr

    wait_until(is_refused_for_disk, "a refusal names the disk")


@pytest.mark.parametrize("kind", PARENT_NAMES)
def test_replicas_start_and_serve_reads_without_a_free_byte(start_cluster, kind):
    cluster = start_cluster(settings=SETTINGS)
    with use_volumes(cluster, kind, 48, NAMES) as directories:
        run_transfer(cluster, "bank01", "bank02", check=True)
        for directory in directories:
            fill_volume(directory)
        wait_until_named(cluster, kind)
        require_refused_write(cluster)
        cluster.kill_replicas(*NAMES)
        for name, directory in zip(NAMES, directories):
            fill_volume(directory)
            cluster.run_command("cluster", "start", "--replica", name)
        cluster.stopped_names.clear()
        assert read_paid_minor(cluster) == 100
        for directory in directories:
            free_volume(directory)
        cluster.wait_until_healthy()
        run_transfer(cluster, "bank01", "bank02", check=True)


def test_frames_in_flight_are_stored_when_a_majority_of_the_disks_fills(start_cluster):
    cluster = start_cluster(settings=SETTINGS)
    with use_volumes(cluster, "data", 128, NAMES[1:]) as directories, ThreadPoolExecutor() as executor:
        select_leader(cluster, "r0")
        client = cluster.connect_client("bank01", timeout=10)
        submission = executor.submit(client.submit_transfers, list_transfers("large", 700, 40_000))
        wait_until(lambda: read_paid_minor(cluster) > 0, "a transfer has settled")
        list(executor.map(fill_volume, directories))
        with contextlib.suppress(LemarkError):
            submission.result()
        assert read_paid_minor(cluster) > 0
        assert all(cluster.get_pid(name) for name in NAMES)
        for directory in directories:
            free_volume(directory)
        cluster.wait_until_healthy()
        run_transfer(cluster, "bank01", "bank02", check=True)


def test_snapshot_waits_for_space(start_cluster):
    cluster = start_cluster(replicas=1, settings={**SETTINGS, "min_available_disk_bytes": 0})
    with use_volumes(cluster, "data", 64, ["r0"]) as [directory]:
        cluster.connect_client("bank01").submit_transfers(list_transfers("early", 10_000))
        cluster.stop_replica("r0")
        fill_volume(directory, 200 << 10)
        cluster.start_replica("r0", settings={"snapshot_interval_entry_count": 5000})
        wait_until(lambda: "snapshots/pieces" in cluster.read_log("r0"), "a piece waits for space")
        wait_until_named(cluster, "data", ["r0"])
        assert read_paid_minor(cluster) == 10_000
        free_volume(directory)
        wait_until((directory / "snapshots/certified").exists, "the snapshot is certified")
        run_transfer(cluster, "bank01", "bank02", check=True)


def test_returning_validator_frees_a_full_trace_volume(start_cluster):
    """The pruning permit needs the reserve file, and the retained segments go too."""
    cluster = start_cluster(replicas=1, settings={**SETTINGS, "min_available_disk_bytes": 128 << 10})
    with use_volumes(cluster, "trace", 16, ["r0"]) as [directory]:
        cluster.stop_replica("validator")
        record_read_events(cluster, "r0", 30_000)
        cluster.stop_replica("r0")
        cluster.start_replica("r0")
        fill_volume(directory)
        wait_until_named(cluster, "trace", ["r0"])
        require_refused_write(cluster)
        cluster.start_replica("validator")
        cluster.wait_until_healthy()
        run_transfer(cluster, "bank01", "bank02", check=True)


def test_replica_waits_once_reads_have_used_up_the_trace_volume(start_cluster):
    cluster = start_cluster(replicas=1, settings=SETTINGS)
    with use_volumes(cluster, "trace", 16, ["r0"]) as [directory], ThreadPoolExecutor() as executor:
        cluster.stop_replica("validator")
        cluster.stop_replica("r0")
        fill_volume(directory)
        cluster.start_replica("r0")
        reads = executor.submit(record_read_events, cluster, "r0", 100_000)
        wait_until(lambda: "waits for space" in cluster.fetch_page("r0", "/readyz")[1], "r0 waits for space")
        free_volume(directory)
        reads.result()


def test_replica_that_waited_for_trace_space_starts_and_prunes(start_cluster):
    cluster = start_cluster(replicas=1, settings={**SETTINGS, "min_available_disk_bytes": 128 << 10})
    with use_volumes(cluster, "trace", 16, ["r0"]) as [directory], ThreadPoolExecutor() as executor:
        cluster.stop_replica("validator")
        record_read_events(cluster, "r0", 30_000)
        cluster.stop_replica("r0")
        fill_volume(directory)
        cluster.start_replica("r0")
        reads = executor.submit(record_read_events, cluster, "r0", 1_000_000)
        wait_until(lambda: "waits for space" in cluster.fetch_page("r0", "/readyz")[1], "r0 waits for space")
        cluster.kill_replicas("r0")
        assert isinstance(reads.exception(), grpc.RpcError)
        fill_volume(directory)
        cluster.start_replica("r0")
        cluster.start_replica("validator")
        cluster.wait_until_healthy()
        run_transfer(cluster, "bank01", "bank02", check=True)
