# An unreadable block or a full copy-on-write disk stopped a replica without a repair or a message

**Found by** an independent tester (a model) of storage.

**How it showed.** After one failed sync on ext4, or one flipped bit on Btrfs, reading a block of the log or of a snapshot piece failed with `EIO`, and the replica
exited at every start. On a full Btrfs volume, `lemarkd` died of SIGBUS without a log line.

**Cause.** Every repair started from wrong bytes, and a failed read was fatal. The trace is written through a mapping, where a failed write is a signal.

**Fix.** The readers of the log, the snapshot, `identity` and the signer's ring read such a range again block by block, and take a block that keeps failing as bytes of 0xff.
The existing checks and repairs do the rest. Zeros would have looked like the clean end of a log. The signer accepts only one such block, since two could be both copies of its newest record.
A disk that is gone altogether also fails the writes of the repair, so the replica still exits before it changes anything. SIGBUS prints its likely cause and exits with 1.

Smaller faults of the same kind: a subdirectory such as `lost+found` in `history/filter` or `snapshots/pieces` stopped the replica, and SIGTERM exited with 1
if the trace's file in `/dev/shm` was gone. Pieces of accounts and links were read only at a start, so damage could collect on all replicas; `PieceScrub` verifies them while the replica runs.
Pieces of abandoned downloads were removed only with the next certified snapshot, so once they had filled the disk to its reserve, none was ever fetched. They go when a download
has its manifest, or when a lagging replica runs out of space.

**A regression of that fix.** A second independent tester (a model) made one block fail for 200 ms. The three attempts took microseconds, the start copied 0xff to `damaged/`
and cut the original, and so destroyed the only copy of receipted transfers. A failed block is retried for 5 s. If it still fails, the original file is renamed, never cut or removed,
and the log continues in a copy of its readable records. A reader passes a bad block many times, so after one timeout no read waits for 30 s.
`test_transient_read_error_does_not_cost_the_log` and `test_unreadable_block_is_repaired` show the two parts.

**Cost.** One piece is read per scrub interval. A bad block delays a start or a read by 5 s.

**Remains.** An unreadable block in the trace or its anchor still stops a start: see `test_unreadable_trace.py`. Reading it as wrong bytes would charge a correct replica with an edit, and declaring the loss removes the signer state, which only an operator may do. A file that becomes readable after the timeout returns only by hand, or through a recovery.

**Tests.** `tests/integration/test_disk_faults.py`, and the scenario `abandoned_pieces_do_not_block_the_next_download`.

A second independent tester (a model) found that a read error on a run that the replay needs still deleted the intact piece. It is renamed too, and each start takes back a renamed piece that matches its digest.
`test_run_that_was_unreadable_at_a_start_is_used_again` shows it.

The same tester suspected a crash between the two renames of an unreadable log file. The readable records were then only in a `.log.tmp` that no start read, so the log ended early.
A start completes that rename, and removes a copy whose original still exists. `LogStoreTest.KeepsTheRecordsOfAnInterruptedQuarantine` shows it.

A model that checked the documents noted that the history's catalog still stopped every start. A survey of each kind of file added `history/spellings`. Both are read around the damage, and rebuilt like edited ones.
`test_unreadable_history_metadata_is_rebuilt` fails without that.
