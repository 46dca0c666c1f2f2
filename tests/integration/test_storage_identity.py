"""A replica writes only to directories and archives that are its own."""

import shutil
import tempfile

import pytest

from support.history import (
    SMALL_HISTORY,
    check_receipts,
    format_directories_option,
    get_history_metric,
    submit_history,
    wait_until_evicted,
)
from support.programs import SOURCE_DIRECTORY, run_program, wait_until


def start_archiving_cluster(start_cluster, archives, replicas=1):
    option = format_directories_option(archives)
    return start_cluster(option, replicas=replicas, settings=SMALL_HISTORY)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def wait_for_log(cluster, name, text):
    wait_until(lambda: text in cluster.read_log(name), f"{name} logs {text!r}")


def check_refusal(cluster, own_directory, other_directory, cause):
    """Starts r0 with a copy of `other_directory` in the place of `own_directory`."""
    own_directory = cluster.directory / own_directory
    saved_directory = own_directory.rename(cluster.directory / "saved")
    shutil.copytree(other_directory, own_directory)
    expected_files = read_files(own_directory)
    try:
        for arguments in (["check"], []):
            result = run_program(
                "lemarkd",
                "--config",
                cluster.get_config_path("r0"),
                *arguments,
                check=False,
            )
            assert (
                result.returncode == 1 and f"{own_directory} {cause}" in result.stderr
            )
        assert read_files(own_directory) == expected_files
    finally:
        shutil.rmtree(own_directory)
        saved_directory.rename(own_directory)


def test_directories_of_others_are_refused_unchanged(start_cluster):
    cluster, other = (
        start_cluster(replicas=count, settings=SMALL_HISTORY) for count in (3, 1)
    )
    cluster.stop_all()
    other.stop_all()
    other_data, other_signer = (
        other.directory / "data/r0",
        other.directory / "signers/r0",
    )
    check_refusal(cluster, "data/r0", other_data, "belongs to another ledger")
    # Without the identity file, the log decides, or the snapshot.
    (other_data / "identity").unlink()
    check_refusal(cluster, "data/r0", other_data, "belongs to another ledger")
    stored_data = next((SOURCE_DIRECTORY / "tests/fixtures/v1/data").iterdir())
    check_refusal(cluster, "data/r0", stored_data, "belongs to another ledger")
    check_refusal(
        cluster, "data/r0", cluster.directory / "traces/r0", "is a trace_directory"
    )
    check_refusal(
        cluster, "data/r0", cluster.directory / "signers/r1", "is a signer_directory"
    )
    check_refusal(
        cluster, "traces/r0", cluster.directory / "data/r0", "is a data_directory"
    )
    check_refusal(
        cluster, "traces/r0", other.directory / "traces/r0", "belongs to another ledger"
    )
    (other.directory / "traces/r0/identity").unlink()
    for trace_directory in (
        cluster.directory / "traces/r1",
        other.directory / "traces/r0",
    ):
        check_refusal(
            cluster, "traces/r0", trace_directory, "holds the trace of another replica"
        )
    shutil.copy(cluster.directory / "signers/r0/key.pem", other_signer)
    check_refusal(cluster, "signers/r0", other_signer, "belongs to another ledger")
    cluster.start_all()


@pytest.mark.parametrize("batch_count", [1, 12], ids=["log", "snapshot"])
def test_copy_of_a_peers_data_without_an_identity_file_is_accepted(
    start_cluster, batch_count
):
    cluster = start_cluster(settings=SMALL_HISTORY)
    history = submit_history(cluster.connect_client("bank01"), "old", batch_count)
    cluster.stop_all()
    shutil.rmtree(cluster.directory / "data/r0")
    shutil.copytree(cluster.directory / "data/r1", cluster.directory / "data/r0")
    (cluster.directory / "data/r0/identity").unlink()
    cluster.start_all()
    check_receipts(cluster, "r0", history)


def test_unmounted_archive_is_an_outage_until_it_is_mounted_or_adopted(
    start_cluster, archives
):
    cluster = start_archiving_cluster(start_cluster, archives)
    client = cluster.connect_client("bank01")
    history = submit_history(client, "mounted")
    wait_until_evicted(cluster)
    cluster.stop_all()
    volumes = [archive.rename(archive.with_suffix(".volume")) for archive in archives]
    for archive in archives:
        archive.mkdir()
    # It may be unhealthy for now: indexing the entries before its snapshot needs the last archived segment.
    cluster.start_replica("r0")
    evicted_count = wait_until(
        lambda: get_history_metric(cluster, "r0", "evicted_segments"), "r0 is sampled"
    )
    history += submit_history(client, "unmounted")
    wait_until(
        lambda: get_history_metric(cluster, "r0", "unarchived_segments") > 3,
        "segments accumulate",
    )
    wait_for_log(cluster, "r0", "probably unmounted")
    assert get_history_metric(cluster, "r0", "evicted_segments") == evicted_count
    assert not read_files(archives[0]) and not read_files(archives[1])

    object_count = len(list(volumes[0].glob("0*/*.frames")))
    volumes[0].rename(archives[0])
    cluster.wait_until_healthy()
    wait_until(lambda: len(list(archives[0].glob("0*/*.frames"))) > object_count, "the uploads resume")
    cluster.stop_all()
    cluster.start_all()
    adopt_command = [
        "lemarkd",
        "--config",
        cluster.get_config_path("r0"),
        "adopt-archive",
    ]
    assert (
        "not among the configured"
        in run_program(*adopt_command, volumes[1], check=False).stderr
    )
    run_program(*adopt_command, f"{archives[1]}/")
    cluster.wait_until_healthy()
    wait_until_evicted(cluster)
    check_receipts(cluster, "r0", history)


def test_recent_copy_of_an_archive_counts_only_after_its_adoption(start_cluster, archives):
    cluster = start_archiving_cluster(start_cluster, archives)
    client = cluster.connect_client("bank01")
    history = submit_history(client, "original")
    wait_until_evicted(cluster)
    cluster.stop_all()
    for archive in archives:
        shutil.copytree(archive.rename(archive.with_suffix(".original")), archive)
    expected_files = [read_files(archive) for archive in archives]
    cluster.start_all()
    history += submit_history(client, "copy")
    wait_for_log(cluster, "r0", "only a copy of this replica's identity marker")
    wait_until(lambda: get_history_metric(cluster, "r0", "unarchived_segments") > 3, "segments accumulate")
    assert [read_files(archive) for archive in archives] == expected_files
    for archive in archives:
        run_program("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive", archive)
    wait_until_evicted(cluster)
    check_receipts(cluster, "r0", history)


def test_no_scrape_after_an_adoption_reports_an_empty_archive_as_filled(start_cluster, archives):
    cluster = start_archiving_cluster(start_cluster, archives)
    submit_history(cluster.connect_client("bank01"), "old")
    wait_until_evicted(cluster)

    def list_segments(archive):
        return {path.name for path in archive.glob("0*/*.frames")}

    expected_names = list_segments(archives[0])
    for round_index in range(4):
        archive = archives[round_index % 2]
        archive.rename(archive.with_suffix(f".retired{round_index}"))
        archive.mkdir()
        run_program("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive", archive)
        wait_until(lambda: get_history_metric(cluster, "r0", "unarchived_segments") == 0, "the gauge is 0")
        assert list_segments(archive) >= expected_names


def test_replaced_archive_is_filled_without_waiting_for_scrubs(start_cluster, archives):
    settings = SMALL_HISTORY | {"history.scrub_interval_ms": 3_600_000}
    cluster = start_cluster(format_directories_option(archives), replicas=1, settings=settings)
    history = submit_history(cluster.connect_client("bank01"), "old")
    wait_until_evicted(cluster)
    archives[1].rename(archives[1].with_suffix(".lost"))
    archives[1].mkdir()
    run_program("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive", archives[1])

    def list_objects(archive):
        return {path.name for path in archive.glob("0*/*") if path.suffix != ".tmp"}

    wait_until(lambda: list_objects(archives[1]) == list_objects(archives[0]), "the archive is filled")
    wait_until(lambda: get_history_metric(cluster, "r0", "unarchived_segments") == 0, "the pass has ended")
    archives[0].rename(archives[0].with_suffix(".lost"))
    check_receipts(cluster, "r0", history)


def test_replica_starts_although_the_path_of_an_archive_fails(start_cluster, archives):
    cluster = start_archiving_cluster(start_cluster, archives)
    history = submit_history(cluster.connect_client("bank01"), "old")
    wait_until_evicted(cluster)
    cluster.stop_all()
    volume = archives[0].rename(archives[0].with_suffix(".volume"))
    # Every access fails with ELOOP, as one of a broken mount does with another error.
    archives[0].symlink_to(archives[0].name)
    cluster.start_all()
    check_receipts(cluster, "r0", history)
    submit_history(cluster.connect_client("bank01"), "new", batch_count=4)
    wait_until(lambda: cluster.get_metric("r0", "lemark_has_archive_error"), "r0 reports the outage")
    archives[0].unlink()
    volume.rename(archives[0])
    wait_until_evicted(cluster)


def test_new_replica_does_not_take_an_empty_mount_point_for_an_archive(
    start_cluster, archives
):
    cluster = start_archiving_cluster(start_cluster, archives, replicas=3)
    history = submit_history(cluster.connect_client("bank01"), "old")
    wait_until_evicted(cluster)
    volume = archives[1].rename(archives[1].with_suffix(".volume"))
    archives[1].mkdir()
    cluster.stop_replica("r2")
    cluster.run_command("cluster", "replace", "--replica", "r2")
    wait_for_log(cluster, "r3", "holds nothing of this ledger")
    assert get_history_metric(cluster, "r3", "evicted_segments") == 0
    volume.rename(archives[1])
    wait_until_evicted(cluster, "r3")
    check_receipts(cluster, "r3", history)


def test_archive_of_another_ledger_is_not_written(start_cluster, archives):
    other = start_archiving_cluster(start_cluster, archives)
    submit_history(other.connect_client("bank01"), "other")
    wait_until_evicted(other)
    other.stop_all()
    expected_files = [read_files(archive) for archive in archives]
    cluster = start_archiving_cluster(start_cluster, archives)
    submit_history(cluster.connect_client("bank01"), "own")
    wait_for_log(cluster, "r0", "belongs to another ledger")
    assert get_history_metric(cluster, "r0", "evicted_segments") == 0
    assert [read_files(archive) for archive in archives] == expected_files


def test_founding_replica_does_not_take_an_empty_mount_point_for_an_archive(
    start_cluster, archives
):
    cluster = start_cluster(
        format_directories_option(archives),
        replicas=1,
        settings={**SMALL_HISTORY, "history.allow_local_archives": False},
    )
    history = submit_history(cluster.connect_client("bank01"), "unmounted")
    wait_for_log(cluster, "r0", "probably unmounted")
    assert get_history_metric(cluster, "r0", "evicted_segments") == 0
    assert not read_files(archives[0]) and not read_files(archives[1])

    with tempfile.TemporaryDirectory(dir="/dev/shm") as volume:
        for archive in archives:
            archive.rmdir()
            archive.symlink_to(tempfile.mkdtemp(dir=volume))

        # These may be the empty mount points of volumes below a third file system.
        def count_failures():
            return cluster.get_metric("r0", "lemark_events_total", event="archive_step_failed")

        initial_count = count_failures()
        wait_until(lambda: count_failures() > initial_count + 3, "r0 refuses the new directories")
        assert get_history_metric(cluster, "r0", "evicted_segments") == 0
        assert not read_files(archives[0]) and not read_files(archives[1])
        for archive in archives:
            run_program("lemarkd", "--config", cluster.get_config_path("r0"), "adopt-archive", archive)
        wait_until_evicted(cluster)
        check_receipts(cluster, "r0", history)
        cluster.stop_all()
