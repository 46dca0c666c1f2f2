"""A frame in flight never commits once a majority has less than half of min_available_disk_bytes."""

import pytest

from support.known_issues import run_disabled_scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every read barrier waits for the frame")
def test_reads_continue_after_the_disks_of_a_majority_fill_at_once():
    assert run_disabled_scenario("suddenly_full_majority_stops_no_read", "but serves no read")
