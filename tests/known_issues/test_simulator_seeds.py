"""Failures that only the simulator has shown."""

import pytest

from support.programs import run_program


# Not strict, because an unrelated change of the replicas can alter the faults that a seed draws.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="see journal/final-check.md")
@pytest.mark.parametrize(
    "options",
    [
        pytest.param(("--disasters", "--seed", 3203), id="second_recovery_revives_discarded_entries"),
        pytest.param(("--disasters", "--seed", 3547), id="message_loss_delays_a_backfill_past_the_timeout"),
    ],
)
def test_seed_passes(options):
    result = run_program("lemark-sim", *options, check=False)
    assert result.returncode == 0, result.stderr
