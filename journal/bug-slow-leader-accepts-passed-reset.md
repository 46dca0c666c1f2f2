# A leader with a slow clock executed a reset of ledger time to a time that had passed

**Found by** an independent tester (a model) of the core.

**How it showed.** Ledger time was 10 days ahead, and the leader's clock 120 s behind. The followers answered `expired` for a new transfer. Governors submitted a reset 10 s after its time, the leader accepted it, and the transfer settled.

**Cause.** The leader compared the reset's time only with its own clock.

**Fix.** It also compares it with the time that a majority's clocks have reached, and waits until it knows those. The second latest clock would be stricter, but two wrong clocks would then make the other followers replace every leader for omitting the reset.

**What remains.** Followers execute a reset that the governors have signed without that check, because one that refused a late frame could stop the ledger for good. So a bad leader, or one of a majority with slow clocks, can execute a proposal whose time has passed, until the next change of the configuration makes it stale.
`tests/known_issues/test_passed_time_reset.py` shows it.

**Test.** `test_leader_with_a_slow_clock_refuses_a_reset_whose_time_has_passed`, which fails without the fix.
