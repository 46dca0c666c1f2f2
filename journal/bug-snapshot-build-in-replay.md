# A snapshot build at the end of the replay stopped every start

**Found by** the simulator, with seed 27507 of the [final check](final-check.md).

**How it showed.** A replica with a truncated run exited at every start: `snapshot piece ...: expected 4040 bytes at file offset 0, found 40`.
Real processes do the same if the log has at least four snapshot points after the stored snapshot, and a compaction reads the damaged run. The same start passes with an intact run.

**Cause.** No job runs during a replay, so `Snapshotter::handle_commit` builds snapshots itself once four are queued. `LogReplay::replay_log` handled a damaged run only
while it read records, and it commits there only once per 20,000 entries. The two commits after the last record, of the snapshot's own certificate and of the log's highest one, were outside that handler.
The first guess, that no build in a replay was covered, was too wide.

**Fix.** Both commits are inside the handler. The replica renames the piece and executes itself again, and that start rebuilds the snapshot from the log or fetches it.
The check for forged frames stays outside, so that its error is never reported as a damaged run. The other caller of `build_snapshot`, the background job, already waits for the repair.

**Rejected.** Leaving the builds queued until a peer has repaired the run: each holds a reference table in memory, and a replay has no bound on their number.

**Cost.** None.

**Tests.** Both fail without the fix: the scenario `edited_run_that_a_build_in_the_replay_needs_is_repaired`, and `test_replay_that_builds_snapshots_repairs_a_truncated_run`
in `tests/integration/test_snapshots.py`. Seed 27507 reaches the handler once, and passes.
