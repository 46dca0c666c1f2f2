# During a clock step, one member moved ledger time ahead by half a window at a time

**Found by** an independent tester (a model), on real processes.

**How it showed.** Five of seven clocks stepped by 10 days. One of five active members sent transfers dated 2, 4 and 6 days ahead. Each settled, ledger time passed the window of 5 days,
and every new transfer expired.

**Cause.** A `created_at` was confirmed up to half the window after the median member's time or the expected time. The expected time follows committed time, so each confirmed transfer raised the limit for the next.

**Fix.** The expected time counts only as far as an unstepped clock has reached it: the replica's own elapsed time, or the slowest trusted voter's clock if that shows a step. The limit can only be lower than before,
and only while a majority's clocks are over 5 s ahead of the expected time.

## Options that lost

These were rejected by reasoning, and not run.

- **Only the median.** An idle member's old time would block all others after a long pause (`idle_member_does_not_block_time_after_long_pause`).
- **Only the replica's own elapsed time.** A leader that has started since the step has none. And after a suspension of a month it is a month old, so one transfer that is two days old
  would block all current ones (`old_transfer_after_suspension_stops_no_current_one`).

## Cost

One member can still move ledger time by half the window during a step, as documented. If the leader's clock or all but one voter's have stepped by less than the window, it can reach that step.
A leader that has started with a slow clock relies on the median alone. If that is over half the window old, its followers replace it.

**Test.** The scenario `postdated_transfers_do_not_raise_their_own_limit`.
