# The liquidity queue (issue 44, stage 1)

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
| A BIC changed while a payment waited, and its message became a mismatch | The verdict is `incomplete` if a configuration since `created_at` agrees. Only a salted leaf can be a final one, so a transfer in a batch of its own keeps the exact verdict. One in a larger batch that is dated before the change does not | The opening's index in the final leaf gives an exact verdict, but changes the leaf of a settled transfer |

## Open

- The results of a frame have one outcome value left. Stage 2 needs a wider encoding.
- Two replicas must confirm a list of open payments. Under heavy churn they can disagree until the timeout.
- Netting settles at most 1,024 payments a second, in one currency. A pass that settles nothing sees the same candidates again, so a cycle behind them waits for funds or an amendment.
- The execution model does not check that no unchecked transfer reuses the reference of one with options after the window.
- Holds need entries between requests, or the same trick as a cancel.
