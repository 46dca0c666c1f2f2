# A start neither synced nor checked the files that it found

**Found by** an independent tester (a model) of the known issues.

**How it showed.** A data directory was restored with `cp -a`, its replica co-signed a transfer, and the power failed: the replica could not
recover that transfer. After a rolling move of all three directories, the ledger never started again. With one old log file removed or cut,
a replica was healthy and `check-stop` counted it, so rolling maintenance could lose the same frames everywhere.

**Cause.** A start synced only the last log file. It read the log only from the snapshot on, and nothing but the scrub, at 10 s per segment,
compared the older files with the catalog.

**Fix.**

- `lemarkd` syncs every file and directory below its three directories before it uses any. It syncs them one by one, on 16 threads.
  `syncfs` would be one call, but also waits for every other writer on the volume.
- `HistoryVerifier` reads the local copy of each sealed segment once after a start, and hands bad ones to the existing repair. Health waits for the
  segments that no archive has. A check of names and sizes would be faster, but misses a zeroed or flipped block.
- A leader stopped waiting for a learner's backfill as soon as every voter had a gap, although voters with different gaps together hold everything.
  A voter counts as incomplete only once every source has failed twice for each of its gaps. A learner also counts as incomplete while it has damaged or unverified segments.

**Cost.** One `fdatasync` per file at each start. The replica reads its local history once per start, and without archives is unhealthy for that
long, although it votes and answers. Nothing changes on the path of a transfer.

**Remains.** A file that is removed under a running replica is noticed by a read, an upload, the scrub or the next start.

**Tests.** `test_start_syncs_the_files_that_it_finds`, `test_replica_is_healthy_only_with_all_its_frames` and
`test_check_stop_does_not_count_replicas_that_lack_frames` in `tests/integration/test_damaged_starts.py`, and the scenario
`learner_is_not_promoted_while_voters_can_fill_their_gaps`.

`test_replica_is_healthy_only_with_all_its_frames` first flipped the middle byte of a log file. In 2 of 40 runs that was in a certificate record, which needs no repair, so it now corrupts a frame.

## Ancestors

The start did not sync the directories above its own, so a power loss could undo the move or restore of a whole directory. It syncs those on the same file system (`test_start_syncs_the_ancestors_of_its_directories`).
