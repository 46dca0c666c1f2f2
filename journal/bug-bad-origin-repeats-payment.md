# One bad origin or leader paid a UUID twice

**Found by** an independent tester (a model) of the known limits.

**How it showed.** 24 payments with UUIDs settled, and were retried with a new `created_at` after the duplicate window. One follower ignored `reference_checks`,
and 7 to 10 of them paid again. The correct replicas executed and co-signed them.

**Cause.** The member signed a transfer that execution accepts once the earlier use has left the window. The condition under which it meant to pay, `reference_checks` and `lookup_index`,
was outside the signature, and only the origin and the leader applied it.

**Fix.** There are two ways to pay twice, and each has its own guard.

| The earlier use | Guard |
|---|---|
| Had committed when the retry began | The client sends the references, without a signature, to two replicas (`CheckReferences`). The batch leaves only once both confirm, so a bad replica never holds a signed retry |
| Commits later, because both attempts were withheld | The batch, in version 3, signs the lower of the two replicas' committed ledger times. It executes only while that time is in the window, and a checked reference is retained from its entry's ledger time |

The check reads the window and the local filter, as the origin's does, so an archive outage stops no new payment. A false match is looked up at two replicas, and checked again with their lower index.
A visible use counts whatever that index is, so one from before a disaster recovery hides nothing. If two answers disagree, a third replica decides, so one bad replica cannot stop payments either.
Two replicas must also agree that the ledger has an earlier format version. The condition is hashed into the salts, so receipts, evidence files and all three verifiers are unchanged.
No step of the protocol changes: a batch whose check has expired is one more kind of skipped transfer, and causes no complaint.

| Design that was not built | Why |
|---|---|
| Execution retains every UUID for good | 2.5 bytes of memory each, 2 TB a year at 25,000/s. It also misses the UUIDs from before the upgrade |
| Followers refuse to co-sign what their history contradicts | A filter's false match needs an archive, and a new replica has no filter. They would have to stop the ledger or fail open, and a member could choose the moment |
| A signed `lookup_index` | Replicas drop expired records at different moments, so only the entries since the last snapshot point are common to all. Each snapshot would refuse and reorder the batches in flight |
| Two replicas' checks without a signed condition | A bad replica keeps two attempts, and orders them a window apart |
| The origin as one of the two, after signing | It holds the signed batch by then |

**The audit** replays conditions, so it fails a log that ignores one. It does not report every UUID with two entries: clients of earlier releases may legally sign that, and the check would need all keys of the history.
The execution model is told which entries were checked, and requires exactly their longer retention.

**Regressions of the fix**, both found by an independent tester (a model):

| What happened | Cause | Fix |
|---|---|---|
| After a reset of ledger time, a lagging replica and the audit executed a frame differently | The lower horizon retained an expired, checked record again, which other replicas had dropped. The leader's guard searched only `created_at` | It also searches the ledger times of checked entries, and refuses a reset to before one. The tester's script therefore ends at that refusal. Remembering the earlier horizon in snapshots would have avoided the wait, at the price of another format |
| A backfill from one peer refused a frame with a `check_time` in the future | The plausibility check knew only one of the two reasons for `check_expired` | It accepts both |

**Costs.**

- A batch with a UUID, an ISO 20022 payment or a `created_at` that the library chose takes one more round trip, two calls of 46 bytes per UUID, and two more probes of each reference. The client hashes and signs it twice. Other batches wait behind it.
- Such a client needs connections to two replicas that know its member's history. The calls count against the 10,000 per second of a party.
- After a whole window without a commit, the first such batch is refused once. Later batches wait for it, which keeps their order.
- A backdated, checked reference stays in the window for longer. The audit's temporary files grow by a sixth.

**What remains.** A client of an earlier release signs no condition, and no replica can add one: its documents allow a UUID to be reused after the window. Other spellings of a reference that is not a UUID are still compared only by the origin,
because the alternative is the additional round trip for every batch. A reset of ledger time between two withheld attempts' checks and their execution [breaks the argument from time](bug-condition-across-reset.md).
Before format version 3 no batch has a condition, and a correct leader of release 1.0.0 ignores even the unsigned checks, so the libraries send it no transfer that needs `ANY_AGE`.

**Tests.** `tests/integration/test_batch_conditions.py`, `tests/integration/test_conditions_after_faults.py`, `tests/adversary/test_repeated_payments.py` with the attacks of `reference_attacks.cc`, the scenario `checked_attempts_pay_once_whenever_they_arrive`,
and in `ledger_test` and `receipt_test` those of `check_time` and the condition.
