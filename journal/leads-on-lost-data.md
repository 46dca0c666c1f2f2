# Leads on lost data

Independent testers (models) of the history, storage, known issues, operator's tools and verdicts listed what they suspected and had not shown. This is the outcome of each lead that could lose data or hide its loss.
"By reading" means that no process showed the outcome.

## Reproduced and fixed

| Lead | Entry |
|---|---|
| Reference tables of discarded entries spread after a recovery | [discarded-reference-tables](bug-discarded-reference-tables.md) |
| False positives of the filter skip other spellings | [retry-in-other-spelling](bug-retry-in-other-spelling.md) |
| Certified manifests and pages are neither scrubbed nor refilled; one segment blocks a refill; `has_archive_error` flaps | [replaced-archive-never-filled](bug-replaced-archive-never-filled.md), [refill-stalls](bug-refill-stalls.md) |
| An archive is replaced by a copy; a volume is unmounted between two checks; a lifecycle rule has a filter | [wrong-storage-counted](bug-wrong-storage-counted.md) |
| An empty page ends an S3 listing | [s3-listing-and-retries](bug-s3-listing-and-retries.md) |
| Adjacent damaged manifests | [adjacent-damaged-manifests](bug-adjacent-damaged-manifests.md) |
| One bad snapshot piece discards the log | [bad-snapshot-discards-log](bug-bad-snapshot-discards-log.md) |
| Snapshot pieces are never scrubbed; abandoned pieces fill the disk; a crash within a quarantine | [unreadable-block](bug-unreadable-block.md) |
| A later version of `certified` counts as damage | [older-build-destroys-log](bug-older-build-destroys-log.md) |
| A start does not sync ancestors | [unchecked-start](bug-unchecked-start.md) |
| A skipped transfer's result is altered | [altered-history-spreads](bug-altered-history-spreads.md) |
| `prepare` copies a damaged certificate; `--archive` hides a rollback | [damage-read-as-end](bug-damage-read-as-end.md), [audit-of-archives](bug-audit-of-archives.md) |
| A restore over existing files | [restore-over-existing-files](bug-restore-over-existing-files.md) |
| A deposed leader's tail of the size of the damaged records passes as their copy | [stale-tail-replaces-damage](bug-stale-tail-replaces-damage.md) |
| `--allow-damage` drops a snapshot if the archive ends before the log starts, or has a gap and is inside a data directory | [recovery-drops-unreached-snapshot](bug-recovery-drops-unreached-snapshot.md) |
| A backup whose gap only an archive fills is `VALID` | [backup-with-gap-valid](bug-backup-with-gap-valid.md) |
| An S3 server without `Last-Modified` gets no refill after the upgrade | [undated-bucket-not-filled](bug-undated-bucket-not-filled.md) |
| A local disk error counts as a lost archive object | [local-error-ends-backfill](bug-local-error-ends-backfill.md) |
| A copy of a running replica restores to a healthy one that lacks frames | [unchecked-start](bug-unchecked-start.md), [restore-over-existing-files](bug-restore-over-existing-files.md) |
| One volume with all three directories is rolled back | [signer-rollback](bug-signer-rollback.md), whose tests revert the three together and keep the inodes. The replica votes only once it is confirmed, so no receipt depends on an alert |
| A stray file makes an audit `INVALID`; it counts uncommitted tails, and confuses the holders of an ID | [lost-and-found](bug-lost-and-found.md), [audit-lost-entries](bug-audit-lost-entries.md) |
| A disk without a segment makes the audit excuse an archive's lost frames | The excuse requires frames from that index on: `test_a_disk_without_the_segment_does_not_excuse_its_missing_frames` |

## Changed without a reproduction on real processes

| Lead | Change |
|---|---|
| A segment is evicted before its spellings are scanned; a catalog omits patterns | The index records its scanned ranges, and a catalog states that it is complete |
| An adoption trims the log without two verified copies | The trim verifies them first |
| A learner is promoted while voters have different gaps | It waits until their sources are exhausted; a scenario shows that |
| A follower converts its signer state too early | It converts at its first frame of version 2 |
| `resubmitted_as` misses earlier retries; a manifest of an unknown configuration is not verified; a last checkpoint without a signature is not reported | The audit searches earlier entries, compares the leaves with the frames, and warns |

## Refuted

| Lead | Why |
|---|---|
| One of 100 receipts was unreadable after the loss of an archive | The script's first call to each restarted replica used a closed connection: [unreadable-receipt-lead](bug-unreadable-receipt-lead.md) |
| The installation of a snapshot records only format version 2 | By reading: a snapshot has the layout of version 2, which that build reads, and one with frozen keys records version 3. The first frame of version 3 that reaches the log records its version before it is written |
| `prepare` cannot use a ledger in which every copy has an altered frame | By reading: it executes the frames and stops, so it loses nothing unasked. A backfill refuses such a frame, within the limit of altered-history-spreads |
| A recovery or audit fails on a ledger of over 10 million entries whose archive is downloaded in part | A tester ran 5 audits and 7 recoveries of 35 million entries, nearly all on partial archives. Each accepted or refused correctly |
| An archive that is moved into a data directory changes the audit's verdict | It changed in none of a tester's 60 trials with random damage |
| Nothing removes `*.frames.orphaned` | True, and intended: the file may be the only copy, so an operator deletes it |

## Left as they are

| Lead | Why |
|---|---|
| Overwritten bytes of exactly the size of another disk's certificates pass a recovery without consent | [No rule tells](bug-stale-tail-replaces-damage.md) those from a destroyed frame |

The leads on traces are in [leads-on-verdicts](leads-on-verdicts.md), and those on outages in [leads-on-outages](leads-on-outages.md).
