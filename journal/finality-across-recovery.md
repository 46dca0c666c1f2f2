# Final answers and time across a disaster recovery

Six known issues were examined: two outages and a wrong payment are fixed, and three are limits. The options were compared by reasoning, and only the chosen one was built.

## The time of a recovery

**Problem.** A recovery confirms the time of `prepare`, so that no reset revives a transfer that the lost replicas had answered `expired`. So one host's clock made a decision that nothing could undo:
if it was ahead by over the duplicate window, every new transfer expired. A future `--ledger-time` also gave the new replicas a lead that one member could use.

**Invariant.** The time of a recovery has passed by the clock of every governor that signs it, within 5 s.

`prepare` writes the later of its clock and `--ledger-time` into the proposal file as `recovery_time`, and `governance sign` compares it with its own clock. A wrong time then costs one more `prepare`, before any key is used up.
Like `losses`, the field is in the proposal's digest and not in the signed statement: it guards against a wrong clock, and whoever prepares a recovery chooses its entries anyway.

| Option | Result |
|---|---|
| A recovery confirms nothing, so that a reset always helps | A reset to too early a time revives expired transfers. That exchanges an outage for a wrong payment |
| `prepare` refuses a `--ledger-time` that is ahead of its clock | It misses a wrong clock, and breaks the option on a slow host, which is its purpose |
| Governors check the signed first term | It can be 35 minutes ahead per recent recovery, and a lead of 6 s already lets a member move ledger time |
| The new replicas refuse a future time | Their clocks may be the slow ones, and the recovery is signed by then |
| Governors check a field of the proposal file | Chosen. No stored format changes. A governor whose clock is slow must correct it or wait |

**What remains.** If the clocks of `prepare` and of every signer are ahead, all their inputs are those of a run in which that time is right and the new replicas' clocks are slow. That run must confirm the time.

**Tests.** `test_recovery_time.py` replaces the expected failure with a future `--ledger-time`. `test_a_recovery_whose_resume_time_is_in_the_future_settles_transfers` now gets its future time from a fake clock of `prepare` and the governors.

## An invalid ID that commits

| | Run A | Run B |
|---|---|---|
| The leader sends a frame with entry X, and is cut off | The frame arrives, and the next leader commits it | It does not, and the next leader replaces it |
| The member is told | `committed`, with a receipt | `invalid` |
| The only source | The old leader's disk, with X and no certificate for it | The same bytes |

A recovery is a function of its sources, so X has one status after both runs, and one of the two answers changes. Executing X again under a new ID changes the answer of A.
An earlier recovery that no source holds gives the same pair: the history is equal whether it ran and discarded X, or was abandoned while the old replicas issued X's receipt.

**The default is the safe one.** Dropping X would take back a payment that a creditor has a receipt for, and every disk that stops under load has such a tail. Keeping X pays a transfer that its member has signed, once:
`invalid` concerns only an ID, and the documented reaction is a retry under the same reference. After the recovery, that retry is a replay of X.
`test_transfer_whose_invalid_id_commits_in_a_recovery_is_paid_once` checks that with a retry that the lost replicas had settled. A member that pays under another reference instead must read its feed first.

## An expiry during a lost clock step

Let W be the duplicate window, and X a transfer that is one minute old. The only source precedes X.

| Run | The lost ledger | Required |
|---|---|---|
| A | Is down for over W, by correct clocks, and runs again | It answers `expired` for X at some time, or X is undecided for good |
| B | Sees what A sees, since every clock has stepped | The same, so X must never execute |
| C | Settles X, with correct clocks | Its member's retry after the recovery executes X |

The clocks of B are corrected, and B and C are recovered at the same time, from the same source. So no rule meets all three requirements, unless A waits until it has run for W, by when X has really expired.
A step below W does the same to older transfers, which the known issue had missed: with a step of two days, a four-day-old transfer expires and then executes.

| Option | Cost |
|---|---|
| The recovery expires everything before it | Complete for transfers dated before the recovery, but gives up C in every recovery: each lost payment needs a new `created_at`. That breaks the procedure that 1.2.0 documents |
| Answer `expired` only below confirmed time minus W | Confirmed time leads by as long as the clocks were wrong, so transfers within that of the window's end are still revived. After every reset, earlier transfers could neither execute nor expire for W |
| The same, and a reset returns the retention horizon there | No undecided transfers after a reset, and the same remainder. It changes execution, the snapshot's summary, and the horizons that status queries derive from links |
| That, and the recovery adds the age of its source to the horizon | Covers the remainder, but gives up C for sources older than W / 2 |
| Keep a list of jumps, and expire by the ledger time of W of running time ago | Fails only if the clocks are wrong for W. It needs the third option too, and delays `expired` after each outage by up to W |

At first none was built, and the default paid in run B. Commit 0ed619c0 built the fifth, with the third, as follows. [Release 1.4.0](bug-expired-transfer-after-recovery.md) differs in two parts.

**Invariant.** `expired` is answered only for a transfer that has expired by a time that correct clocks have reached. A recovery has a correct time, so it needs to know nothing about the lost ledger, and sequences of recoveries need no rule.

That time is ledger time without the jumps that the ledger has not outlasted by W. Run A pays: `expired` is late by the length of an outage, for W to 2 W after it. No transfer inside the window waits.

| Question | Choice | Why not otherwise |
|---|---|---|
| A list of jumps? | One pending sum with its deadline. Later jumps wait for it | A list is unbounded state. One deadline that each jump restarts never passes on a ledger that is off every night |
| The replica's own monotonic clock? | Advances of up to 60 s in the log | A restart would forget it, and withhold `expired` for W. The log also lets the audit and the simulator check the answer |
| One horizon for dropping records and for `expired`? | Two | A replay looks up every reference on disk while the dropping horizon lags. That would slow each start for days after an outage |
| Where does a reset put the retention horizon? | At the final horizon. The proposed time no longer matters to execution | At the proposed time, every payment that was tried during the wrong time could neither execute nor expire for W. Now its retry settles, and new payments no longer wait for confirmed time |
| A recovery from a source older than W expires everything? | No | It would close the remainder below, but refuse the retries after every restore of an old backup, which is far likelier than five days of wrong clocks |

**Wrong guesses.** The horizons were first confirmed time minus W. A window that grew during an outage then left that outage's transfers undecided for the new window, which `status_uses_horizon_of_late_window_change` found.
They now subtract the lead from the retention horizon. `prepare` also signed its host's clock as the first term although `--ledger-time` was later, so a slow host confirmed too little.

**What remains.**

- Any rule answers `expired` in A after some running time F. If B's clocks stay wrong for F, it sees the same, and C with a source older than F has the same recovery. So some B pays, or some C is refused. F is W here, by which time X has really expired unless it was created during the step.
- A [step of up to 60 s](#steps-of-up-to-60-s) that a replica has not run through.
- Before format version 4, the rule of release 1.2.0 applies.
- Not built: if the window grew while an outage was unproven, a recovery keeps that outage's expiries only once its own start is confirmed. A reset before that, within the time between `prepare` and the start, can revive them.

**Tests.** `test_finality_across_recovery.py` has steps of two and of ten days, a reset and a recovery. `ledger_time_test.cc` generates steps, outages, resets, and recoveries from any earlier state.
Three scenarios and two tests of `test_late_time_reset.py` expected `expired` for a transfer that was minutes old. They now use one that has really expired, and the scenarios require the recent one to be undecided and then to execute once.
`test_status_after_late_activation.py` expected it 200 s early after a step of 400 s. It now expects the refusal, before and after a later use. `status_uses_horizon_of_late_window_change` waits 91 s instead of 61, until its whole outage is confirmed.

## Steps of up to 60 s

**Problem.** An independent test stepped all clocks three times by 50 s within 6 s. A transfer got `expired`, and settled after a recovery. This entry had called that a limit, since such a step looks like an idle period.
That holds only for the log: a running replica's monotonic clock tells them apart.

`StepFilter` keeps the offset of ledger time from the monotonic clock. A rise counts only once it has lasted for W, with one pending value as in the log. The first offset is that of the replica's own clock at its start.
`expired` needs both horizons, so the filter can only withhold it, and execution, snapshots and the audit are unchanged.

| Option | Result |
|---|---|
| A lower bound for jumps, and more frequent idle checkpoints | More steps do the same |
| Withhold `expired` for W after each start | Complete, but a restart costs five days of that answer |
| The leader marks a frame whose advance exceeds its elapsed time | Survives restarts, but changes the frame format, and followers must check the mark. Not built |
| A filter in each replica | Chosen. A replica that starts with a slow clock answers `expired` late by that much, for W to 2 W |

**What remains.** A replica that starts after the steps does not know them. It is a known issue, since the third option fixes it.

## Verdicts with a compromised replica

[The earlier entry](bug-verdicts-with-a-compromised-replica.md) has the attempts and measurements. The validator is a function of the traces, and each pair leaves the same ones:

| Verdict | Run A | Run B | What would separate them |
|---|---|---|---|
| `valid` although answers are hidden | A power loss takes the unsynced answers, and the verdict must stay `valid` | The host removes them | A sync before each answer, which cut reads from 11,900 or more to 600 a second. Nothing separates a key holder that omits an answer from a replica that was never asked |
| The wrong replica is charged | r1 sends a message and omits it | r0 invents it | A stored signature on every message |

So these are limits of the protocol, and not of every possible one. Neither passes silently where the traces can show it: the lost window is listed and raises `LemarkTraceLost`,
and the disputed message gives `invalid` with both names. A hidden answer of a host without the key has passed the replica's own check.
A second bad replica after a violation loses only its name, since the verdict is `invalid` for good. Judging it against a history that contains the first violation charged correct replicas.
