"""A small disk that an archive outage has filled stays nearly full."""

import pytest

from support.known_issues import run_disabled_scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cause is not known")
def test_small_disks_have_space_again_after_an_archive_outage():
    assert run_disabled_scenario("full_disk_with_archives_down_refuses_writes_and_resumes", "nearly full")
