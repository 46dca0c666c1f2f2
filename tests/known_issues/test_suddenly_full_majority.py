"""A frame in flight never commits once a majority has less than half of min_available_disk_bytes."""

import pytest

from support.known_issues import run_disabled_scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every read barrier waits for the frame")
def test_reads_continue_after_the_disks_of_a_majority_fill_at_once():
    assert run_disabled_scenario("suddenly_full_majority_stops_no_read", "but serves no read")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cause is not known")
def test_small_disks_have_space_again_after_an_archive_outage():
    assert run_disabled_scenario("full_disk_with_archives_down_refuses_writes_and_resumes", "nearly full")
