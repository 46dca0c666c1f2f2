# After a restart, the first member confirmed a clock step alone

**Found by** an independent tester (a model), on real processes.

**How it showed.** Seven replicas restarted in turn, without traffic. Then five followers and one member stepped by 10 days, and that member paid once. Ledger time followed, although the leader's clock was right, and all other transfers expired.

**Cause.** A replica knows only the members that it has seen since its start, so the first one was its own median.

**Fix.** While the leader's clock or two voters' show a step, and the leader's own elapsed time agrees, a single known member confirms no time more than half the window ahead.
A leader that starts with a right clock after a long outage does not agree, so one member still resumes the ledger at once, even beside two slow voters.

**Cost.** After an outage of over half the window, a leader whose own clock is that slow waits for a second member, or is replaced after 64 election timeouts of refusals.
If all hosts were suspended that long and two voters' clocks stay slow, a ledger with one active member waits until they are corrected.

**Regressions.** A second independent tester (a model) found two.

- The limit counted from the leader's own clock, so one that had started 10 days slow refused the only member of an idle ledger. It now counts from ledger time if that clock is over half the window behind, as `slow_leader_accepts_only_member_of_idle_ledger` shows.
  The first attempt always did so, and a third tester (a model) moved ledger time by half a window at a time, as in `only_member_after_restart_does_not_raise_its_own_limit`. No tester has tried the second.
- If replicas boot with the clocks of a month ago, and all but two are corrected, the only active member waits for the other two. The replicas see the same as in this bug, so no rule passes both.
  The fix stays, because that wait ends with the correction, and this bug expires every member's transfers until governors act. [A vote](ledger-time-by-vote.md) has since replaced these rules.

**What remains.** By reading, if the first two members since the leader's start have both stepped, they are the median. Keeping the members' times across a start would need a new format.

**Tests.** The scenarios `first_member_after_restart_does_not_confirm_clock_step` and `only_member_resumes_ledger_with_two_slow_voters`.
