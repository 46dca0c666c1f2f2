# Execution of format version 4

## Problem

In 1.2.0, clients and two replicas decided whether a payment was new, before it was signed. That cost round trips, and each race between
the check and the execution needed its own repair. Now execution decides, from state that every replica has:
permanent keys, the matching horizon and streams. [docs/execution.md](../docs/execution.md) has the rules.

## State

Five tables need rollback, memory checksums and a form in snapshots. `StateTable` has these once, and the duplicate window moved to it.
A table is a list of segments, of which only the newest changes, and a savepoint is three counts.

The matching horizon has up to 16.8 million records. These options were compared by calculation only:

| Option | Result |
|---|---|
| One queue with one index | Each expiry costs a cache miss on the replica thread, and a snapshot needs a copy |
| Two generations | Each insert probes both, and each snapshot writes the open one again: up to 537 MB |
| A fixed array without keys | About 9% false conflicts for a search of 1 s at 100,000/s, and a member could aim at another's slots |
| **One segment per snapshot interval** | An insert touches only the newest segment. A sealed one is written once, and expires whole. A search reads only the segments after its ID |

A segment is sealed only with 32,768 records, and is copied otherwise. Without that, short snapshot intervals would give thousands of pieces.
A record has 32 bytes instead of the planned 24, because two indexes do not fit in 64 bits for the life of a ledger.
The cost is a longer start: a full horizon is read and indexed again.

## Deviations from the design

| Deviation | Reason |
|---|---|
| An exact retry of a checked transfer is `retry`, not `reference_used` | Otherwise each failover costs a status lookup per transfer in flight |
| `search_required` precedes `out_of_order` | A batch without entries put all its successors out of order. A file of 5,000 transfers with a used `MsgId` took 8.5 s |
| A retry of an executed marker precedes `marker_refused` | Its final answer must not change |
| Streams are a 16-way set-associative cache, not one LRU list of 4,096 | A slot is only ever replaced, so the table needs no deletion and no list to undo. With random IDs, 1,000 newer streams evict one with a probability of about 5 in a million |
| A `searched_id` whose term ended before the horizon is unknown | The ends of terms then expire with the horizon. The sender searches again |
| A `duplicate_of` entry on a used reference stores no identity record | A status query would find that AM05 entry instead of the payment |
| The digest 0 marks an import, which ends no markers | The design needed the distinction, and had no field for it |
| A checked marker of batch version 3 is not permanent | An import stores the message key, which would block 1.2.0's first marker of that `MsgId` |
| A reference with surrounding spaces from before the upgrade becomes permanent | Its window record has the key of the old spelling, so another spelling would pay again |

## What went wrong

- A start replays its log without the stored keys wherever the results say that a transfer was new. But two pieces of state depend on stored data
  although the result does not: the message record of a searched transfer, and a displaced window record. Such frames now get a full lookup.
- Execution rejects a frame below version 4 after one of version 4. The checkpoint that a disaster recovery appends had version 1, so every recovery failed in the simulator.
  It now has the version of the last frame.

## Checks

The execution model checks entries only, with the same disk partitions for identities as for references. It forgets a permanent key after 2^26 entries,
which bounds an audit's temporary files. Eleven new mutants cover the rules.

`payment_history_test` runs generated histories on two real ledgers with horizons of 2 to 128 entries. One rolls frames back, the other restarts from snapshots, and their results
and snapshot digests must agree. It generates only resends that keep a link to their payment, and no markers, clock resets or recoveries. Markers and revoked searches have directed tests.

Its first run showed a limit of the design. A paid transaction is resent, unflagged, under a new `MsgId`, and that message is resent under a new UETR.
If the second resend executes before the first is recorded, the ledger has no link to the payment except an unflagged `TxId`, and it pays. The generator now flags a resend of an unrecorded resend.
3,000 histories then passed. Throughput and the start with a full horizon were not measured.

## Changed fault tests

| Test | Change and reason |
|---|---|
| `lemark-sim --conditions` | 30% of the attempts are batches of version 4 with an identity. The new random draws change what each seed does |
| `lemark-sim --streams` | Every second stream signs its order |
| `PromiseChecker`, `LedgerModel` | They find a leaf's condition by its signature commitment, and apply the new models |
| `extend_unsigned_tail`, `extend_relayed_tail`, `withhold_checkpoints` | Their frames must be valid, so they have version 4 instead of 1 |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Searches

A new payment needs no search. If it may repeat another, the sender [searches history](../docs/payment-files.md), and execution accepts the result only if nothing related has executed since.
Equal fingerprints **collide** unless both are weak. Execution keeps identities for the **matching horizon**, the last 4,194,304 entries.
It keeps message keys permanently, and likewise the fingerprints of a flagged payment that is no duplicate, or is an import (a duplicate without a message digest), so that a withheld original cannot pay after its resend.

| The transfer has | It needs a search if |
|---|---|
| No `duplicate_of` | The ledger began before version 4, and the member has no entry with the reference `lemark-message/import`, which ends `import-payments` |
| No `searched_id` | It is flagged, collides with a permanent fingerprint, or has a held reference. Or its message key has been used, unless only by the same digest, and last within the horizon. Or the ledger began before version 4, and it is dated at most 5 s after the member's last `reconcile` |
| A `searched_id` | The log lacks that entry, as after a disaster recovery, or its term ended before the horizon |
| That, and no `duplicate_of` | The ID precedes the horizon, the member's last marker, a hold of its reference, or a colliding entry with another digest |

### Streams

Execution keeps 4,096 streams per member, in 256 sets by `stream_id`. A new stream replaces the least recently used of the 16 in its set, but a batch without an entry only one that is older than its original. An unknown stream has the last sequence 0.
