# One party's reads displaced those of the others

**Found by** independent testers (models) of the clients and of the protocol, as leads from the code. Both were then reproduced on real processes, within the limits per party.

**Symptom.** An auditor's balance reads with a `min_commit_index` that never commits got every other party's read refused: "100000 reads are waiting". Its reads of old receipts did the same to a member's receipts and signed transfers.

**Cause.** Reads that wait for an index shared one limit with those that wait for a barrier, and every event scanned all of them. Reads of the history by index shared one queue, and a search was queued under the member that it names.

**Fix.** Reads that wait for an index are kept apart, ordered by it, and at the limit the highest index is refused. Each query carries its caller's name, which selects its queue in the history.

**An option that lost.** A separate limit alone would still refuse a member's read that waits for the next commit, which is common at a follower.

**Cost.** A read that waits for an index costs two tree insertions. An auditor's searches share one queue, where they had one per member.

**Tests.** tests/integration/test_read_fairness.py. Both fail without the fix.
