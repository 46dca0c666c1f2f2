# After an upgrade from 1.0.0, a follower reordered a stream

**Found by** an independent tester (a model) of the core, in a recorded run with a paused origin, and then with a link that lost 100 ms of data.

**Symptom.** Every replica reported format version 3, but a batch whose message to the leader was lost executed seconds after its successors. That follower also forwarded only 490 batches a second.

**Cause.** An origin chose between groups and the single messages of format version 1 only at the start of its stream, which a new leader or term causes. A follower that had forwarded a batch during the upgrade kept the single messages,
which have no sequence number, submission ID or deadline.

**Fix.** The origin also starts a new stream when the format version leaves or returns to 1. It sends the batches that its log lacks again, in order, so a single message that is still in transit is only a duplicate.

**Cost.** One comparison per step of an origin that has batches, and at most one window of duplicates at the end of an upgrade.

**What remains.** Format version 1 itself has no order across a lost message (`test_stream_order_during_upgrade.py`), and the origins of 1.0.0 cannot be changed. Neither option for the other origins was built. One batch in flight per member would keep the order,
but limit that member to one batch per commit for the whole upgrade. Refusing an overtaken batch misses a successor that is still in transit, and lets a leader omit a batch without a complaint.

**Test.** The scenario `origin_keeps_the_order_after_an_upgrade_within_one_term`, which failed without the fix.
