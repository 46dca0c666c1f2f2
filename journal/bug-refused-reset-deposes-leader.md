# A reset of ledger time that was rightly refused deposed the leader

**Found by** an independent tester (a model) of the [replacement of a leader that omits a reset](bug-leader-delays-or-omits.md), whose regression it was.

**Symptom.** The leader's clock was 4.5 s ahead, and the reset's time 9 s. The leader refused it as too late, and its followers replaced it.

**Cause.** Followers applied the leader's limit, `max_clock_skew`, to their own clocks, which can be that much behind the leader's. Their timer also ran on after the reset's time had passed.

**Fix.** As the tester proposed, a follower passes a reset on, and times it, only until twice `max_clock_skew` before its time.
All proposals on one configuration share a timer, so a reset never shortens the lifetime that another proposal has given it.

**Cost.** A leader that omits a reset is replaced only if the time is over about 16 s ahead, or 30 s under load. Governors then propose a later one.

**Tests.** The scenario `leader_that_refuses_a_late_time_reset_stays`, and `test_followers_do_not_time_a_reset_that_a_correct_leader_refuses` on real processes. Both fail without the fix.
