# One bad snapshot piece cost a replica its intact log

**Found by** an independent tester (a model) of storage, in a run with random damage.

**How it showed.** After one flipped bit in a snapshot piece, a replica whose log had been trimmed moved all of it to `damaged/`. If it was
the only running replica with the latest co-signed entries, a majority could not resume.

**Cause.** Without a snapshot the replay starts at genesis, and `LogStore` removes every file that does not continue the replayed log.

**Fix.** If the snapshot is unusable and the last contiguous log files do not reach back to genesis, the replay is deferred. The replica writes nothing to its log,
and fetches a snapshot that those files continue; with the same snapshot, that is only the missing piece. It then replays its own log from there.
It gives up, and replays from genesis, only after a leader or a candidate that claims its mark has been present for 20 election timeouts without
such a snapshot. Waiting forever was no option: on an idle ledger, no peer need ever certify a later snapshot.

**Cost.** The deferred replay runs on the replica thread, so that replica answers nothing meanwhile.

**Remains.** If every replica has a bad piece, none offers a snapshot. All logs stay, and an operator copies the pieces between them.

**Tests.** `test_unusable_snapshot_does_not_cost_the_log` in `tests/integration/test_damaged_starts.py`, and the scenario
`replay_waits_for_a_snapshot_only_while_the_log_is_needed`.
