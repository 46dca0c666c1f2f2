# A snapshot transfer on a slow link flooded itself

**Found by** an independent tester (a model) of storage. At 20 Mbit/s, 17 transfers failed in 70 s with "the source does not answer", for a snapshot that the link carries in 15 s.

**Cause.** After 0.6 s without a whole chunk, the fetcher repeated all eight requests, and duplicates counted as no progress.

**Fix.** Each 4 KiB of a message on the sender's bulk channel restarts the timeout, for up to 512 election timeouts per chunk. The fetcher renews its lease on the snapshot every 10 election timeouts,
because chunk requests can be rarer than the lease's 30. A follower also starts no download for a stalled commit index while its next frame is arriving.

**The same mistake elsewhere.**

| Place | Result |
|---|---|
| History backfill from a peer | A request failed after 1 to 16 s although its reply was arriving. Fixed in the same way |
| Catalog exchange | Not affected: it has no timeout, and accepts a late offer |
| Configuration links | Not affected: a late page is accepted. A replica without a leader does ask again every election timeout, which costs time if a page of 256 KiB takes longer |
| The trace stream | Not affected: HTTP/2 keepalives count bytes, and no poll is cancelled or repeated. The validator calls a replica silent while one answer takes over 1 s, and then accepts that answer |

The last three rows come from reading the code.

**Packet loss.** A simulator seed had shown a learner that fetched snapshot after snapshot at 30% loss. On real processes with 30% loss in both directions and 400 entries/s, a follower failed three transfers
and installed none in 40 s, because connections close before a chunk is complete. With chunks of 16 KiB it installed two. So a transfer that fails with a partial chunk divides the chunk size by 8
(scenario `snapshot_arrives_although_large_chunks_are_always_cut_off`). That did not fix the case: in one more run, five transfers failed and none was installed in 40 s. The reason was not examined.
In every run the follower caught up within 8 s after the loss had ended. This stays open, without an expected failure, because random loss gives no result that repeats.

**Cost.** A sender that trickles on purpose holds one chunk for up to 154 s.

**Tests.** `test_snapshot_transfer_does_not_fail_on_a_slow_link`, and the scenarios `snapshot_arrives_over_a_slow_link_without_repeated_chunks`,
`follower_fetches_no_snapshot_while_its_next_frame_arrives` and `history_is_backfilled_over_a_slow_link`.
