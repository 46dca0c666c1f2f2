# The liquidity queue

## Problem

A payment beyond the debit cap was rejected with AM04, and its sender had to retry. Banks that owe each other could not settle at all without more credit.
A settlement system queues such payments, orders them by priority, and nets gridlocks. [Execution](../docs/execution.md#the-queue) has the rules, and [treasury](../docs/treasury.md) the guide.

## Decisions

These differ from the first design, each because a simpler rule serves.

| First design | Built | Why |
|---|---|---|
| An event has a body of its own | It has a transfer's body under leaf kind 9 | Salts, access checks, history blocks and evidence work unchanged. An old verifier rejects the unknown kind, so none shows an open payment as settled |
| `expires_at` is a new field | It is the `deadline` of a checked transfer | One field, with one meaning: no settlement afterwards |
| Options in every batch | Options behind a flag of the condition | A transfer without options has the same bytes as before. More flags are free for later stages |
| A cancel ends the payment in its own step | It marks the payment, and the scheduler appends the final leaf | Every request still has exactly one entry, so no mapping from results to indexes changed. The price is the brief state `cancelling` |
| A final leaf has a `request_index` | History finds the opening by the transfer's key | No root would cover that index |
| Ready lists and a cursor in the state | Readiness is a function of balances and queues. A cache marks a superset of the ready accounts | Nothing more to snapshot or roll back, and the model needs no cache, so it checks this one. A round is never cut short, so no member waits for a cursor |
| The final leaf rewrites the reference's record | The record keeps the opening, and the libraries then read the status | The records stay append-only |
| A command names reference and digest | It names the digest | The digest covers the reference |

Found on the way:

- The checkpoint leaf hashes the count of scheduled entries. Otherwise a host could present a request's entry as scheduled, and drop its batch.
- The scheduler does not run after a control entry, during a configuration change or at a resume checkpoint. Those places fix the index of the next checkpoint, or have no signature.
- A leader could stop expiry by appending no checkpoint, so followers complain after a second without a run, plus a margin.

## Measurements

| What | Before | After |
|---|---|---|
| Instructions in `execute_frame`, for 153,600 plain transfers (`frame_benchmark` under callgrind, one run, no open payment) | 476.55 M | 476.68 M |
| The same with preparation, leaves and commit | 4,981 M | 4,986 M |

`ledger_benchmark`, one run of 200 frames with 25 plain transfers and a checkpoint each, on a loaded machine:

| Queued payments | Median | p99 |
|---|---|---|
| 0 | 30 us | 98 us |
| 100,000 | 51 us | 498 us |
| 100,000, and a netting pass in the frame (one frame a second) | 494 us | 4.0 ms |

Three real replicas took 160,000 gridlocked payments from three files, and lost their leader. Netting settled 96,349 in about 100 s, and the other 63,651 expired within 3 s.
The reports added up to the balances. The latency of other transfers beside such a queue was not measured.

600 further seeds of `lemark-sim --queues` and 3,000 generated histories passed. The generated histories found each of six bugs that were planted in the scheduler and in netting.

## Wrong guesses

- The audit discards payloads before its model runs. A command's body is its payload, so the first audit of a real cluster with a cancel failed.
- A checked transfer's key stops only later checked ones. So a plain transfer could reuse the reference of an open payment after the duplicate window, and hide it from `cancel`. Options now also store the key that stops those.
- Commands need only the digest, but the tools took it from the opening event, which a lost range can hold. They now fall back to the list of open payments, apart from the gateway.
- A pause held back AC06, although a suspended member can neither cancel nor resume.
- The first instruction count showed +0.04%. It had collected only compression, parsing and signatures, and no execution.

## Readers that overlooked the wait

An independent test found three.

| Problem | Fix | Not chosen |
|---|---|---|
| `import-payments` read no events, so the UETR of an open payment paid twice | It imports the opening event, and skips the final leaf | |
| A rerun after a recovery paid a cancelled row whose opening was lost | `submit` withholds a row whose revoked receipt is cancelled or open, until it is confirmed | Using up the reference protects other hosts too, but cannot be undone for a row that was only open |
| A BIC changed while a payment waited, and its message became a mismatch | The verdict is `incomplete` if a configuration since `created_at` agrees. Only a salted leaf can be a final one, so a transfer in a batch of its own keeps the exact verdict. One in a larger batch that is dated before the change does not. A [count in the salt](configuration-count-in-salts.md) has replaced this | The opening's index in the final leaf gives an exact verdict, but changes the leaf of a settled transfer |

## A cancellation that is lost with its opening

A recovery paused only members with open payments, and `submit` withheld what its own directory knew. Any other sender paid the cancelled payment.

**Invariant.** After a recovery, a payment with options settles only after a `resume_payments` of its member. If it is dated before the recovery, that command names a pause that began with its opening or later.

| Option | Result |
|---|---|
| Refuse payments with options that are dated before the recovery | Misses the commonest resend: `lemark transfer` and the libraries take a new `created_at` for an unknown reference. It also drives members to redate, and leaves the reference unused |
| Open only those, paused | The same gap |
| Pause every member until it resumes, also for new and funded payments | Covers any date, but not a host that retries after the resumption |
| Both, with a new pause ID for each such opening | Chosen. It needs no new state of a payment, outcome or call, and a second cancellation uses the reference up for good |
| Hold only that payment, and not its member | A held head of a queue needs new rules for the scheduler and for netting, and a command per payment on every interface |

**Cost.** Each member resumes once per recovery, even if it first uses the queue years later. A late resend stops its member's other queued payments until the next resumption. A pause no longer ends with the last open payment,
since the next resend would pay. Beyond 131,072 waiting payments, a paused member gets AG03.

**What remains.** Take a run in which the lost ledger opened and cancelled P, and one in which it never saw P, or settled it. The sources are equal. A request for P with a new date after the resumption is a new payment in the second run,
and one without options is the retry that 1.2.0 documents. Both must pay there, unless every payment needs a confirmation forever. Only the member knows the difference, and states it by cancelling again.

`test_rerun_after_a_recovery_withholds_what_may_have_been_cancelled` expected lost rows to settle at once. They now wait for the resumption.

## The pause by construction

An independent test paid a cancelled payment in four ways. The design had paused a list of members at one entry, compared dates with the clock of `prepare`, and used log indexes as pause IDs.

| Find | Cause |
|---|---|
| The backup has format version 3 | No table could store the pause |
| The member's admission is lost, and repeated | It was not on the list |
| `prepare` is 120 s slow, and the resend follows the resumption | Its date seemed to follow the recovery |
| Two recoveries from one backup | Both gave a pause the same index |

**Invariant.** After a recovery, a payment with options settles only if its member has resumed with an ID that only this epoch has and that its opening precedes, or if it is dated after a command with such an ID.

The recovery now writes nothing. The configuration history gives the epoch a tag in every format, and a member without a record of that tag is paused. Nobody can sign the tag before the recovery,
so the member's own clock separates its old payments from its new ones. The rule on the recovery's time stays, since it only adds waits.

| Option | Result |
|---|---|
| Each payment signs the epoch | A resend is signed again, in the current epoch. Only an application knows that a payment with its own `created_at` is new, so it would have to store the epoch with each, on every interface |
| Compare with the new replicas' first ledger time | Trusts other clocks instead of that of `prepare` |
| Only an applied resumption sets the time | Every opening before it changes the ID, so a member that keeps sending never names the current one |
| Any resumption with the tag sets it | Chosen. Such a member succeeds at its second attempt |

**Cost.** A member resumes once even if it is admitted years after a recovery, or if the recovery preceded the upgrade. A new payment that is dated before the first resumption and arrives after it needs a second one.

**What remains.** If the member's clock and the lost ledger were ahead by more than the time until the resumption, the cancelled payment is dated after it. Its request equals that of a new payment.
The first option would separate them, so this is a known issue and no limit.

**Tests.** `test_pause_after_recovery.py` has the four finds. `queue_rules_test.cc` generates recoveries with slow clocks, late payments and old IDs, and `lemark-sim --disasters --queues` resumes and sends a late payment after each recovery.

## Open

- Two replicas must confirm a list of open payments. Under heavy churn they can disagree until the timeout.
- Netting settles at most 1,024 payments a second, in one currency. A pass that settles nothing sees the same candidates again, so a cycle behind them waits for funds or an amendment.
- The execution model does not check that no unchecked transfer reuses the reference of one with options after the window.
- Holds need entries between requests, or the same trick as a cancel.
