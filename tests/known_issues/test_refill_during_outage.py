"""An outage of one of three archives must not stop the refill of another."""

import contextlib

import pytest

from support.history import (
    SMALL_HISTORY,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import run_program, wait_until


def list_objects(archive):
    return {path.name for path in archive.glob("0*/*.frames")}


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="all targets of a refill share one position")
def test_replacement_is_filled_while_a_third_archive_is_down(start_cluster, tmp_path):
    intact, lost, third, replacement = (tmp_path / name for name in ("intact", "lost", "third", "new"))
    for archive in (intact, lost, third, replacement):
        archive.mkdir()
    settings = SMALL_HISTORY | {"history.scrub_interval_ms": 3_600_000}
    cluster = start_cluster(format_directories_option([intact, lost, third]), replicas=1, settings=settings)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=20)
    wait_until_evicted(cluster)
    expected_objects = {name for name in list_objects(intact) if int(name[21:41]) < 400}
    # The certification and the check of logged segments would also copy these segments.
    wait_until(lambda: get_history_metric(cluster, "r0", "certified_index") >= 400, "they are certified")
    log_directory = cluster.directory / "data/r0/log"
    wait_until(lambda: min(int(path.stem) for path in log_directory.glob("*.log")) > 400, "it is trimmed")
    cluster.stop_replica("r0")
    third.rename(tmp_path / "unmounted")
    config_path = cluster.get_config_path("r0")
    config_path.write_text(config_path.read_text().replace(str(lost), str(replacement)))
    run_program("lemarkd", "--config", config_path, "adopt-archive", replacement)
    cluster.start_replica("r0")
    with contextlib.suppress(AssertionError):
        wait_until(lambda: expected_objects <= list_objects(replacement), "the replacement is filled", 10)
    missing_count = len(expected_objects - list_objects(replacement))
    assert missing_count == 0, f"the replacement lacks {missing_count} of {len(expected_objects)} segments"
