# An idle replica never indexed the commits that it had skipped

**Found by** an independent tester (a model) under load, as a lead from reading the code. The simulator reproduced it; it was not run on real processes.

**How it showed.** After its history thread had been stalled during 290 MB of commits, a replica stayed unhealthy with "backfilling 467 entries of history" for as long as no payment arrived.

**Cause.** `HistoryIndexer` skips commits while 256 MiB wait for that thread, and only a later commit made it continue.

**Fix.** It also continues when its queue empties: from the first skipped frame if that is still in memory, and otherwise after the commit index, so that the backfill reads the range from the log. It costs nothing.

**Test.** The scenario `idle_replica_indexes_the_commits_that_it_has_skipped`.

**Other leads about outages.** Reproduced in the simulator: no election succeeds while every sync takes 2.5 s, because the election's timeout stops growing at 8 times `election_timeout`. The limit is 32, which `election_succeeds_although_every_sync_takes_seconds` tests. After a long stall, an election can therefore wait 14.4 s instead of 3.6 s.
Not investigated: starved history threads, and correct origins that are throttled for stale batches.
