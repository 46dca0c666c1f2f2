# One replica could forge every answer without a receipt

**Found by** the project's own review of the trust model, which listed it as a limit.

**Symptom.** With `lemark-adversary` as one of three replicas, the clients returned its false balance, `unknown`, `pending` and `committed`, its `NOT_FOUND`, and its feed without a rejected transfer.
The false `unknown` also made the library itself pay twice: a retry of a UUID after the duplicate window looks the reference up, and sends it with that answer's `commit_index` as `lookup_index`.

**Cause.** The libraries asked a second replica only about `invalid` and `expired`.

**Fix.** One replica is bad at most, so one of any two is correct. The C++ and Python libraries, and with them the command line and the gateway, ask further replicas until two agree.

| Answer | What one replica could do | Now |
|---|---|---|
| A receipt for a submission, a transaction ID, a reference with its `created_at`, or a settled UUID | Nothing: no other entry can be the answer | One replica suffices |
| Any other receipt for a reference | Show an earlier use, or an AM05 duplicate, so that a settled payment looks rejected | Two replicas name the same ID |
| `unknown`, `pending`, `invalid`, `expired`, `committed` without a receipt | Claim it | Two replicas give it. The lower `commit_index` counts, so a false one cannot extend a lookup |
| A balance | Claim any | Two replicas give it. If their sequence numbers differ, the account's verified receipts between them must lead from one balance to the other |
| A page of a feed | Omit entries, end early, or move the start of a feed "from now" | A page counts as far as another replica's page with the same entries reaches. If they end differently, a third decides |
| A permanent refusal of a read | Claim it. The check of `PERMISSION_DENIED` only asked whether the configuration was current | Two replicas give the same code |
| `is_replay`, a refusal of a submission, `expired` for a submission | Nothing | Unchanged |

**Options that were not taken.** A root of the balances in each checkpoint would make a balance provable, but changes what every verifier reads, and costs a Merkle update per transfer.
Asking again until two balances are equal never ends for a busy account. Merging two pages would split their ranges, which a statement stores whole.

**A regression of the first version.** An independent tester (a model) read one account with 10,000 transfers/s from 32 threads. Each read verified the receipts between its two answers by itself, which delayed the others' second requests
and so widened their gaps: 42 reads succeeded in 5 s instead of 4,249, and 20 timed out. A client now runs one read per account at a time, and the calls that arrive meanwhile share the next. So it verifies each receipt about once.
The same tester found that the Python client, with one of three replicas down, cancelled a slow confirmation for 8 s in favor of the replica that had already answered. Both libraries now leave a slow replica only for one that the read may use.

**What no client can confirm.**

- The `pending` ID in a `Submit` stream promises nothing: a correct leader can lose that entry in the next moment, so no second replica could tell a lie from an election. No library returns it as an answer, and a status query for it is confirmed.
- A call that names its replica asks for that replica's view. Only `invalid` and `expired` are confirmed then. A program that uses gRPC directly must compare two replicas itself.
- A certificate or a configuration can be old, but never false. Reads carry the newest receipted index, and governance reads the history from a majority.

**Cost.** A confirmed read takes two round trips and two barriers instead of one, and a client must reach two replicas. The balance of a busy account adds a page of its feed, and a busy feed a third page.
A new payment has no lookup, so its path is unchanged. `lemark bench` turns the confirmation off, because its checker must see the answer of each replica.

**Tests.** `tests/adversary/test_false_answers.py`, `tests/unit/client/read_confirmation_test.cc` and `ReadTest.ConcurrentReadsOfOneAccountShareAConfirmation`. The expected failure about a false pending ID reads it from a raw stream, which no fix can change, so it stays;
`test_false_pending_id_of_a_submission_is_unknown` checks the library. `ReadTest` has four mock replicas instead of three, since two of its tests disable two. A further one has a single usable replica.
