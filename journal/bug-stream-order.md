# One stream's batches executed out of order

**Found by** independent testers (models) of the protocol and of recorded runs, in four cases. A debit overtook its funding and got a final AM04.

| Trigger | Cause | Fix |
|---|---|---|
| A pause of over 5 s, or an origin whose clock is ahead | The origin ignored an execution with an `in_future` result that its clock denied, answered the later batches, and repeated this one. The repetition also made the rest of the batch a replay | A batch's first execution is its answer |
| The same leader is elected again | The leader dropped its queued groups, but its streams counted them as delivered, so a delayed group was next in line | The streams end with the leadership, and a stream's ID holds its term |
| A lookup is stale only on the leader, and leadership moves | The origin sent the dropped batch to the new leader | It refuses an overtaken batch once the reason for the drop can have ended: another term, if the batch has a `lookup_index`, or another configuration |
| The origin installs a snapshot (read, not shown) | It forgot which batches had executed, and sent all again | It refuses those that it had sent |

Ignoring those executions was the defence against a leader that holds ledger time back. `LedgerTimeMonitor` replaces it: every follower
reads the frames, and compares them with the time that it would have selected from the same members' times. A comparison with its wall clock alone would let one
member depose a correct leader that ignores a step of the majority's clocks.

## Attempts that failed

- **Clearing the streams, without a term in the ID.** After a gap, the origin starts a new stream at sequence 0 for the undelivered rest. If that group is the delayed one, it still overtakes.
- **Refusing every overtaken batch at a change of leader.** `leader_that_orders_one_batch_per_timeout_is_replaced` failed: its client sends some batches through
  another replica too, and the others were then refused although no leader had dropped them.

## Cost

After a pause, or with a wrong clock, a client gets a retryable error where the origin used to retry for it. The term in the ID needs format version 3.

## Tests

`origin_with_fast_clock_reports_first_execution`, `delayed_group_does_not_overtake_under_reelected_leader` and `overtaken_batch_is_refused_under_new_leader`
in tests/scenario/scripts/stream_scenarios.cc, and the attack `freeze_ledger_time`, whose mutant removes the new check. Forged groups in the tests now state the current term.

The snapshot case also made a transfer's only submission a replay. Its tester's script now ends in its setup whenever every attempt gets that refusal instead of a receipt. Its test is `only_submission_is_no_replay_after_snapshot_install`.
