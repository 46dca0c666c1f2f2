# A clock step set a new ledger's first time

## Problem

Six of 20,000 simulator seeds stalled at commit 467c7203. The suspect was the [vote on ledger time](ledger-time-by-vote.md), and that guess was wrong:
a log of each selection showed that the vote had not run when the time went wrong. It needs an elapsed time, and without one the leader took the majority's clocks unchecked.
Confirmed time starts at the first time, so no reset corrects that.

| Seeds | What happened | Effect |
|---|---|---|
| 15329, 20789, 25528, 29335 | The clocks disagreed at the first election, so the ledger committed without a time. Then most clocks stepped a year forward, and the next frame took their time | Every transfer expired |
| 18200 | The same, with a step backward | Confirmed time lagged by a year, so old transfers never got `expired` |
| 21544 | The leader had set a right first time, which had not committed. Only an inherited time limited a step, so its next frame followed one | Ledger time was a year ahead |

The first five passed the check that was meant for one slow clock. It looked only at the present frame, and accepted both clocks that agreed on a wrong time and a majority that was ahead of a right clock.

## Decision

A time needs two sources, and a ledger without a time has only the clocks and the members. So a frame sets the first time only with a transfer that is dated
at most 5 s after the majority's clocks, and at most half the duplicate window (or 60 s) before them. The rule is in `LedgerClock`, so a follower does not complain about a leader that waits.
Any time in the leader's log now limits a step, whether or not the leader has inherited it.

One exception remains: the ledger's first frame takes the clocks' time if all known clocks agree within 60 s, including the leader's own without its steps.

| Option | Result |
|---|---|
| Let any frame use clocks that all agree | A restart during a shared step erases all evidence of it. Seeds 3 and 4 of `clock_step_does_not_set_first_ledger_time` are that case. Not built |
| No exception for the first frame | It would also protect a ledger that is created with all clocks wrong. But every new ledger's governance entries would be dated 1970 until its first transfer. Such a ledger holds no payment, and can be created again. Not built |

**Cost.** If the clocks disagreed at the first election, ledger time stays 0 until the first transfer, and one that is older than half the window gets `UNAVAILABLE` until a current one arrives.

**Result.** The six seeds pass, as do 2,000 others, and 2,000 more in a temporary build in which about half of the faults were clock faults. The change alters the schedules of the six,
so the stronger evidence is that three new scenarios fail without it.

## Instant payments during a forward step

They still expire while the clocks of a majority are ahead. Two ways to tell that step from the end of a suspension were considered, and neither is safe:

- **A voter whose clock has not stepped.** A resumed virtual machine that has not yet corrected its clock looks the same.
- **Members whose `created_at` keeps pace with the elapsed time.** So does a backlog that a member sends at its original rate.

In both cases a payment would settle after its deadline. A safe rule needs a member's signed statement of its present time, bound to something that the ledger issued after the step.
