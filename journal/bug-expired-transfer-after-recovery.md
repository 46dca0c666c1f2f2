# An expired transfer executes after a disaster recovery

**Found by** an independent test, and known since 1.3.0. Ledger time followed a step of all clocks, a transfer got `expired`, and a recovery lost the step.

**Cause.** `expired` depended on a time that only the lost entries had. [The analysis](finality-across-recovery.md#an-expiry-during-a-lost-clock-step) shows that the answer must wait.

**Fix.** From format version 5, `expired` ignores each jump until the ledger has run for a duplicate window after it. A reset returns the retention horizon to the final one, so no transfer is left that can neither execute nor expire.

Commit 0ed619c0 had a first version, on which four simulator seeds stalled. Two parts differ:

| There | Here |
|---|---|
| One pending sum of jumps, so each waits for up to two windows | Eight slots, so each normally waits for one |
| Each replica filters steps of up to 60 s by its own clocks. A restart forgets them, and a start with a slow clock withholds `expired` for a window | The leader marks such a step in the checkpoint's leaf. Followers do not check the mark, since it can only delay the answer |

**Tests.** `test_finality_across_recovery.py`, and generated histories in `ledger_time_test.cc`.

**Cost.** After an outage of over 60 s, `expired` is late by its length, for a duplicate window. Until confirmed time has caught up, a replay looks up references on disk.

## What remains

- Clocks that stay ahead for a whole duplicate window. Every rule has such a limit.
- Steps of up to 5 s, and a step of up to 60 s while the leader's process is down, which looks like a short outage.
- Answers from before format version 5.
