# Overlapping exports published a damaged camt.053

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A second export started while the first wrote its camt.053. The first exited with 0, and its file had 4 MB of zero bytes in place of entries.

**Cause.** Both truncated and wrote `PATH.partial` without a lock.

**Fix.** `AtomicOutputFile` locks the temporary file before it truncates it, and leaves that path alone once it has published. `statement export` and `verify` take every
lock first, so a refused command records no balance and renames no report.

**Cost.** The second command fails instead of running.

**Test.** `test_overlapping_export_is_refused_without_effect` in `tests/integration/test_statement_periods.py`.

**A regression of this fix**, found by an independent tester (a model) of the change. The locks were taken outside the step that renames stale reports, so a command that could
not create a `.partial` file, as on a disk without free inodes, left the previous period's camt.053 at its path. The files are opened inside that step, and only
`OutputLockedError` leaves the reports alone. Test: `test_failure_to_create_a_file_leaves_no_stale_report`.
