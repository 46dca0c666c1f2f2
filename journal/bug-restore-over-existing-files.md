# Backups were `INVALID` after a restore over a directory that was not empty

**Found by** an independent tester (a model) of the operator's tools, with random restores under load. No payment was lost.

| Case | Cause | Fix | Test in `test_damaged_starts.py` |
|---|---|---|---|
| "entries are in the log twice" | Replicas end their log files at different entries, so the files of two overlap | A repeated frame is a warning if it has the digest of the one that the audit has verified. So is a torn end within the overlap. A different frame is still a problem | `test_backup_after_a_restore_over_existing_files_is_valid` |
| A truncated manifest or index | An interrupted restore left files of a segment that the catalog had replaced or evicted, so no repair read them | Once its history is complete, the replica removes such manifests and indexes. It renames the frames, which it has not shown to be stored twice | `test_start_removes_the_segments_of_an_interrupted_restore` |

A log file that the restore has cut outside an overlap, or that ends in a deposed leader's frames, still fails the audit. That verdict is right: the file is damaged.

**Cost.** One listing of `history/` per start. `*.frames.orphaned` files stay until an operator deletes them.
