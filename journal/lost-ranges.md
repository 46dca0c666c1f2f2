# Continuing without entries that a disaster has destroyed

**Problem.** A recovery with `--allow-damage` could pass a frame that nothing stores. Everything that needs all of history then waited for good: the backfill below that frame, health, the log's removal,
the certified catalog, the reference tree, `FindPayments` and the key import. Governors already signed `lost_ranges`, but no replica read them.

**Invariant.** A replica stops waiting for an entry only if governors have signed its loss, and all of the replica's sources lack it. `LostRanges` holds both facts, and every reader of history asks it.

## Options

| Question | Choice | Rejected |
|---|---|---|
| When does a signed range count? | Once the backfill has failed on it while every archive answered | At once. `prepare` reads only directories, so an operator with buckets easily signs the loss of a history that is intact. The import would then skip all of it |
| Is that state stored? | No, so a restored copy is found at the next start | A catalog record for the range, which the archiver, the scrub, the refill and the tree would each have to exclude |
| What proves the entries before the range? | A certificate in the recovery link, about 600 bytes | A new request for a peer's last certificate before an index: peers store none apart from their segments. A signed root: it gives no receipt |
| What do governors sign? | The damage, widened to what the replicas can prove | The damaged frames alone. The frames between them and the next stored frontier cannot be verified, so replicas would skip entries that nobody had signed |
| A reference table over the range | None is built. A search reads up to 15 more parts per level | One without those keys, which would hide them after a copy has returned |
| The keys of a lost range at the import | The references of a surviving index and of [the duplicate window](#keys-from-the-duplicate-window) | None. [That was tried](key-import.md), and paid a UUID twice although its leaf was readable |
| A search that hits a block whose frames are lost | It fails, and that transaction gets AM05 | Skipping it: the index shows that the payment probably is a resend |

## One archive

Such a replica used to backfill all history before it could answer a resend, so that its disk got the second copy. It adopted the catalog only after a loss, by a rule that had needed three fixes.
It now adopts at once, and the archiver downloads the adopted segments. A file marks that state, because a replica that has merely lost one of two archives must not fill its disk with what it has evicted.

## Keys from the duplicate window

An independent review (a model) found that the import had turned a safe stall into a double payment: without the segment's index, a UUID paid again although the snapshot had its record.

| Question | Choice | Rejected |
|---|---|---|
| How does a record become permanent? | The import signs its key, like any other | Execution that retains the range's records for good: it would forbid the reuse of every other reference too |
| What if it expires before the import reaches it? | Snapshots drop no record while a signed range awaits its import. That is a function of the ledger's state | Keeping only the range's records: runs expire whole, so each would have to be rewritten |
| Which snapshot? | Each replica's certified one. A replica whose signature has not led to an import scans a later one | That of the recovery, whose pieces are deleted |
| Runs are sorted by key, not by index | One scan caches 2 to 4 million records, by index | One scan of the window for each 16,384 entries |

The scan is not timed. It reads the whole window, on the history queue. No test fills the cache, or gives the replicas different records.

## Wrong guesses

- Two failed rounds seemed enough. But without the archives as sources, the signed range can end in frames that only the first replica has, and that it can prove once it has read a frontier from an archive.
  Its peers gave up a second earlier. The link now names the last entry that was really missing, and nobody abandons the entries after it while an archive has that one.
- A first use that is a rejected duplicate seemed to prove an earlier use in the lost range, and was withheld. The entry of every resend is such a duplicate, so resends timed out.

## Payments that a lost range may hold

**No ledger can decide them alone.** Take two histories that differ only in the UUID of one entry, u or v, and destroy that entry's frame, index and window record. What survives differs only in hashes
of salted leaves, whose salts were in the frame. A transfer with u and today's date is a resend in the first history, and new in the second. The same holds for a flagged ISO 20022 resend with a new UETR and `CreDtTm`.
The only other witness is the member, so the ledger refuses both until that member has stated its references.

| Option | Result |
|---|---|
| Refuse what is dated within or before the range | Kept as the rule after a reconciliation. Alone it is unsafe: `lemark transfer` dates a resend with the current time, as the failing test did |
| Refuse all such payments for good | No UUID would ever pay again, nor would a member with a constant `MsgId` |
| **Refuse until the member runs `reconcile`** | Chosen. Execution enforces it for lost keys, which only an import can cause. The search enforces it for ISO 20022, on any ledger |
| A rejected entry instead of a skip | It would use up the references of new payments |

A reconciliation is the member's statement. If it omits a reference, or the member later resends a lost payment under a new UETR and date, that pays: the argument above applies again.
The search uses the signed ranges, not the abandoned ones, which differ between replicas. So it also refuses if an archive has the range after all.

A lost hold used to fail the search of its whole round, after the timeout. The error is now final once two replicas give it, and the resolver bisects the round to find the transactions that need the entry.
Their AM05 has no hold of its own, since a hold must name a readable original.

### Keys that an upgrade never had

An independent tester (a model) paid twice on an upgraded ledger. The refusal above follows a search, but execution asked for one only if it knew the message key or a flag key, and those of a lost range were never imported.

**Invariant.** On an upgraded ledger, the absence of a key admits an identity only if it is dated after every entry that an import may have missed. The reconciliation stores that time, and `import-payments` refuses to run between a loss and its reconciliation.
The tester suggested `lost_key_time`. It misses a loss between the key import and `import-payments`, which alone reads plain payments.

The tester also paid a listed reference again, as a CSV row after the duplicate window. An entry makes its reference permanent only for checked transfers, and a used reference gets no further entry.

| Option | Result |
|---|---|
| Every reference's key stops every reuse | Programs of 1.2.0 may reuse a reference after the window |
| One hold per reference | A hold's name leaves 42 of a reference's 64 bytes |
| **An entry whose payload lists held references** | Chosen |

## Intact entries

An entry has a receipt only with the hashes of all subtrees before it, and a certificate after it. So the entries from a hole to the next stored frontier, and those from the last certificate to a hole, have none under any design:
a forged frame there is consistent with everything else that survives. Three losses went beyond that:

| Loss | Fix |
|---|---|
| One signed range spanned all holes of a log | `prepare` splits it wherever a manifest's frontier and a later certificate prove the frames between two holes |
| The backfill runs backwards, so a hole in the archives hid the earlier segments of its signed range | Before it abandons entries, it takes the last archived manifest with a valid certificate as a further anchor |
| Trimming deleted the unprovable frames | `prepare` copies them to the log's quarantine, on the first replica only |

## What remains

- History that is lost without a disaster cannot be signed. The replicas then wait, as before.
- The audit from genesis stops at the range. `--from-snapshot` audits the rest.
- The execution model does not check that an entry follows its member's reconciliation.

## Changed tests

| Test | Change | Reason |
|---|---|---|
| `test_uuid_in_lost_history_never_pays_again` | Also requires health and version 4. A wait for a certified catalog was added, and removed after the review | It passed because the ledger stayed at version 3. |
| `Disaster::check_partial_history` | Requires health, and a receipt of every entry outside the signed ranges | It required only those after the last range |
| `test_failing_local_disk_does_not_end_the_backfill`, `test_outage_of_the_only_archive_does_not_end_the_backfill` | No longer forbid an adoption | Both still require that every segment ends up on the local disk. Their faults were shortened, and last 35 s again since the review |
| Four tests of `test_key_import.py` with a lost segment, and `assert_flagged_payment_pays_once` | First reconcile, with an empty list | New payments are refused until then, so the tests would fail, or pass without the imported keys |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Lost ranges

A [disaster recovery](../docs/governance.md#disaster-recovery) with `--allow-damage` can pass entries that no source has. Governors then sign a *lost range*: the entries that nothing proves, from the last
certificate before the damage (its *anchor*) to the next stored frontier. `missing_index` is the last entry that no source had. `prepare` keeps the range's intact frames in `<data>/log/damaged/`, which no replica deletes and a later recovery reads.

A replica backfills a signed range like any other, and keeps every archived segment that its own certificate proves. It *abandons* the rest once every peer has failed twice, and every archive has twice shown its marker but no intact copy.
An object that gives read errors counts as absent after 30 s. Each start searches again, so restart the replicas after you have restored a copy.

### Disaster recovery

| `prepare` finds | It |
|---|---|
| A damaged or missing range that another file has intact: a segment, a log or `log/damaged/` of any source | Takes that copy |
| Damaged records at the end of a log | Goes on if they are one certificate, or if other files continue the ledger with records of exactly their size, which are committed or recognisable in the damaged bytes. Otherwise stops |
| A torn last write, or entries that a later term replaced on another source | Warns, and leaves them out |
| Damage or a gap after the snapshot without an intact copy, or a snapshot whose certificate no source reaches | Stops, and names the entries that would be lost. `--allow-damage` ends the ledger before them |
| A certified catalog, of a source or a `--snapshot`, with entries that the salvaged ledger lacks | Stops, since the archives should hold them. `--allow-damage` accepts the loss |
| A certificate of another epoch that is later by its first term or by ledger time | Stops. `--epoch TERM` continues that epoch, and `--allow-damage` discards it |
| An archived manifest that no known replica has signed | Stops, since a recovery may be missing from all inputs. `--allow-damage` discards it |
| A range before the snapshot without an intact copy, also if the archives end early or are absent | Stops. `--allow-damage` keeps the snapshot and every later entry, and copies the intact frames around the range. The proposal lists the entries that it cannot prove as [lost ranges](../docs/history.md#lost-ranges). The new replicas take them from an archive if they can, and otherwise continue without them. With `--from-genesis` too, the ledger ends before it |
| Conflicting certificates of one epoch, or a new replica with a key that any input has | Stops |

The proposal lists each known loss under `losses`, and `governance sign` prints it. The list is part of the proposal's digest, but not of the signed statement.
The statement does include the ranges before the snapshot that no source has. Releases before 1.3.0 can neither sign it nor read the new history.
