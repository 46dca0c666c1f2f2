"""The discarded side of a fork has archived more entries than the selected one."""

import pytest

from support.forks import create_fork, list_disks
from support.history import SMALL_HISTORY, format_directories_option
from support.known_issues import require_setup
from support.recovery import prepare_recovery

pytestmark = pytest.mark.own_assertion


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the disks lack the archive's last entry")
def test_prepare_follows_the_disks_if_an_archive_ends_on_the_other_side(start_cluster, archives):
    cluster = start_cluster(format_directories_option(archives), settings=SMALL_HISTORY)
    create_fork(cluster, discarded_batch_count=16, selected_batch_count=8)
    result = prepare_recovery(cluster, [*list_disks(cluster, "r0", "r2"), *archives], ["r3", "r4", "r5"])
    require_setup("other side of a fork" in result.stderr, result.stderr)
    assert result.returncode == 0
