# With an outdated history, `recovery prepare` resumed on a discarded branch

**Found by** an independent tester (a model) of [the fixes of branch selection](bug-regressions-of-branch-selection.md).

**How it showed.** The archives held both branches of the only recovery, and `--history` was from before it. `prepare` exited with 0, printed no warning, and dropped 1,200 receipted transfers.

**Cause.** The check for segments of an unknown recovery ran only if the history had a recovery.

**Fix.** Without one, a manifest counts if its term is above those that a recovery skips, and above the salvaged ledger's. `prepare` then stops. A recovery by release 1.0.0 skips no term, so it is not noticed.
The first attempt also counted a damaged manifest, which `test_recovery_uses_no_tampered_snapshot_or_archive` showed. An archived one must now match its digest.

**Test.** `test_recovery_stops_at_the_segments_of_a_first_recovery_that_its_history_lacks` fails without the fix. The tester's script passes. No tester has tried the fix.

## Still open

The same tester showed each of these on real processes. No fix was attempted: terms do not always order two recoveries, and each earlier change of this selection caused a regression.

| Case | Cause | Test |
|---|---|---|
| With the history of a discarded recovery and one of its disks, `prepare` drops the disks of the later recovery, if those have sealed no segment | The check reads only manifests, and the selection prefers the branch of `--history` | `tests/known_issues/test_outdated_history_of_recovery.py` |
| After a recovery has discarded several consecutive ones, their terms stay higher. A source of theirs then revives a rotated key, with a warning. 8cea56f introduced this, when it fixed the same result of an outdated history, which takes fewer recoveries | `has_later_recovery` takes higher terms for a later recovery | None |
| In that state, `prepare` needs `--allow-damage` for intact archives, also since 8cea56f | The same assumption in `add_unknown_recovery_loss` | That of [the audit](bug-audit-of-discarded-recovery.md) has the state, but does not run `prepare` |

**Since 1.3.0,** [signed epochs](recovery-epochs.md) replace these rules and close the open cases.
