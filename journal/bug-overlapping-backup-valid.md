# The audit called a backup `VALID` from which no ledger could start

**Found by** an independent tester (a model) of the fix for [restores over existing files](bug-restore-over-existing-files.md), which had caused it.

**Symptom.** A backup was refreshed from another follower without deleting its old files. It was `VALID` through entry 2,464, but a replica kept only 1,111 entries of it.

**Cause.** The audit accepted every equal repeated frame. A replica discards the files after one that does not end where its successor starts.

**Fix.** An overlap is a problem from the file on in which the replay after the directory's snapshot starts. So is a file there that ends within an earlier one. `recovery prepare` still reads all entries.
A replay that skips repeated frames was not built: it would have to choose between files of different terms.

**Test.** `test_backup_with_overlapping_log_files_after_its_snapshot_is_invalid`.
