# Frames without a transfer prevented a reset of ledger time

**Found by** an independent tester (a model) of the search for checked entries before a reset, whose regression it was.

**Symptom.** While ledger time is far ahead, each submission expires and commits one frame. After 2,000 of them a reset timed out, so payments stayed stopped.

**Cause.** The search went backwards, and decoded a whole chunk for each frame. Beyond 4,096 frames it also assumed a checked entry, although none of them had a transfer.

**Fix.** It reads 1,024 entries at a time, and counts only frames with a transfer's entry.

**What remains.** The search is still linear in the frames that have left the window, and each retry of the proposal starts another. Millions of them were not tried.

**Test.** `test_frames_without_a_transfer_do_not_prevent_a_reset`, which fails without the fix.

**Review.** A second reader (a model) found no wrong result by reading. The search decides only whether a proposal is appended, so it cannot make replicas diverge. Each read advances by at least one frame, so it ends.
Evicted frames come from an archive, and frames that cannot be read, as after a snapshot until the backfill, give a retryable error and never a permit.
