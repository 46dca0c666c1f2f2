# Damage in two log files made a start fail

**Found by** the power-loss test, on a build with a planted bug that lost pages in several log files. A replica exited with `cannot truncate ...: no valid frame starts at index 914`. Its next start succeeded.

**Cause.** Damage ended the log before the snapshot, so the start cut the log back to its last certificate. That certificate was the one that the newest file repeats, so the cut lay in the file before it.
No replay had read that file, and its damage was an error.

**Fix.** `LogStore::restart_at` then replays that file, which quarantines its damage, as the next start would have.

**Cost.** None.

**Test.** `LogStoreTest.RestartQuarantinesDamageInTheFileThatItTruncates`, which failed without the fix. The fix was not rerun on real processes.
