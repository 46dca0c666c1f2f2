"""An archive lacks the selected side of a fork at every index of the discarded side."""

import re

import pytest

from support.audit import copy_directory, submit_archived_history
from support.forks import create_fork, list_disks
from support.governance import sign_proposal
from support.history import SMALL_HISTORY, format_directories_option
from support.known_issues import require_setup
from support.recovery import finish_recovery, prepare_recovery

pytestmark = pytest.mark.own_assertion

NEW_NAMES = ("r3", "r4", "r5")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no two segments prove roots of one tree size")
def test_second_recovery_does_not_resume_on_the_discarded_side(start_cluster, archives, tmp_path):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    first_side_names = set()
    payments = create_fork(
        cluster, 4, 12, lambda: first_side_names.update(path.name for path in archives[0].glob("*/0*-0*"))
    )
    fork_index = max(receipt.index for transfer, receipt in payments if "common" in transfer.reference)
    result = prepare_recovery(cluster, [*list_disks(cluster, "r0", "r2"), *archives], NEW_NAMES)
    result.check_returncode()
    resume_index = get_last_copied_index(result) + 1
    sign_proposal(cluster, cluster.directory / "recovery-r3.toml")
    finish_recovery(cluster, "r3").check_returncode()
    for name in NEW_NAMES:
        cluster.start_replica(name)
    cluster.wait_until_healthy(*NEW_NAMES)
    submit_archived_history(cluster, "recovered", *NEW_NAMES)
    cluster.stop_all()

    archive = copy_directory(archives[0], tmp_path / "archive-with-gap")
    for path in list(archive.glob("0*/0*-0*")):
        if path.name not in first_side_names and int(path.name[21:41]) <= resume_index:
            path.unlink()
    result = prepare_recovery(cluster, [archive], ["r6"], "--allow-damage", "--allow-site-majority")
    require_setup(result.returncode == 0 or "forked" in result.stderr, result.stderr)
    # The discarded side's first batch has 40 transfers.
    assert result.returncode != 0 or get_last_copied_index(result) < fork_index + 40


def get_last_copied_index(result):
    return int(re.search(r"Copied entries \d+ to (\d+)", result.stdout + result.stderr)[1])
