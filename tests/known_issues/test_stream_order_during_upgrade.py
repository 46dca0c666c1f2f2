"""The forwarding of format version 1 has no sequence numbers, so the leader cannot notice a lost batch."""

import pytest

from support.known_issues import run_disabled_scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 1.0.0 reads no groups")
def test_lost_batch_is_not_overtaken_at_format_version_1():
    assert run_disabled_scenario("origin_keeps_the_order_at_the_initial_version", "has overtaken the first")
