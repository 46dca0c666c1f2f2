# The audit fails an intact disk of a discarded recovery

**Found by** an independent tester (a model). A second recovery discarded the first. The audit of a trimmed disk of the first, with the shared archive and the current history, was `INVALID`,
and listed none of its transfers, or those of another branch.

**Cause.** The history lacks the first recovery, so the reader takes the original branch's segment at its resume index, and never goes back. That used to depend on the order of the segments.
By reading, it always happens since 246d89d3 if the second recovery resumed after the disk's snapshot, because the reader then [skips unknown resume frames](bug-archive-read-on-wrong-branch.md).

**Still open.** No fix was attempted, for lack of time and of a reviewer. The disk's snapshot has that recovery, so the reader could select the branch by the snapshot's history.

**Test.** `tests/known_issues/test_audit_of_discarded_recovery.py`, an expected failure.

## Also open: the discarded recovery has the higher terms

A developer (a model) saw `test_archive_with_the_segments_of_a_discarded_recovery_serves_audit_and_recovery` fail in 2 of 50 runs, once without the [later fixes](bug-regressions-of-branch-selection.md):
"signer r4 is not in configuration 1". The audit recognizes a discarded manifest by its lower term, but a recovery cannot always begin above the one that it discards.
The second expected failure in the same file forces that order of terms.

The audit also fails such an archive until it has a segment of the later recovery, since no term of that one is known yet. The same test hit that once, and now waits for the segment. No test shows this case.
An independent tester (a model) judged that wait a correction, and the test's assertions stricter, but its choice of low terms a way around the open bug above.

**Since 1.3.0,** [signed epochs](recovery-epochs.md) replace these rules and close the open cases.
