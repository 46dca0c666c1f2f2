"""After a disaster recovery by release 1.1.0, its reference tables and filter can omit references."""

from support.history import SMALL_HISTORY, check_receipts, submit_history
from support.previous_release import restart_processes, start_release_cluster
from support.programs import wait_until


def test_upgrade_rebuilds_the_reference_tables_and_the_filter(tmp_path):
    with start_release_cluster(tmp_path / "cluster", 2, settings=SMALL_HISTORY) as cluster:
        history = submit_history(cluster.connect_client("bank01"), "old", batch_count=30)
        directory = cluster.directory / "data/r0/history"
        wait_until(lambda: list(directory.glob("references/*.manifest")), "r0 has built a table")
        cluster.stop_replica("r0")
        # A link keeps its file's inode from being reused.
        old_paths = []
        for path in [*directory.glob("references/*.index"), *directory.glob("filter/*.keys")]:
            old_paths.append(tmp_path / path.name)
            old_paths[-1].hardlink_to(path)
        assert {path.suffix for path in old_paths} == {".index", ".keys"}
        cluster.start_replica("r0")
        wait_until(lambda: all(path.stat().st_nlink == 1 for path in old_paths), "r0 has replaced them", 60)
        restart_processes(cluster, "r1", "r2")
        check_receipts(cluster, "r0", history, stride=301)
