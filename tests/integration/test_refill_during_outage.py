"""A new or incomplete archive is filled without scrubbing, also while another archive is down."""

from support.audit import flip_byte
from support.history import (
    SMALL_HISTORY,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.known_issues import is_true_within
from support.programs import run_program, wait_until
from support.recovery import recover_ledger


def list_objects(archive):
    return {path.name for path in archive.glob("0*/*.frames")}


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
    wait_until(lambda: expected_objects <= list_objects(replacement), "the replacement is filled")


def test_new_replica_continues_an_unfinished_refill_only(start_cluster, archives):
    settings = SMALL_HISTORY | {"history.scrub_interval_ms": 3_600_000}
    cluster = start_cluster(format_directories_option(archives), replicas=1, settings=settings)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=20)
    wait_until_evicted(cluster)
    wait_until(lambda: get_history_metric(cluster, "r0", "certified_index") >= 400, "it is certified")
    log_directory = cluster.directory / "data/r0/log"
    wait_until(lambda: min(int(path.stem) for path in log_directory.glob("*.log")) > 400, "it is trimmed")
    expected_objects = {name for name in list_objects(archives[1]) if int(name[21:41]) < 400}
    for name in expected_objects:
        (archives[1] / f"{0:013}" / name).unlink()
    # No pass can finish while the write of this object fails with EISDIR.
    path = archives[1] / f"{0:013}" / min(expected_objects)
    path.mkdir()
    run_program("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive", archives[1])
    wait_until(lambda: get_history_metric(cluster, "r0", "unarchived_segments"), "r0 has begun its pass")

    def replace_replica(name):
        cluster.stopped_names.add(name)
        return cluster.run_json("cluster", "replace", "--replica", name)["new_replica"]

    name = replace_replica("r0")
    wait_until(lambda: get_history_metric(cluster, name, "evicted_segments") > 5, "it has adopted segments")
    wait_until((cluster.directory / "signers" / name / "refill-progress").exists, "it has a pass", 30)
    wait_until(lambda: get_history_metric(cluster, name, "unarchived_segments"), "it reports the pass")
    path.rmdir()
    wait_until(lambda: max(archives[1].glob("refills/*")).name.endswith("finished"), "the pass has finished")
    assert expected_objects <= list_objects(archives[1])

    name = replace_replica(name)
    wait_until(lambda: get_history_metric(cluster, name, "evicted_segments") > 5, "it has adopted segments")
    assert not is_true_within(3, (cluster.directory / "signers" / name / "refill-request").exists)


def test_progress_of_a_refill_does_not_clear_the_error_of_another_archive(start_cluster, tmp_path):
    directories = [tmp_path / name for name in ("first", "second", "third")]
    for archive in directories:
        archive.mkdir()
    settings = SMALL_HISTORY | {"history.scrub_interval_ms": 3_600_000}
    cluster = start_cluster(format_directories_option(directories), replicas=1, settings=settings)
    client = cluster.connect_client("bank01")
    submit_history(client, "old", batch_count=20)
    wait_until_evicted(cluster)
    directories[2].rename(tmp_path / "unmounted")
    submit_history(client, "new", batch_count=4)
    wait_until(lambda: cluster.get_metric("r0", "lemark_has_archive_error"), "r0 reports the outage")
    wait_until_evicted(cluster)
    run_program("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive", directories[0])
    progress_path = cluster.directory / "signers/r0/refill-progress"
    wait_until(progress_path.exists, "the refill has ended")
    assert not is_true_within(3, lambda: cluster.get_metric("r0", "lemark_has_archive_error") == 0)


def test_disaster_recovery_fills_an_incomplete_archive(start_cluster, archives):
    """The archive has the end of the certified catalog, so the new replicas adopt it."""
    settings = SMALL_HISTORY | {"history.scrub_interval_ms": 500}
    cluster = start_cluster(format_directories_option(archives), settings=settings)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=30)
    wait_until_evicted(cluster)
    wait_until(lambda: get_history_metric(cluster, "r1", "certified_index") >= 1000, "it is certified")
    log_directory = cluster.directory / "data/r1/log"
    wait_until(lambda: min(int(path.stem) for path in log_directory.glob("*.log")) > 400, "it is trimmed")
    cluster.stop_all()
    for path in cluster.directory.glob("config/r*.toml"):
        path.write_text(path.read_text().replace("scrub_interval_ms = 500", "scrub_interval_ms = 3600000"))
    expected_objects = {name for name in list_objects(archives[1]) if int(name[21:41]) < 400}
    for name in expected_objects:
        (archives[1] / f"{0:013}" / name).unlink()
    names = ["r3", "r4", "r5"]
    recover_ledger(cluster, [cluster.directory / "data/r1", archives[0]], names)
    assert "3600000" in cluster.get_config_path("r3").read_text()
    for name in names:
        wait_until(lambda: get_history_metric(cluster, name, "segments") > 10, f"{name} is sampled")
        wait_until(lambda: get_history_metric(cluster, name, "unarchived_segments") == 0, "the pass ends")
    first_indexes = {name[:20] for name in expected_objects}
    wait_until(lambda: first_indexes <= {name[:20] for name in list_objects(archives[1])}, "it is filled", 30)


def test_refill_repairs_a_damaged_object_of_the_right_size(start_cluster, archives):
    settings = SMALL_HISTORY | {"history.scrub_interval_ms": 3_600_000}
    cluster = start_cluster(format_directories_option(archives), replicas=1, settings=settings)
    submit_history(cluster.connect_client("bank01"), "old", batch_count=20)
    wait_until_evicted(cluster)
    wait_until(lambda: get_history_metric(cluster, "r0", "certified_index") >= 400, "it is certified")
    path = min(archives[1].glob("0*/*.frames"))
    expected_content = path.read_bytes()
    flip_byte(path)
    run_program("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive", archives[1])
    wait_until((cluster.directory / "signers/r0/refill-progress").exists, "the refill has ended")
    assert path.read_bytes() == expected_content
