# Overlapping exports published a damaged camt.053

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A second export started while the first wrote its camt.053. The first exited with 0, and its file had 4 MB of zero bytes in place of entries.

**Cause.** Both truncated and wrote `PATH.partial` without a lock.

**Fix.** `AtomicOutputFile` locks the temporary file before it truncates it, and leaves that path alone once it has published. `statement export` and `verify` take every
lock first, so a refused command records no balance and renames no report.

**Cost.** The second command fails instead of running.

**Test.** `test_overlapping_export_is_refused_without_effect` in `tests/integration/test_statement_periods.py`.
