# An edit on one host's disk spread to a correct replica

**Found by** the project's own review, and shown on real processes by an independent tester (a model).

**Symptom.** A host changed the leader's signature in an old frame. Its replica rebuilt its segments from that log, a wiped replica backfilled from it, and the audit of the wiped replica then failed.

**Cause.** A rebuild checked only the leaves.

**Fix.** Frames from the log, an archive or a peer also pass `HistoryFrameVerifier`: the previous term, the proposal's signature, and the member's signature of each batch that created no entry. The next source replaces one that fails.
A rebuild runs from the newest segment to the oldest and lacks the term's election, so the signature of any replica counts. A host has no key.

**What remains.** The stated result of a skipped transfer and a frame's version byte are covered by no root and no signature. Only execution from an earlier state can check them, which a replica that backfills does not have.
Comparing each frame with a majority of peers would, but would stop a backfill while only one has the range; that was not built. Receipts and balances do not depend on either field.

**Cost.** One signature check per checkpoint of a rebuilt segment.

**Tests.** `test_edited_frame_does_not_spread_to_a_backfilling_replica`. `tests/known_issues/test_altered_skipped_result.py` shows what remains.
Their shared setup first waited for the rebuild of entry 1, and timed out in about 1 of 80 runs: the wiped replica had received its first segments by replication, and backfilled the rest.
It waits for health instead, audits after every wipe, and wipes again until the first segment was requested from the edited replica.
In 1 of 32 runs the expected failure then passed, since the audit reads a frame from the log if that has it. So a second audit runs without the log's first files.
