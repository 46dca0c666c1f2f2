# After a restart before a reset's time, one future transfer stopped or expired payments

**Found by** an independent tester (a model) of the core.

**How it showed.** Governors reset ledger time to 50 s ahead, and three of seven replicas restarted in those 50 s. Later, with one replica down, a member sent a transfer dated 42 s ahead,
and nothing committed for 37 s. With all seven restarted and a window of 20 s, that transfer settled, and 105 current ones were answered `expired`.

**Cause.** `LedgerClock` recognized a reset only by a fall of committed time. A replica that started later, or caught up across the step and the reset, saw no fall, and took the reset's time for the present.
Its extrapolation then led by up to 50 s for good. It proposed and accepted frames up to that time, which the other replicas held back.
On every replica, the reset's time also raised the clock that excludes forward steps, so a later step of that size counted as elapsed time for an `expired` answer.

**Fix.** `Leadership` reads the time of the latest committed reset from the links and the pending change. While committed time equals it, `LedgerClock` uses no more of it than the wall clock has reached.
Nothing changes on a ledger without a reset.

## Options that lost

These were compared by reasoning.

- **Limit the first committed time by the wall clock, with or without a reset.** Replicas that start with slow clocks need that time to continue payments.
- **Recognize a reset by a retention horizon that equals committed time.** The horizon stays lower if ledger time was ahead by less than the window.
- **Lower the extrapolation once commits agree with the wall clock.** After a backward step, [a retry that is as old as the step](bug-clock-steps.md) looks the same.
- **Follow only a `created_at` that the median member has reached.** After a backward step, the members above the median would be refused.

## Cost

A replica decodes each link once more. A slow clock cannot be told from a reset's time that has yet to come. So if a slow clock is corrected while committed time equals the reset's,
the correction counts as a forward step, and that replica answers `UNAVAILABLE` instead of `expired` for that much longer, or until a restart.
If a majority starts with slow clocks in that state, payments wait for their correction.

## What remains

If ledger time follows a forward step, and the clocks are corrected without a reset, the extrapolation keeps that lead too, because the correction looks like a backward step.
The last two options address that, and were not built. `test_future_transfer_is_refused_after_a_followed_step_is_corrected` in tests/known_issues/test_confirmed_clock_steps.py shows it.

## Tests

`test_replicas_that_start_before_the_reset_time_refuse_a_future_transfer` in tests/integration/test_late_time_reset.py, the scenario `start_before_reset_time_admits_no_future_transfer`,
and `LedgerClockTest.ForwardStepBeforeTheResetTimeIsExcluded`.
