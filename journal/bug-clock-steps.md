# A step of a majority's clocks stopped or expired payments

**Found by** independent testers (models) of the protocol and of recorded runs, and by simulator seed 28874.

| How it showed | Cause | Fix |
|---|---|---|
| After a backward step, ledger time ran at half speed. One old transfer left it behind for good | The elapsed time was rebased on each frame's time, which the elapsed time and the transfers had capped | It is rebased only upward, from committed time, except at a reset |
| After a pause, current transfers were in the future | The elapsed time omitted pauses, and no clock report was fresh | It counts gaps of up to a minute that the wall clock shows too |
| One stepped member moved ledger time by 10 days | Only a leader recorded members' times, the median of two was the upper one, and followers deposed the leader that ignored the member | Followers record them too, the median is the lower one, and idle members count while the leader's clock or two voters' lag. [bug-stream-order](bug-stream-order.md) has the complaints |
| A step of 55 s and one crash stopped payments | A step of up to a minute was followed unconfirmed, and too few replicas accepted the frame | Only 5 s are followed unconfirmed, which every replica accepts |

## Options that lost

- **Count every short gap of the monotonic clock.** In disaster seed 2, a jump of 50 s on the leader and then a step of the majority put ledger time ahead. A restarted follower
  then held back a frame that was 35 ms later than its last, for 50 s. So followers also accept a frame up to the elapsed ledger time.
- **Give that limit the allowance of 5 s too.** A bad leader could then gain 5 s with every commit.
- **Stop the members' activity timeout during a step.** An independent tester (a model) of that fix broke it both ways. After a pause of over a minute, one idle member with an old transfer
  blocked all others for good. And a follower with a right clock saw no step, so as the next leader it followed one member. A voter's clock that has not stepped tells the two apart.
- **Take any one slow voter as proof of a step.** The next tester returned one voter from a month's outage with its old clock, and an idle member then blocked all others. It takes two voters or the leader,
  and followers replace a leader whose clock alone is slow. A leader sees the same clocks in both cases, so `new_leader_does_not_follow_one_member_during_clock_step`, which idles for 15 s, leaves two voters unstepped instead of one.
- **Let followers compare a frame with their wall clock only.** After a backward step, they then kept a restarted leader that lagged by the idle time before its start.
- **Lower the elapsed time when a member agrees with a stepped clock.** A retry that is as old as the step looks the same.
- **Cap a frame by the leader's own unstepped clock, as before.** A leader that has started during a backward step has none.
- **Order nothing until fresh clock reports arrive.** It is not needed once pauses count.

## Cost

A follower lists the members of each frame. After a real pause of over a minute, or a correction of over 5 s, ledger time waits for a member to confirm it.

## What remains

If at most one voter has not stepped, or the leader has started during the step, one stepped member that is the only active one is indistinguishable from the end of an outage.

tests/known_issues/test_confirmed_clock_steps.py shows it.

A majority that restarts with slow clocks does not know how long the ledger was idle, so ledger time lags by that long. The same file shows it. In an attempt, a replica whose clock had been behind committed time since its start
selected and accepted times up to half a day later, if a transfer had them. The test then passed, but one member's five postdated transfers moved ledger time 55 hours ahead, which only governors can undo. So the attempt was removed.
A lower limit would cover only shorter idle periods, and would still break the bound of 5 s on a bad leader: such a follower receives the same frames from it as from a correct leader after an idle period.
Storing the elapsed time, or letting followers exchange their clocks, needs a new format or message, and was not tried.

If ledger time follows a step, and the stepped replicas lose their majority before that frame commits, the others hold the frame back, and no leader can drop it. Letting them accept it would let one bad leader and one
bad member move ledger time. So the leader avoids the frame instead: while the next clock after a majority's agrees with the elapsed time, it follows no time after that of the median active member. One stepped
member among several and one crash then stop nothing (`test_payments_continue_after_a_confirmed_clock_step_and_a_failure`). Two crashes, or most active members stepped, still do (`test_crash_during_clock_step.py`).
Counting idle members too failed: an independent tester (a model) corrected exactly a majority's slow clocks, and they held ledger time back for good (`test_payments_continue_after_a_majority_of_slow_clocks_is_corrected`). It costs up to 10 s after such a correction.

## Tests

Nine scenarios in tests/scenario/scripts/clock_scenarios.cc, from `backward_clock_step_under_load_keeps_ledger_time_current` on. The attack `freeze_ledger_time` resets the bad
leader's clock at every message instead of every heartbeat reply, since the own clock of 1 µs that it set caps nothing any more.
