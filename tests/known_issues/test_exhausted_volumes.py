"""Volumes that are full beyond what their reserve files cover."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.programs import BIN_DIRECTORY, TIMEOUT_SECONDS, wait_until
from support.traces import record_read_events
from support.volumes import fill_volume, free_volume, use_volumes

pytestmark = pytest.mark.own_assertion

SETTINGS = {"segment_bytes": 256 << 10, "min_available_disk_bytes": 128 << 10}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each read adds events to the trace")
def test_reads_continue_on_a_full_trace_volume_without_a_validator(start_cluster):
    cluster = start_cluster(replicas=1, settings=SETTINGS)
    with use_volumes(cluster, "trace", 16, ["r0"]) as [directory], ThreadPoolExecutor() as executor:
        cluster.stop_replica("validator")
        cluster.stop_replica("r0")
        fill_volume(directory)
        cluster.start_replica("r0")
        reads = executor.submit(record_read_events, cluster, "r0", 100_000)
        wait_until(
            lambda: reads.done() or "waits for space" in cluster.fetch_page("r0", "/readyz")[1],
            "the reads end, or r0 waits for space",
        )
        has_waited = not reads.done()
        free_volume(directory)
        reads.result()
    assert not has_waited


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a start needs space before it streams")
def test_start_without_a_start_reserve_prunes_the_trace(start_cluster):
    cluster = start_cluster(replicas=1, settings=SETTINGS)
    with use_volumes(cluster, "trace", 16, ["r0"]) as [directory]:
        cluster.stop_replica("validator")
        record_read_events(cluster, "r0", 30_000)
        cluster.stop_replica("r0")
        cluster.start_replica("r0")
        cluster.stop_replica("r0")
        # Repeated starts on a full volume leave only the bytes for the pruning permit.
        os.truncate(directory / "space-reserve", 32 << 10)
        fill_volume(directory)
        cluster.start_replica("validator")
        start = cluster.run_command("cluster", "start", "--replica", "r0", "--timeout", 10, check=False)
        free_volume(directory)
        cluster.wait_until_healthy("r0")
    assert start.returncode == 0, start.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failed sync may have dropped its pages")
def test_replica_survives_a_sync_that_finds_no_space(start_cluster):
    cluster = start_cluster(replicas=1)
    directory = (cluster.directory / "data" / "r0").resolve()
    marker_path = directory.with_suffix(".no_space")
    environment = os.environ | {
        "LD_PRELOAD": str(BIN_DIRECTORY / "libsync_failure.so"),
        "LEMARK_FAILING_DIRECTORY": str(directory),
    }
    cluster.stop_replica("r0")
    cluster.run_command("cluster", "up", "--timeout", TIMEOUT_SECONDS, env=environment)
    marker_path.touch()
    transfer = cluster.start_command(
        *("transfer", "--from", "bank01", "--to", "bank02", "--amount", "1.00", "--currency", "EUR"),
        *("--timeout", TIMEOUT_SECONDS),
    )
    wait_until(lambda: marker_path.stat().st_size > 0, "a sync has failed")
    marker_path.unlink()
    wait_until(lambda: cluster.get_pid("r0") is None or transfer.poll() == 0, "r0 exits or settles")
    has_exited = cluster.get_pid("r0") is None
    cluster.start_replica("r0")
    wait_until(lambda: transfer.poll() == 0, "the transfer has settled")
    assert not has_exited
