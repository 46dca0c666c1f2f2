# A second recovery revived a rotated key and a removed auditor

**Found by** an independent tester (a model) of the operator's tools. One change rotated a member's key and added an auditor, and the next rotated it again and removed the auditor. A recovery repeated both.
A second one resumed from a disk that had only the first change. The revoked key paid, the current one was refused, and the auditor read every account.

**Cause.** A recovery [repeats lost changes](bug-recovery-revives-revoked-key.md) as one configuration, so its history lacks the intermediate keys. The merge took them for changes of the sources, which had precedence.

**Fix.** If each side has a member key that the other never had, that of `--history` stays. The recovery in that history came after the disk's end, so its key is the later one,
unless [the sources have a later recovery](bug-regressions-of-branch-selection.md).

**Cost.** If the first recovery replaced a frozen key by an unusable one, and the disk has a later rotation, the member must rotate again.

**Test.** `test_second_recovery_from_between_two_repeated_changes_keeps_the_last_key`.

## Still open: a party that was added and removed

`prepare` has the same input whether the party was removed later, or the first recovery never knew of it. Dropping every such party would undo a found disk's own additions, also of governors.
Recording revoked keys in a recovery's link would change its format. So the party stays, and `losses` names every party whose key only the sources have.
`tests/known_issues/test_removed_party_after_second_recovery.py` shows it.

**Since 1.3.0,** [signed epochs](recovery-epochs.md) replace these rules and close the open cases.
