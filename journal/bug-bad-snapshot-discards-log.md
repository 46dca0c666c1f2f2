# One bad snapshot piece cost a replica its intact log

**Found by** an independent tester (a model) of storage, in a run with random damage.

**How it showed.** After one flipped bit in a snapshot piece, a replica whose log had been trimmed moved all of it to `damaged/`. If it was
the only running replica with the latest co-signed entries, a majority could not resume.

**Cause.** Without a snapshot the replay starts at genesis, and `LogStore` removes every file that does not continue the replayed log.

**Fix.** If the snapshot is unusable and the last contiguous log files do not reach back to genesis, the replay is deferred. The replica writes nothing to its log,
and fetches a snapshot that those files continue; with the same snapshot, that is only the missing piece. It then replays its own log from there.
It gives up, and replays from genesis, only after a leader or a candidate that claims its mark has been present for 20 election timeouts without
such a snapshot. Waiting forever was no option: on an idle ledger, no peer need ever certify a later snapshot.

**Two gaps in that fix,** found by a second independent tester (a model).

- One pre-vote counted as a present peer forever, so the wait ended after that peer had crashed. A claim expires after four election timeouts, and four more without a source restart the wait.
  The scenario `crashed_peer_does_not_end_the_wait_for_a_snapshot` shows it.
- Runs are read on demand, and a stored retry that needed a damaged one ended the log. The replay aborts instead, removes the piece and reloads the process, whose start then finds an unusable snapshot.
  Verifying every run at each start would read the whole duplicate window. `test_damaged_run_that_a_stored_retry_needs_does_not_cost_the_log` shows it.
  The scenario `edited_run_that_the_replay_needs_is_repaired` required the cut; it requires one stop and an empty `damaged/` instead, and keeps its other checks.

**Cost.** The deferred replay runs on the replica thread, so that replica answers nothing meanwhile. If the log reaches back to genesis, a bad piece costs a replay of all of it.

**Remains.** If every replica has a bad piece, none offers a snapshot. All logs stay, and an operator copies the pieces between them.

**Tests.** `test_unusable_snapshot_does_not_cost_the_log` in `tests/integration/test_damaged_starts.py`, and the scenario
`replay_waits_for_a_snapshot_only_while_the_log_is_needed`.
