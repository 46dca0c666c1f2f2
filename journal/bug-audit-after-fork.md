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

## A fork that passed for a gap

**Found by** a tester (a model). If no disk had passed the fork, `prepare` selected one archived side without a warning, or listed a gap that `--allow-damage` accepted.

**Cause.** `check_certificates` compared only the highest segment of each source. A first fix compared every archived certificate with the replay's committed entries. That missed a replay which mixes the sides:
it fails in the second side's segment, before any certificate that contradicts it. Of 18 shortened copies of one archive, 5 were reported as a gap, and 2 passed without any message.

**Fix.** If a segment is certified beyond the replay's commit index, `find_root_conflict` compares the segments around the replay's end with each other, and with its last committed checkpoint.
Each frontier and certificate gives the root of one tree size. A segment's frames are hashed only if another root lies inside it.

**Not done.** Segments beyond a real gap are not compared. The gap loses both sides anyway, and hashing them could take as long as a replay.

**Test.** `test_allow_damage_accepts_no_fork_as_a_gap` shortens both sides in nine ways, because one archive shows the bug only for some cuts.

## `lost_transfers` omitted the discarded side

**Found by** a tester (a model). It had none of the 400 transfers on a disk of the shorter side.

**Cause.** An entry counted as discarded only by its index and term, which the sides can share.

**Fix.** The discarded entries start after the last checkpoint that the disk shares with the recovered ledger, if the disk has committed another one. Transfers are keyed by their leaf hash too, and one that the recovered ledger has is not listed.
The recovery link has only the resume checkpoint, which no disk of either side holds. So the audit needs a directory or an archive of the recovered ledger.

**Test.** `test_recovered_ledger_passes_audits_and_the_next_recovery`. Without the fix it gets 0 of 320 and 314 of 640 transfers.

## A second recovery resumed on the discarded side

**Found by** a tester (a model). After a recovery from a fork, `prepare --allow-damage` got only an archive that lacked one segment of the selected side. It resumed on the discarded side, and listed only the gap.

**Cause.** The recovered ledger identifies its side only back to a gap, and the comparison of archived segments did not run for an epoch that a later one had followed.

**Fix.** It also runs if the replay ends before the next recovery's checkpoint. `prepare` then stops, and needs a data directory of the selected side, or a copy without the other side's segments.

**Test.** The end of `test_recovered_ledger_passes_audits_and_the_next_recovery`.

**The same loss with a disk.** A review of that fix found that a data directory still skipped the comparison. With `--from-genesis`, 6 of 8 combinations of a disk and a gap resumed on the discarded side, also in the first recovery.
Now only a replay that has the highest log's checkpoint, above the divergence, skips it (`is_side_proven_by_log`). The same test covers a disk of each epoch.

**Cost.** If a fork and damage coincide, `prepare` can stop although its replay is on the selected side.

**What remains.** A gap that covers every index of the discarded side leaves no two roots to compare, and `prepare` resumed on that side in 6 of 6 such inputs (`test_gap_over_discarded_side.py`).
The frontier after the gap has subtree hashes that could contradict the replay, but only if a subtree ends inside the discarded side. That comparison was not tried.

## Open: new replicas stayed unhealthy once

In 1 of 14 runs of `test_recovered_ledger_passes_audits_and_the_next_recovery`, at a load average near 190, the three new replicas were not healthy after 120 s.
Two of them logged `no source has entries 1 to 844 of history yet` every 40 s. The cause is unknown, and the logs were not kept.
