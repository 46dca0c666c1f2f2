# Lost messages slow a backfill

**Found by** the simulator, with `--disasters --seed 3547` of the [final check](final-check.md). It is diagnosed, but not fixed, and was not repeated on real processes.

**How it showed.** After the last fault, a replica still lacked 402 entries of history at the simulator's timeout of 30 s. That was first read as a backfill that never ends, caused by the recovery or the damaged disk.

**Cause.** The backfill was still advancing, and the damaged disk only made it necessary. This seed's network loses 3% of all messages, also after the faults end,
and its segments have about 17 entries, so the backfill needs several requests for each of over 60 segments. `HistoryExchange` never resends a request.
A lost request or reply costs a timeout of 1 s, ends the attempt with up to five unfinished segments, and moves the backfill to the next peer. After the last peer, the timeout grows by 1 s until a segment is installed,
and the replica logs `no source has entries ... yet`. The run had 11 such timeouts, and installed 42 segments.

Two temporary changes of the simulator confirmed that. Neither was kept.

| Change | Result |
|---|---|
| A timeout of 300 s, with the same run until the old timeout | The backfill ends about 9 s after the old timeout, and the seed passes |
| No message loss after the last fault | The seed passes |

**Why it is not fixed.** The real transport loses messages only when a connection closes or its queue is full. An earlier resend cannot tell a lost reply from a slow one,
so it would duplicate replies of a megabyte on the slowest links, and delay the switch from a peer with a hung disk. No resend was built or measured.

The seed was an expected failure of 1.2.0.

**Fixed in 1.3.0.** The objection was wrong: the timeout already counts only the time without bulk input from the peer, so a slow reply is distinguishable from a lost one. A request is now resent once, after a quarter of the timeout without input.
The peer ignores a request that it is still serving, so a slow disk costs no second reply, and the timeout is unchanged. The seed passes, and is the CTest case `recovery_seed_3547`. On commit 7ec2c62c it fails without this change, and passes with it alone.
