# A recovery dropped a freeze that only an unreached snapshot showed

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** The sources ended before a freeze, `--history` lacked it, and a `--snapshot` had it. With `--allow-damage` the proposal listed a range of lost entries, but no change, and the frozen key paid after the recovery.
So did a key that a rotation had revoked, and, after a resumption, one that a suspended member had frozen.

**Cause.** Only `--history` supplied [lost configurations](bug-recovery-revives-revoked-key.md), although a snapshot has the same verified links.

**Fix.** The history of such a snapshot replaces `--history` for the merge, if it has every lost configuration of that file. A key in the snapshot's `frozen_keys` is replaced by an unusable one. `losses` names both.
`--from-genesis` reads the sources' snapshots for this purpose alone. A snapshot that a known recovery has discarded does not count.

**Rejected.** Extending `--history` before the replay would let a snapshot's recoveries change which entries are salvaged.

**Limit.** The merge takes one lost branch. If `--history` and the snapshot have different ones, the proposal repeats that of `--history`, and `losses` says that the snapshot's changes are not repeated.

**Cost.** None for a running ledger.

**Tests.** `test_recovery_repeats_a_change_that_only_an_unreached_snapshot_shows` and `test_proposal_lists_the_changes_of_a_snapshot_on_another_branch_than_the_history`.
