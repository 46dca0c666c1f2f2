# Final answers under clock steps and resets

## Problem

In 1.2.0, `expired` and the dropping of reference records followed the retention horizon, which a reset lowers. Four guards tried to keep that safe: a deadline on the reset, a search of history for
forgotten transfers, a clock without its forward steps, and samples of the leader's log. Two expected failures still revived an expired transfer, because each guard trusted a clock or the leader.

## Decision

Execution derives a confirmed time that no jump raises and no reset lowers. Everything final depends on it alone. The four guards are deleted, with `ProposalIntake` and `checked_entries`.
[architecture.md](../docs/architecture.md#ledger-time) has the rules.

| Question | Options | Choice |
|---|---|---|
| Where does confirmed time start? | At the first frame of version 4, as designed. At the frame before it. At the retention horizon | The frame before it, so that the first frame's own jump stays resettable. The horizon would delay `expired` after any early outage |
| What does the token bucket count? | Advances of ledger time, or of confirmed time | Confirmed time. It never falls, so one high-water mark makes a replaced frame free. Otherwise failed elections drain the bucket |
| Does a certified frame refill it? | Yes, or it is only free | Only free. With refills, a leader could alternate between two halves of its followers |
| What does a leader without tokens do? | Advance as far as they reach, or not at all | Not at all. Partial advances would use each new token, and close a 60 s gap in four hours. A held time becomes a free jump within 60 s |
| Must a jump carry readings? | Always, as designed, or if the leader has them | If it has them. A follower sends its reading before the unsigned time, on the same connection, so a correct majority's are there. A requirement would need exceptions for founding and recoveries |
| Where are the readings? | A control entry, or a field of the frame | A field. They need no leaf, and a term's first frame has a fixed layout |

## Consequences that the design did not name

- A status query recomputes the horizon at an old entry from the links, which do not show confirmed time. The leader therefore holds ledger time while a reset is pending, and the query reads the next frame.
  A bad leader can only raise that value, which never changes `expired`.
- Transfers can now settle before the time that a reset names. A statement's export lowers that time to that of the account's next entry.
- A voter that restarts with a slow clock could not co-sign until the next commit. The leader now appends a checkpoint when it sees such a process, so `check-stop` and the alert need no further state.

## Limits

- A leader can collect readings during separate clock steps of one term, and jump later. Payments then stop until a reset, but no answer changes.
- A ledger whose time is ahead activates no version 4, and this release refuses to reset it. Release 1.2.0 must do that first.
- `LedgerClock` and `LedgerTimeMonitor` remain. They keep payments running during a step, and no final answer depends on them.

## Changed tests

| Test | Change and reason |
|---|---|
| Scenarios `time_reset_resumes_payments_and_repeats_none`, `answers_stay_the_same_across_time_reset`, `reset_that_commits_late_revives_no_expired_transfer`, `status_query_spans_time_reset`, `status_uses_horizon_of_late_window_change` | A transfer that is dated inside a jump now gets `UNAVAILABLE`. They wait for confirmed time before they expect `expired`, or date the transfer before the jump |
| `time_reset_is_refused_below_forgotten_transfer`, `followers_pass_on_only_a_safe_time_reset` | Replaced: the reset now executes, and the retry must be a replay |
| `leader_that_refuses_a_late_time_reset_stays`, two tests of the deadline in `test_late_time_reset.py`, `test_frames_without_a_transfer_do_not_prevent_a_reset`, `ledger_clock_test.cc` | Deleted with their mechanism |
| `tests/upgrade/test_time_reset.py` | The reset runs under 1.2.0, after this release has refused it |
| Mutant `status_expires_by_executed_time` | It must also remove the check of the final horizon |

The simulator's checker now requires each `expired` to precede the final horizon. `random_clock_steps_and_resets_change_no_final_answer` mixes steps, resets, restarts, reused references and withheld batches.

The random scenario found one more bug. After a reset, the retention horizon can be after ledger time, but the backfill refused `too_old` for any later `created_at`. So after a restart, no replica could rebuild that segment from its own log.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Final answers

Execution derives more times from the log:

| Time | Value | Effect |
|---|---|---|
| Retention horizon | Ledger time minus the duplicate window. Only a reset lowers it | An earlier `created_at` does not execute now |
| Confirmed time | A frame that advances ledger time by up to 60 s advances it by twice that, up to ledger time. A larger *jump* adds nothing, unless a disaster recovery signs it. It never falls | A reset returns ledger time to it |
| Final horizon | The retention horizon, less the time that is not confirmed. It never falls | A reset returns the retention horizon to it. Only earlier reference records are dropped |
| Expiry horizon | The same, but less every jump that is not *proven*. It never falls | Only an earlier `created_at` is answered `expired` |

A jump is proven once the ledger has run for a duplicate window after it, or a disaster recovery signs its time. Jumps during that wait start theirs when it ends.
So `expired` holds by correct clocks too. A transfer between the expiry and retention horizons gets its receipt, or `UNAVAILABLE` with "can still undo".
For example, after an outage of an hour, `expired` comes an hour late for the next five days. Transfers inside the window are unaffected.
An idle leader appends a checkpoint every 30 s, so an idle period is no jump.

### What a follower accepts

A follower holds back a frame that no certificate or signed disaster recovery covers, until both limits permit it:

- **The time** is at most 5 s ahead of its own clock or of a majority's signed clock readings, or adds only the elapsed time to a committed one. Followers sign a reading each second, for one term and configuration.
  The leader attaches them to a frame that advances ledger time by over 5 s, so that frame still commits if the replicas with those clocks fail.
- **Confirmed time** advances by at most twice the time on its monotonic clock, plus five minutes. So a leader cannot confirm a jump by splitting it.
