# One file per operation, and state tables written once

## Problem

`close_statement` moves no money, yet release 1.2.0 names it in 17 source files. Validation, the leaf parser, the salt's field, the JSON form and execution
each had a case per operation. Format version 4 had added `StateTable` for undo and checksums, but it could not erase a record. Each table also had its own piece encoder, restore and
lines in the snapshot builder, and the replica thread copied the streams table whole at each snapshot point. Open payments (131,072 per member) could not have used that.

| Files for | Before | After |
|---|---|---|
| An operation like `close_statement`, without the five files of statements that use it | 13: `batch.h`, `batch.cc`, `leaf.h`, `leaf.cc`, `leaf_salt.cc`, `operations.cc`, `formats.cc`, `receipt_report.cc`, the model, and two each in Python and JavaScript | 6: its number, its file, its line in the table, and one each in the model, Python and JavaScript |
| A table, besides its record | 3, in nine places: `ledger_tables.h`, `ledger_tables.cc`, `snapshot_store.cc`. The header rebuilt the whole replica | 1, in one place. It rebuilds only `ledger/` |

The last three files of an operation are independent implementations, and stay.

## Operations

The batch parser needs an operation's validation, so `operations/` lies below `receipt/`, far below the accounts.

| Option | Judgement |
|---|---|
| Templates over the state's type | No cost, but every rule is in a header, which the mutants cannot replace |
| Move the account table below `receipt/` | No cost, but each offline verifier would link the ledger's state |
| A virtual `OperationState` (chosen) | Five indirect calls per transfer |

Instructions per transfer in `frame_benchmark`'s `batched` case, by callgrind, since the host was loaded and had no hardware counters:

| Step | `execute_operation` | `execute_frame`, without the growth of its hash tables |
|---|---|---|
| Before | 530 | 2,115 |
| The interface, with the last currency cached | 596 | 2,173 |
| Inlining the account lookup | 574 | 2,168 |
| Comparing the owner as a prefix, without a search for `/` | 552 | 2,145 |
| Inlining the lookups of permanent keys | 552 | 2,011 |

So the interface still costs 22 instructions, and the last step, which is independent of it, more than pays for them. From the third row on, `execute_frame` includes other changes to streams. Parsing, leaves and commits changed by under 0.1%.
The benchmark had measured frames of version 1, which have no permanent keys or streams, so it was changed first, on both sides.

The five structs with a transfer's fields stay. `Transfer` and `TransferRequest` are the library's API, `TransferFields` is what members sign, `LeafFields` is a stored format, and
`OperationFields` is packed for the cache. None has a field per operation.

## Tables

| Option for a table with erasure | Judgement |
|---|---|
| Change records in place, with a log of its own | A second implementation of undo |
| Segments with tombstones, compacted when they accumulate | A pause of the table's size on the replica thread |
| A `StateTable` of changes over the merged records (chosen) | Undo stays in one class. The sealed segment is the snapshot's delta, and each later commit merges 1,024 of its records |

A snapshot stores such a table as pages of 1 MiB in key order, and rewrites those with a change. The builder keeps the pages in memory, as it does the balances, which doubles the table's memory.
Reading them from the previous snapshot would not, but a damaged piece would then stop all snapshots until a peer repairs it. The manifest did not change.

Accounts keep their own table, since a movement is 16 bytes and a replaced account 128. `FrameSavepoint` covers both, and undoing a frame is a rollback to its first savepoint.

A trial, which was not kept, added an operation with a table of its own by the documented steps, apart from the browser. On three real replicas, its counter survived a restart from a snapshot,
an audit and a disaster recovery, and `receipt verify` printed its result.

A resident table has no committed view for reads, no iteration, and no hook for a secondary index. No table needs one yet, and the queue will need all three.

## Not built: events, and entries that execution appends

The [liquidity queue](liquidity-queue.md) has since added them.

They could not be tested end to end without the feature. A payment ends in exactly one transfer leaf, so the entry of a payment that waits must be an event. The origin and both libraries
take every answer for a transfer leaf, and what they should return instead is the API of open payments. For that work:

- Leaf kind 8 is the key import, so events need 9. A body of bytes passes through history's leaf blocks unchanged, but `server/callers.cc` lets every party read any leaf other than a transfer.
- The results of a frame have four bits for the outcome, and 11 values are used.
- A command can be an operation whose typed body is the payload, whose digest is signed and in the leaf. Batches, retries and evidence then need no change.
- Appended entries directly before the checkpoint leave every mapping from results to indexes valid. Entries between requests, as an accepted hold needs, change that mapping in
  `build_frame_leaves`, `list_signed_items`, `list_entry_payments`, `History::read_transfer`, `OpenBatches` and `BatchAnswers`.
- No root covers a `request_index` in the results, so a backfill must check it against the leaf's fields.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Adding an operation

An operation holds only its business rules. Batches, duplicates, leaves, history, rollback and the command line's reports have no case for it.

[The manual](../docs/architecture.md#adding-an-operation) lists the steps.

For state of its own, define a record as `src/operations/keyed_table.h` describes, list its type in `ResidentTables` (`src/ledger/ledger_tables.h`), and call `state.get_table<Record>()`.
The table then has rollback, memory checksums and [snapshots](../docs/snapshots.md#files), which the audit recomputes and a disaster recovery keeps. It needs format version 4. `FrameState::roll_back_to` undoes any part of a frame, across accounts and tables.

An operation has the fields of a transfer, and at most one entry. One that moves money must be in `moves_money` and its equivalents in the verifiers, since statements list no other entry. With `is_command`, its entry is an event, and its payload holds its arguments.
Only the [scheduler](../docs/execution.md#the-scheduler) (`src/ledger/payment_scheduler.h`) appends entries without a request.
