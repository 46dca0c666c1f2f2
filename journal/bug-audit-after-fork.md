# A ledger that was recovered from a fork failed every audit

**Found by** a tester (a model). Both sides of a fork had uploaded segments. After the runbook's recovery, the audit followed the discarded side and accused the new replicas.

**Cause.** Segments were assigned to branches by epoch, and in `prepare` by term. Both sides have one epoch, and can have the same terms and indexes.

**Fix.** `find_divergent_segments` follows a ledger backwards from its committed log, or from the segments of the recovered epoch. A segment belongs to it if its last frontier starts a proven segment, or hashes with the next proven frames to their root.
The others are bisected for their last shared frame. The result only selects files, and the replay still verifies everything.
`prepare` reads archives along the disks' side, names the other side's segments, and no longer counts them as archived copies.

**Wrong guesses.**

- Comparing the tree nodes of manifests does not detect a fork: replicas cut segments at different indexes, so two sides may share no node.
- At first only a recovery selected an archive's side. The new test then showed that `prepare` mixed both sides while it replayed the archive, depending on where segments were cut.
- A trimmed log can end with its last segment, so no frame follows that one. Such a segment is proven by the log's last certified checkpoint.

**Test.** `test_recovery_from_fork.py`, with either side longer, and with a second recovery.

**Cost.** Each audited data directory reads the manifests and verifies their certificates once more, and so do the archives together after a recovery. No format changes.

**What remains.** If an archive ends on the discarded side, `prepare` still stops, and needs a copy without the segments that it names.

A tester (a model) found two more gaps. Their open parts have no expected failure.

- If no disk had passed the fork, `prepare` could select one archived side without a warning or a loss, as release 1.3.0 does: `check_certificates` compared only the highest segment of each source. It now reads the archived manifests from the replay's start once more, and stops at a certificate of the selected epoch that contradicts a committed entry. The test's failure without the fix depends on where segments are cut. A replay that ends before any such certificate still stops at a gap, which `--allow-damage` accepts.
- `lost_transfers` had none of the 400 transfers on a disk of the shorter, discarded side. The probable cause is that an entry counts as discarded only by its index and term.
