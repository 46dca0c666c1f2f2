# Every entry after a recovery by release 1.0.0 counted as discarded

**Found by** an independent tester (a model) of the operator's tools. A ledger had a disaster recovery under 1.0.0, and was upgraded. Each replica then rejected its own snapshot, so a restart of all did not resume.
With a segment missing from the archive, the audit said `VALID`, and `recovery prepare` dropped the later half of the ledger without a warning.

**Cause.** The fixes for [discarded snapshots](bug-state-from-before-recovery.md) and for [gaps](bug-damage-read-as-end.md) tell the branches apart by the terms that a recovery skips. Release 1.0.0 skipped none.

**Fix.** A snapshot is kept if it has executed the recovery, or if the recovery's voters certified it in an unskipped term. The reader counts such certificates too, and every later entry once the ledger that it has read is itself in an unskipped term.
The configuration number alone does not suffice, because a discarded recovery has the same one, and can have the same replica IDs.

**Cost.** The audit also reports a gap in a discarded branch. After a recovery by 1.0.0, it can take an archived discarded branch for a gap until the ledger has outgrown that branch. A [later fix](bug-archive-read-on-wrong-branch.md) narrowed that.

**Test.** `tests/upgrade/test_recovery_by_first_release.py`.
