# One rule for ledger time

## Problem

The leader's choice of ledger time had grown a case per bug: a median of active or of all members, a base time, an exception for a single member, one for a slow leader, and one for a bare majority.
Four outages remained, and a member could move ledger time by half the duplicate window with one postdated transfer.

## Decision

There are two candidates, the majority's clocks and the elapsed time, and the active members vote for the nearer. [architecture.md](../docs/architecture.md#what-a-leader-selects) has the rule.
A frame always gets one of the two, so nothing ratchets, and both directions use the same code. The case of a bare majority went too, because a frame's signed clock readings let it commit after a failure.

| Option | Result |
|---|---|
| Execute everything from confirmed time minus the window on, so that a jump stops no payment | It would end the first outage below by construction. But status queries, reference reuse and statements derive the window from ledger time. Not built |
| Let ledger time fall without governors | Verifiers accept a fall only at a signed reset |
| Cap the later candidate at the latest `created_at` | After an outage, an old file would become the present, and outvote current members |
| Let the votes decide frames without a transfer too | Built first. After a correction, the stepped members' votes advanced the wrong time for 10 s more, and current transfers expired after the reset |
| Votes that never expire | One member's retry from before an outage blocks another for good |
| Old transfers vote for the earlier time | One stored transfer blocks a current one during a backward step. They abstain |

**Cost.** After a real step of over 5 s, the first member with the new time waits until as many others have followed, or have been idle for 10 s. The old rule let it pass within half the window.

## What remains

In each pair, the replicas see the same, and the two runs need opposite answers.

| One run | The other | The rule |
|---|---|---|
| Most clocks step forward, with those of the active members | The end of an outage | Follows. Governors must reset a wrong jump |
| The same with one member, beside a clock that has not stepped | Most slow clocks are corrected | Waits for a second member or the last clock, since that needs no governors |
| A majority restarts with slow clocks, and a member is ahead of the last commit | A bad leader and a member move time forward | Waits for the time that the replicas did not measure |
| Ledger time is ahead of right clocks, and the only member is as far ahead | The clocks have stepped back | Follows the member, by the existing lead at most |

`tests/known_issues/test_confirmed_clock_steps.py` shows the third. A future `--ledger-time` caused the last, until governors [stopped signing one](finality-across-recovery.md#the-time-of-a-recovery).

## Two finds of an independent tester (a model)

**An instant payment settled 63 s after its deadline.** A pause of over a minute counted as a step, so ledger time lagged, and the payment, which was dated inside the pause, confirmed that.
A long pause now counts like a restart. That leaves suspended hosts and long outages, so a frame also states the time of the clocks, and execution skips a transfer whose deadline lies between the two.
Rejecting it would give a receipt that contradicts its own ledger time. Advancing ledger time to the deadline would let a member choose the time. The cost is that instant payments expire during a forward step of a majority's clocks.

**A reset revived a transfer that the lost replicas had answered `expired`.** A recovery's resume time was a jump, so it confirmed nothing. The recovery's entry now raises confirmed time to its signed first term, which is the time of `prepare`,
or to ledger time if that is lower. Confirming ledger time itself would make a wrong jump of the salvaged ledger final. If the clock of `prepare` was ahead by more than the window, only another recovery corrects that.
If the lost ledger had followed a step of over the window, it expired transfers that were only seconds old, and nothing that survives says so. Expiring everything before the recovery would cover that,
but would also refuse the retry of every transfer that the recovery has lost. [A later entry](finality-across-recovery.md#an-expiry-during-a-lost-clock-step) delays `expired` instead.

## Review of the first confirmed time

Commit d8c4d5de kept one slow clock in a bare majority from setting a new ledger's first time, unless the frame had a transfer. But a current transfer cannot execute at that time, so it gained nothing and still caused the harm.
Now only a transfer that can execute counts. The check also used the clocks of learners and of peers that had long been silent.

## Changed tests

| Test | Change |
|---|---|
| `postdated_transfers_do_not_raise_their_own_limit`, `only_member_after_restart_does_not_raise_its_own_limit` | Stricter: the transfer that is dated two days ahead had to settle, and must now be refused |
| `test_clock_that_steps_after_ledger_time_has_followed_expires_nothing` | Its setup needs a second member to cause the jump. The assertions are the same |
| The disabled `only_member_resumes_ledger_after_most_clocks_are_corrected` | It contradicts `first_member_after_restart_does_not_confirm_clock_step`. `ledger_resumes_after_most_slow_clocks_are_corrected` checks both ways out |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### What a leader selects

There are three sources of time: the majority's clocks, the time that has elapsed since the last commit, and the members' signed `created_at`.
If the first two differ by up to 5 s, the leader takes the clocks. Otherwise the members that have sent a transfer in the last 10 s decide between them:

- Each votes for the time that is nearer to its latest `created_at`, and abstains if that is far before both. The later time needs more votes than the earlier one, and one of them in that frame.
- The leader votes against a jump of over half the duplicate window, if some voter's clock has not made it, and its own has not or only while it ran.

The elapsed time includes a restart or a pause of up to half the window. So payments continue during a step in either direction, and the first new
transfer resumes a ledger that was off for a month. A leader that has started during a backward step may lag, and is [replaced](../docs/trust-model.md#a-leader-that-does-not-serve-clients).
