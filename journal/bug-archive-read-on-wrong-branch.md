# Audit and recovery followed the wrong branch of an archive

**Found by** an independent tester (a model) of the operator's tools, in three cases. An archive keeps the segments that a disaster recovery discarded. The reader takes the first segment that
continues the last entry ID, and never goes back.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| A recovery discarded an earlier one | Intact archives were `INVALID` for good, and `--allow-damage` lost 3,000 receipted transfers | The history lacks the first recovery, and its resume frame has the term of the kept entries | An unsigned checkpoint before the resume index of a followed recovery is off the branch, unless a known recovery resumes from it |
| A recovery by release 1.0.0 | The same, with about 1,000 transfers. Discarded segments of a later term counted as a gap | That release skipped no terms, so both branches have the same IDs | Once the reader has passed a checkpoint with the recovery's configuration number, it ignores segments with an earlier number after the resume index |
| A disk that is found later, whose branch had a governance change | The audit was `INVALID`, and listed none of 4,000 lost transfers | The log's configuration number counted as proof that it follows the recovery, but the discarded branch has that number too | It is no proof if the disk's snapshot is after the resume index and lacks the recovery |

**An attempt that failed.** For the second case, the reader first looked only at frames that start after its last entry. A discarded frame that spanned that entry still counted as a gap.

**Rejected.** The signers of a frame's embedded certificate also tell the branches apart, but no root covers it, so a forged one could hide an intact segment.

**Cost.** After a recovery, the reader may open the disk's snapshot manifest once more.

**Still open.** After a recovery by release 1.0.0, the numbers do not tell the branches apart if the discarded one had a governance change too: `tests/known_issues/test_first_release_recovery_with_lost_change.py`.
A fix needs each segment's certificate verified against the history, which the reader does not have. By reading, the number is also unknown before the first checkpoint of a replay from a snapshot,
and a found disk with a lost change needs a readable snapshot. The audit then fails, and `prepare` stops without `--allow-damage`.

**Tests.** `test_archive_with_the_segments_of_a_discarded_recovery_serves_audit_and_recovery` and `test_audit_of_a_found_disk_with_a_lost_change_lists_its_transfers` in `tests/integration/test_discarded_branches.py`,
and `test_archive_with_discarded_segments_serves_audit_and_recovery` in `tests/upgrade/test_recovery_by_first_release.py`.

**Since 1.3.0,** [signed epochs](recovery-epochs.md) replace these rules and close the open cases.
