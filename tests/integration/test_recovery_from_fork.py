"""Both sides of a fork upload segments to the same archives, and governors then select one side."""

import re
from itertools import product
from pathlib import Path

import pytest

from support.audit import copy_directory, run_audit, submit_archived_history
from support.forks import create_fork, list_disks
from support.governance import sign_proposal
from support.history import SMALL_HISTORY, check_receipts, format_directories_option
from support.recovery import finish_recovery, prepare_recovery

NEW_NAMES = ("r3", "r4", "r5")
# The message depends on the indexes at which each side has cut its segments.
FORK_ERRORS = "the ledger has forked|lacks the certified checkpoint"


@pytest.mark.parametrize("is_discarded_side_longer", [False, True])
def test_recovered_ledger_passes_audits_and_the_next_recovery(
    start_cluster, archives, tmp_path, is_discarded_side_longer
):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    first_side_names = set()
    payments = create_fork(
        cluster,
        *((16, 8) if is_discarded_side_longer else (8, 16)),
        lambda: first_side_names.update(path.name for path in archives[0].glob("*/0*-0*")),
    )
    report = run_audit(cluster, *list_disks(cluster, "r1", "r2"), "--archive", archives[0])
    assert re.search("r1 and [^ ]*r2 have committed different entries", str(report["problems"]))

    sources = [*list_disks(cluster, "r0", "r2"), *archives]
    result = prepare_recovery(cluster, sources, ["r6"], "--allow-site-majority")
    manifest_paths = [Path(text) for text in re.findall(r"(\S+\.manifest) .* other side", result.stderr)]
    assert manifest_paths and (result.returncode != 0) == is_discarded_side_longer, result.stderr
    assert is_discarded_side_longer or "the ledger has forked" in result.stdout

    moved_paths = []
    if is_discarded_side_longer:
        for path in manifest_paths:
            frames_name = re.search(f"{re.escape(str(path))} and (\\S+)", result.stderr)[1]
            moved_paths += [path, path.with_name(frames_name)]
    contents = {path: path.read_bytes() for path in moved_paths}
    for path in contents:
        path.unlink()
    prepare_recovery(cluster, sources, NEW_NAMES).check_returncode()
    for path, content in contents.items():
        path.write_bytes(content)
    sign_proposal(cluster, cluster.directory / "recovery-r3.toml")
    finish_recovery(cluster, "r3").check_returncode()
    for name in NEW_NAMES:
        cluster.start_replica(name)
    cluster.wait_until_healthy(*NEW_NAMES)
    payments += submit_archived_history(cluster, "recovered", *NEW_NAMES)
    check_receipts(cluster, "r4", payments)
    cluster.stop_all()

    for arguments in ([*list_disks(cluster, *NEW_NAMES), "--archive", archives[0]], [archives[1]]):
        report = run_audit(cluster, *arguments)
        assert report["problems"] == [] and "of a fork's other side" in str(report["warnings"])
    discarded_count = 40 * (16 if is_discarded_side_longer else 8)
    for recovered in (*list_disks(cluster, "r4"), archives[1]):
        report = run_audit(cluster, *list_disks(cluster, "r1"), recovered, "--archive", archives[0])
        lost = report["lost_transfers"]
        assert len(lost) == discarded_count and all(item["reference"].startswith("r1-") for item in lost)
    result = prepare_recovery(cluster, [*list_disks(cluster, "r4"), *archives], ["r7", "r8", "r9"])
    assert result.returncode == 0 and "fork" not in result.stdout, result.stderr

    # Below a gap in the selected side, the recovered ledger's segments no longer identify that side.
    archive = copy_directory(archives[0], tmp_path / "archive-with-gap")
    gap_index = 130 + max(receipt.index for transfer, receipt in payments if "common" in transfer.reference)
    for path in list(archive.glob("0*/0*-0*")):
        if path.name not in first_side_names and int(path.name[:20]) <= gap_index <= int(path.name[21:41]):
            path.unlink()
    # A disk does not identify it either, because a replay from genesis ends before that disk's log.
    for number, disk_names in enumerate([(), ("r4",), ("r2",)]):
        options = ["--allow-damage", "--allow-site-majority", *(["--from-genesis"] if disk_names else [])]
        sources = [*list_disks(cluster, *disk_names), archive]
        result = prepare_recovery(cluster, sources, [f"r{10 + number}"], *options)
        if disk_names and result.returncode == 0:
            # The disk still has the missing segment's entries, so the replay reaches the recovered epoch.
            last_index = int(re.search(r"Copied entries 1 to (\d+)", result.stdout)[1])
            assert last_index >= max(receipt.index for _, receipt in payments), (disk_names, result.stdout)
        else:
            assert result.returncode != 0 and re.search(FORK_ERRORS, result.stderr), result.stdout


def test_prepare_stops_at_a_fork_that_only_archives_show(start_cluster, archives):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    create_fork(cluster, 16, 8)
    result = prepare_recovery(cluster, archives, NEW_NAMES)
    assert result.returncode != 0 and re.search(FORK_ERRORS, result.stderr), result.stderr
    assert not (cluster.directory / "recovery-r3.toml").exists()


def test_allow_damage_accepts_no_fork_as_a_gap(start_cluster, archives, tmp_path):
    """Copies of an archive end after a few segments of each side, so that the replay mixes the sides."""
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    first_side_names = set()
    payments = create_fork(
        cluster, 8, 8, lambda: first_side_names.update(path.name for path in archives[0].glob("*/0*-0*"))
    )
    fork_index = max(receipt.index for transfer, receipt in payments if "common" in transfer.reference)
    for number, entry_counts in enumerate(product((40, 80, 120), repeat=2)):
        archive = copy_directory(archives[0], tmp_path / "shortened")
        for path in list(archive.glob("*/0*-0*")):
            if int(path.name[:20]) > fork_index + entry_counts[path.name in first_side_names]:
                path.unlink()
        options = ("--allow-damage", "--allow-site-majority")
        result = prepare_recovery(cluster, [archive], [f"r{10 + number}"], *options)
        assert result.returncode != 0 and re.search(FORK_ERRORS, result.stderr), (entry_counts, result.stderr)
