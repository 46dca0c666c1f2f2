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
(scenario `snapshot_arrives_although_large_chunks_are_always_cut_off`). That did not fix the case.
Such a link is often silent for longer than the 2.4 s after which a source was given up, and each failure discarded the incomplete pieces. So that time doubles with each failure, up to 29 s, until a download finishes.
With 30% loss, 160,000 entries of lag and 340 entries/s, one of two runs before this change installed no snapshot in 60 s. After it, three of three did, in 16 to 38 s. One of them was still a snapshot behind at the end, as
the link then carries little more than the load. The scenario `snapshot_arrives_over_a_link_that_is_often_silent` fails without it. A second source that dies during a download is given up after 4.2 s instead of 2.4 s.

**Cost.** A sender that trickles on purpose holds one chunk for up to 154 s.

**Tests.** `test_snapshot_transfer_does_not_fail_on_a_slow_link`, and the scenarios `snapshot_arrives_over_a_slow_link_without_repeated_chunks`,
`follower_fetches_no_snapshot_while_its_next_frame_arrives` and `history_is_backfilled_over_a_slow_link`.
