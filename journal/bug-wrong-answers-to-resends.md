# Wrong answers to resends and concurrent attempts

**Found by** a tester (a model). No case moved money twice.

| What happened | Cause | Fix |
|---|---|---|
| A resend's status changed from `committed` to `expired` | Every time before the resend's entry kept the replica's `expired` | Only a time that had expired when that entry executed does, by the replica's own `WindowHistory` |
| A changed resend with an expired `CreDtTm` never got an answer | The library reported the expiry of its record as `reference_used`, so the record kept its time | That skip makes the record take the current time |
| An unsent salary got AM05 in a resend with new `InstrId`s | A paid sibling was recognised only with its `InstrId` | Its reference, values and `TxId` suffice, unless the transaction is a copy within its message |
| Two calls for one queued payment both lacked `is_replay` | The final leaf has the opening event's commitment, but another index | Both libraries claim an opening event by its reference too |
| An unchecked transfer got the `reference_used` of a concurrent checked one | The key by which a replica joins batches ignored the condition | It covers the condition |
| A declared duplicate under a reference from before the window had the status `unknown` | It has no record by reference, and a time inside the window was never searched | That time is searched if the reference has a permanent key |

**Tests.** `test_unannounced_resends.py` and `ConcurrentAttemptTest`.

**Cost.** Concurrent attempts with different conditions are each ordered. An ISO 20022 message takes 8 more bytes of memory per transaction.
