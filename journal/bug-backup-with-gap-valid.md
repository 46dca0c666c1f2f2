# The audit called a backup with a gap in its log `VALID`

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** A backup lacked a log file after its snapshot. With `--archive` it was `VALID` through entry 1,420, with a warning, but a replica kept 375 entries of it.

**Cause.** The audit fills a gap from any copy, and a replica replays only its log.

**Fix.** A gap that the directory's snapshot does not cover is a problem, like [an overlap](bug-overlapping-backup-valid.md). `recovery prepare` still reads past it.

**Test.** `test_backup_with_a_gap_in_its_log_after_its_snapshot_is_invalid`.
