# What clients saved before a disaster recovery

## Problem

A recovery resumes from the best surviving disk, and the new replicas reuse the indexes after it. A feed cursor was a plain
index, so a consumer that had read ten lost payments skipped the next new ones, with exit status 0. `lemark submit` answered
from its journal without asking the ledger. The audit took the resume checkpoint for a second proposal of the old leader.
No fault run had included a recovery.

## Cursors

Programs store the cursor as an integer, and 1.0.0 told them that an entry's index is one.

| Option | Outcome |
|---|---|
| An opaque string with term, index and root | Exact, but breaks every consumer, also on ledgers that never have a recovery |
| Never reuse indexes: pad the recovered log | Nobody knows how many entries were lost |
| The replica refuses old indexes, by a new request field | An old client cannot say which ledger its index is from, so it is refused for good or never |
| Index + number of recoveries × a constant | My first choice. Unsafe: a second recovery from an older disk discards the first, and both are number 1 |
| Index + an offset from the digest of the recovery's configuration | Chosen. Equal to the index until the first recovery, and below 2^53 |

Only the last was built. A cursor of a discarded recovery is in another of 47 slots, or else off by a random 46-bit number.
It is accepted wrongly with a probability of about (entries since the recovery) / 2^51.

The price: a cursor that 1.0.0 saved after a recovery looks like one from before it. It is refused, and the error gives both ways on.

That left 1.0.0 and plain gRPC clients skipping payments without an error. So the third option was added for them: without `is_cursor_checked`,
a replica refuses every index that a recovery has reused. They must be upgraded after a recovery, which is better than a wrong feed.

## Wrong guess: everything before the resume checkpoint is kept

The surviving disk can be that of a leader that was cut off. Its uncommitted tail is salvaged, since it may have had receipts.
But the lost majority may have elected another leader, and committed other entries at those indexes. Their receipts had smaller
trees than the resume checkpoint, so all three verifiers accepted them under the new history. Of 5,525 receipted entries that
150 simulated seeds lost, 459 were of this kind.

- Receipts: a certificate of a later term than the resume checkpoint is revoked at any index. One of the same or an earlier
  term is a prefix of the salvaged log, by leader completeness.
- Cursors have no term, so every cursor above the last surviving certificate is revoked. That index is now in the signed
  proposal. The rule errs on the safe side: a consumer may reverse entries that were kept, and then reads them again.
- Resuming from the last certificate would make both rules unnecessary, but discards receipted entries that a disk still holds.

## Transaction IDs

The new replicas began at the salvaged term + 1, which the lost replicas had often used. They now skip 2^20 terms plus a number
from the same digest. That is an ordinary `observe_term` step, so the spec did not change.

The simulator then failed with "ID 2.458 is reused": the resume checkpoint itself has the ID of the first lost entry.
My integration test had missed it, because all its lost entries were of a later term. A checkpoint cannot start a term, and the spec requires
a replica to call an ID in its log `committed`, so the client libraries report that one ID as `invalid`.

## `lemark submit`

An old history verifies revoked receipts, and nothing offline can tell. One linearizable read does: the old keys no longer
answer. With the new history, refusing the file was an option. But running the command again is the documented way to
resubmit, so it names the revoked transfers and sends them again.

## The audit

Blame now uses each branch only up to its first resume checkpoint, so an equivocation before it is still named. Two more faults:

- An archive keeps the discarded segments beside their replacements, with the same first index. The reader took whichever sorted
  first, and the check of manifests called the old ones corrupt. The reader now follows the history's branch, and falls back to
  the discarded one. Without the fallback, the history of an abandoned attempt would hide a longer ledger from `recovery prepare`.
- Seed 105 recovered twice from the same resume checkpoint, so the branches differed only after it. The audit reported a fork.

## Simulation

The salvage reads real files on a thread pool. Porting it to the simulated file system was an option, and so was a model of it.
Copying the simulated disks to a temporary directory runs the production code unchanged, for about one CPU second per seed.

## A discarded branch that is longer than the recovered one

The test of a second recovery gave both branches the same length, and failed once. With a discarded branch of twice the length, it showed two bugs.

| Bug | Fix |
|---|---|
| `recovery prepare` replayed a discarded log from the recovered branch's snapshot if the log started after it, and then refused the source as damaged | A log that ends in an earlier term than a snapshot does not start at it |
| A discarded segment covered the indexes of the log's unarchived tail. The new replica took the tail for archived, and never rebuilt its history | A segment counts as the log's only if their frames agree on an entry's ID |

Without a certified catalog, a replica still chooses among older segments by trial, and logs a warning for each discarded one that it tries.
