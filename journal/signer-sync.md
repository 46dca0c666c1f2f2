# The second sync per checkpoint

## Problem

Raft needs one sync before a replica acknowledges an entry, because it trusts the disk. Here the host may roll back or empty the data directory.
If four of seven replicas certify a transfer and one of them loses its log, that one and the other three can elect a leader without the transfer.
So a replica must know at each start, without asking anybody, how much it has co-signed.

## Options

Only the last was built. The others were rejected by reasoning, so there is no measurement of a ledger with one sync.

| Option | Assessment |
|---|---|
| Record the promise in the log | One sync, but a rollback removes the promise with the entries |
| Ask a majority of peers at every start | After a power loss everywhere, all replicas are starting, so none can vouch for another |
| Save the mark after sending the co-signature | A crash in between, with a rollback of the log, forgets a co-signature that has been counted |
| Sync the log and the mark in parallel | A power loss can keep the mark and lose the log. On a majority, that leaves replicas waiting for entries that nobody has |
| Save a mark far ahead, once per many checkpoints | The same, after every ordinary restart |
| **Sync the log, then the mark in the signer directory, then co-sign** | Chosen. A log behind the mark always means lost data, so any intact majority resumes at once |

The guards of `raise_mark` and `cosign_checkpoint` state this order, so every trace checks it.

## Cost

| Measurement | Result |
|---|---|
| The signer's sync, with seven replicas on one busy host and disk ([write-path-cost](write-path-cost.md)) | p50 1.5 ms and p99 14 ms, in a run whose transfers had a p99 of 62 |
| Both syncs and the co-signatures, on three sites at 5,000/s ([origins](origins.md)) | A mean of 4.7 ms, where the p50 of a transfer was 31 or 37 |
| A sync of 24 KB into written extents, against fallocated ones ([log-write-path](log-write-path.md)) | p50 0.48 and 0.55 ms against 0.90 and 0.91 |

The cost is per checkpoint, so `checkpoint_interval_ms` bounds it at any rate. The state file is overwritten in place, which gets the gain of the last row.
The same write later took the unsynced trace records, which avoided a third sync ([bounded-tails](bounded-tails.md)).

## Limit

The signer directory must not be rolled back in place, as by a snapshot of a virtual machine. A copy of its state is detected by the file's identity.
