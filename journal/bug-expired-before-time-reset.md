# A transfer that was answered `expired` executed after a reset of ledger time

**Found by** an independent tester (a model) of the admitted limits. Ledger time was 10 days ahead, and a transfer dated 20 s ahead was `expired`. The member paid under a new reference,
governors reset the time to 15 s ahead, and a retry of the first transfer paid too.

**Cause.** A reset lowers the retention horizon, and an expiry leaves nothing that the leader could check.

**Fix.** A reset's time is over 5 s ahead of the leader's clock. So a replica answers `expired`, to a submission or a status query, only for a `created_at` that its own clock has reached,
and `UNAVAILABLE` before that. `UNKNOWN` would have let a status fall back from `expired` on a replica whose clock is behind.

The tester's script now ends in its setup: its first attempt is answered only after 20 s, and the leader refuses the reset to a time that has passed. No `expired` transfer executes.

**Cost.** A replica whose clock is behind by more than the duplicate window gives no `expired`.

**While the clocks are still wrong.** The first fix trusted the replica's clock, which may have made the very step that governors undo. A replica also keeps its clock without forward steps, from the monotonic one,
and uses the earlier of the two. Committed time raises it until the clock's first step, since a tester stepped it twice, so that a start in 1970 does not withhold `expired` for good.
It costs a restart after a right step of more than the window. `test_transfer_that_only_a_stepped_clock_has_passed_is_not_expired` shows it.

**A clock that steps last.** A third tester (a model) stepped one clock after ledger time had followed the others. Committed time had already raised that replica's unstepped clock, so it saw no step.
Committed time now raises it only while the clock has never been level with that time: `test_clock_that_steps_after_ledger_time_has_followed_expires_nothing`. A replica that restarts between the two steps cannot tell them from a corrected slow clock.

**What remains.** Replicas that *start* with wrong clocks cannot tell that from an outage, after which `expired` is right. They can give the answer to a member whose clock is ahead by more than the time until the reset. A horizon per member, raised by each
expiry, would close that, but it would stop that member until the date arrives, and a status query would have to write. Refusing the reset instead would let one member block it.
tests/known_issues/test_confirmed_clock_steps.py shows it.

**Test.** `transfer_that_a_reset_can_revive_is_not_expired` in tests/scenario/scripts/time_reset_scenarios.cc.
