"""A key import needs the frames of every earlier entry."""

import pytest

from support.history import SMALL_HISTORY, format_directories_option
from support.known_issues import is_true_within
from support.lost_frames import recover_without_first_segment
from support.previous_release import start_release_cluster


@pytest.mark.own_assertion
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the import waits for the lost frames")
def test_ledger_with_lost_frames_reaches_version_4(tmp_path, archives):
    option = format_directories_option(archives)
    with start_release_cluster(tmp_path / "cluster", option, settings=SMALL_HISTORY) as cluster:
        recover_without_first_segment(cluster, archives)
        assert is_true_within(10, lambda: cluster.get_metric("r3", "lemark_format_version") == 4)
