# Writes on every replica

## Problem

In release 1.0.0 every bank wrote to the leader. The leader held all 2,000 connections, checked each signature before any follower could,
and sent every receipt. A leader change moved every connection, and the retries during that move started the collapse in
[bank-traffic.md](bank-traffic.md). A transfer from site c crossed the sites six times: to the leader, out to a quorum through site relays, back, and home.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How an origin learns a batch's result | It finds the batch in its own log, by the signature's commitment, in every role (cb28462). The leader is an origin like the others | An answer from the leader. The origin would have to check it against its log anyway, and a leader change would lose it |
| Order and loss between origin and leader | Numbered groups on a stream. After a gap or a new leader, the origin sends again what its log lacks | An acknowledgement per batch: a message per transfer on the leader's thread |
| Where a backlog waits | At the origin, behind a window. There members take turns, and cancelled batches are dropped | At the leader, which cannot know that a client has gone |
| Who forms the certificate | Every replica, from co-signatures sent to all (210408b) | The leader alone, which adds the way back to it and out again |
| How frames travel | Directly, until the leader would send over `max_direct_bytes_per_second`; then through site relays | Always relays. The second replica of a site pays a further hop and a verification |

I did not build the options in the last column, except the last two, which the release has.

## Gain

The three changes above, the RPC server, the client library and the signature tables were first measured on three sites together. So their
separate gains there are unknown. [rpc-server.md](rpc-server.md), [client-origins.md](client-origins.md), [signature-tables.md](signature-tables.md) and
[execution-thread.md](execution-thread.md) have their own on one host.

Single runs of 10 to 12 s, `bank`, 100,000 accounts, leader placed in site a:

| Offered/s | p50 in a, b, c (ms) | p99 in a, b, c | Echo's p99 | Busy cores per replica |
|---|---|---|---|---|
| 5,000 | 19, 19, 35 | 35, 33, 59 | 29 | 1.5 to 2.7 |
| 25,000 | 23, 26, 40 | 47, 65, 82 | 31 | 2.9 to 3.8 |
| 60,000 | 40, 36, 61 | 122, 90, 128 | 107 | 3.7 to 4.8 |

## Where the time goes

At 5,000/s a member in site c had a p50 of 31 or 37 ms, depending on its host.

| Part | ms |
|---|---|
| Echo between the member and its origin, p50 | 4 to 8 |
| `ordering`, mean: to the leader and back in a frame | 18 to 21 |
| Of that, the echo on the same path | 12.5 to 13.6 |
| Of that, the leader's wait for a checkpoint, and its execution | 2.4 |
| `commit`, mean: the log's sync, the signer's sync, and the other co-signatures | 4.7 |

So the network's own round trips are 17 to 21 ms of it, against a nominal 10. These machines carry packets through a tunnel in user space.
At 25,000/s a replica received about 14,000 packets a second, and the tunnel's one thread used 0.7 to 0.8 cores. At 60,000/s it was 27,000 packets and 0.91 cores.
No thread of `lemarkd` was over 0.55 cores then. About 5,500 of a replica's outgoing packets a second are for peers at 25,000/s.

## Wrong guesses and failures

- The first runs had a p99 of 230 to 370 ms, with a spike every 3 s. I suspected the building of signature tables. The HTTP/2 layer closed
  every connection after three keepalive intervals, and replicas spent up to a core on handshakes (a7def04).
- A `checkpoint_interval_ms` of 6 instead of 3 gave a p50 of 37 ms instead of 40 in site c, in one run each, with that bug present. That is within the noise, so the default stayed.
- A follower could combine co-signatures of two branches from an equivocating leader. [data-path-review.md](data-path-review.md) has that and the other findings.

## A lookup for each UUID

A UUID names one payment at any age, so clients look it up first. With a read barrier, that costs a round trip to a quorum before every such transfer.
The submission already carries the lookup's commit index, and the leader refuses it if the reference was used later. So an absence may be stale, and the
C++ client now asks only its origin (c79061c). Not built: the lookup inside the origin's intake, which would save the remaining round trip and
serve Python and payment files too.

## What 100,000 seeds found

- Seed 68908: a replica that had just installed a snapshot answered a status by reference with an earlier use, because the later one lay in a gap of its history.
  A search now fails if it skipped a gap before its match.
- Seeds 26026, 39640, 47224 and 58432: a correct leader was deposed after committing nothing for seconds. I suspected the voter change that one of them had staged.
  In all four, the followers had committed and the leader had missed their co-signatures. A replica repeats only its own uncommitted co-signature, so nothing told a leader that
  had not signed and could append nothing further. A follower now answers the second heartbeat with a stale certificate by sending its own (28d10fb).
- A bad leader that withholds certificates survived if the followers behind relays timed out later than the others. A stalled follower now keeps complaining (aed5054).

At 17beb3c, 4 of 100,008 seeds failed, all by a timeout:

| Seed | Cause |
|---|---|
| 28874, 90112 | Two of three clocks stepped forward, and one of those replicas failed before its frame committed. The third holds the frame back, as it must for a bad leader. The leader cannot drop it, since a certificate may exist. Not fixed |
| 52465 | Under message loss, each snapshot took a learner over 2 s, by which time the next was due. Its log made little progress too, so it was not promoted within 30 s. Not fixed |
| 88331 | The simulator's final audit skipped a term whose leader had crashed within its first task. Fixed in the simulator |

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### The path of a transfer

1. The client library signs whatever transfers are waiting as one batch, and streams it to a replica near it. The signature covers the batch's [position in that stream](../docs/api.md#order).
2. The origin verifies the signature. It answers a retry from its log, or joins it to the open original, without ordering it again.
3. Up to three times per batching interval, it sends the waiting batches to the leader as one group. Members get equal shares of bytes, and
   the batches of one client stream stay in order, also across lost messages and elections.
4. The leader verifies them, puts the waiting groups into a frame and executes it. Origins get equal shares. If several have sent one batch, it keeps one copy, except in [shared blocks](../docs/architecture.md#blocks).
   At most once per [batching interval](../docs/architecture.md#batching-interval), the frame ends with a checkpoint.
5. It sends the frame to every follower while it writes its own log. Above `max_direct_bytes_per_second`, it sends only to one relay in each site.
6. Each follower verifies the members' signatures, executes the frame, and compares the results and the root.
   The origin finds its batches there, and answers `pending` once a signed checkpoint covers them.
7. Each replica syncs its log, raises and syncs its mark, and then sends its co-signature to all others.
8. With a majority's co-signatures, each replica commits, and the origin returns the receipts.

An origin trusts no answer of the leader, so an election does not concern its clients: it sends the new leader what the new term's log
lacks, unless the client has gone. To keep a stream's order, it refuses a batch instead if a leader has dropped it and ordered a later one, or if a snapshot replaces its log.
It redirects clients while it drains, recovers, lags behind the quorum by half an election timeout, or has had no leader for three. Except for draining, that includes its open batches.
