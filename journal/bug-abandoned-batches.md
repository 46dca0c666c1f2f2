# Abandoned batches executed after the documented limits

**Found by** independent testers (models) of the protocol and of recorded runs, in three cases. Each time, a linearizable status said `UNKNOWN`
after the limit, and the payment then settled. A bank that had paid in another way had paid twice.

| Case | Cause |
|---|---|
| A copy at a follower whose disk then filled executed 300 s later | Only the leader's timer ended a copy, and that timer stops while the follower's own disk is full or a configuration changes |
| A delayed copy executed under the next leader | `ForwardedBatch` names no leader |
| After a pause, cancelled batches executed one per 0.9 s | The origin ignored their `in_future` results, and repeated each when it became the oldest ([bug-stream-order](bug-stream-order.md)) |

## Fix

A batch's age is separate from the timing of the leader. It starts when any replica first sends the batch to a leader, always runs, and runs at a
quarter of the speed while the ledger is busy. A batch without a waiting client ends at 48 election timeouts: 14.4 to 57.6 s. From format version 3,
`AddressedBatch` carries the leader and the age, so that a copy ends with its original and reaches no other leader. Without the age, a copy that was made
late could have lived for twice the limit.

## Options that lost

- **Never repeat a cancelled batch.** Clients give up long before followers complain, so a leader that ignores clients would stay.
- **Stop timing the cancelled successors of the oldest batch.** A leader could then order one batch per timeout.
- **A deadline in wall time.** It fails when clocks step.

## Cost

One more peer message, and a pass over the origin's window per tick. Until version 3 is active, a copy is bound to the leader that its receiver
knows when it arrives, and has an age of its own.

## Tests

`abandoned_batch_expires_on_follower_with_full_disk`, `passed_on_batch_expires_with_its_original` and
`delayed_copy_of_abandoned_batch_reaches_no_new_leader` in tests/scenario/scripts/stream_scenarios.cc. Scenarios and attacks that drop
`ForwardedBatch` drop `AddressedBatch` too.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Limits per party

A batch is abandoned when its stream closes, or shortly before its `timeout_ms`: by a quarter of it, at most 250 ms. The timeout starts when the request
reaches the replica, and is checked every 10 ms. What can still happen depends on how far the batch has come:

| The batch is | It executes |
|---|---|
| At its origin | Never |
| With the leader | Under that leader only, normally within 0.2 s. A leader that needs over 20 s is [replaced](../docs/trust-model.md#a-leader-that-does-not-serve-clients), unless every majority has [slow disks or links](../docs/architecture.md#slow-and-full-disks) |
| On its way to the leader | Under that leader only, within 60 s. An origin that alone cannot reach the leader repeats its oldest batch for that long. The leader drops what a slow link delivers later, and copies at other followers expire with the original |
| In the log | It has executed, and commits unless an election discards it, however long an outage lasts |
