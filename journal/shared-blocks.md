# Origins spread their own blocks

## Problem

With origins alone, the leader still sends each byte to six followers. At 25,000/s of `bank` it sent 93 MB/s, and the others 7 to 20.

## Design

An origin sends each compressed group, a block, to every voter, which verifies it on arrival. The leader's frame names the block by its digest, and each follower
puts the frame together before it appends (c432f3e). A stored frame holds its blocks, so the log, the spec and the audit see whole frames as before.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A block that has not arrived | The follower asks the frame's sender after 10 ms | Availability certificates before ordering: a further round trip for every transfer |
| When to share | Above `min_sharing_bytes_per_second` for each origin | Always. A small block compresses badly, is stored as it is, and costs six packets |
| The route | Direct | Site relays; see below |

## Measured

Single runs of 12 s on three sites, `bank`, 100,000 accounts, leader in site a.

| Threshold | Offered/s | Shared | Leader's output, MB/s | p50 in a, b, c (ms) | Worst p99 |
|---|---|---|---|---|---|
| 5 MB/s | 25,000 | Mostly not | 93, in an earlier run | 24, 27, 42 | 334 |
| 1 MB/s | 25,000 | Yes | 24 | 23, 26, 40 | 82 |
| 5 MB/s | 60,000 | Yes | | 40, 36, 61 | 128 |
| 1 MB/s | 60,000 | Yes | | 35, 36, 64 | 254 |

The last two rows differ in nothing that matters, so they show the noise of a p99. The default became 2 MB/s, for the leader's output.

## Direct blocks against site relays

`batched` saturated near 250,000/s with no replica above 5.6 busy cores. The origins' output is uneven, since a large member has one connection and the largest sends
23% of the load. With incompressible payloads at 100,000/s offered, the two replicas of site b sent 207 and 22 MB/s. I expected relays to fix that.

16b06ed built them. Above 80 MB/s of copies, an origin sent one per site, the replicas there took turns to forward it unverified, and a leader shared its own batches in the same way.
The busiest origin then sends four copies instead of six. Alternating runs of 10 s, with the leader in site a; each cell is one run's p99 in ms:

| Traffic | Offered/s | Relays | Direct |
|---|---|---|---|
| `bank` | 60,000 | 112 | 199 |
| `bank` | 80,000 | 285, 371 | 149, 246 |
| `batched` | 200,000 | 235 | 91 |
| `batched` | 250,000 | 959, 192 | 247, 266 |
| Incompressible | 80,000 | Timeout, at 72,000 receipts/s | 140 |

The echo's p99 was 24 to 206 ms in these runs, so only the last row is outside the noise. In that column the frames could go through relays too, so the row does not separate the two.
A frame needs the blocks of all origins. With relays, each follower therefore depends on its neighbour for half of them, and the quorum no longer hides a slow machine.
Followers also requested 250 to 670 blocks in 20 s at 300,000/s, and each reply loads the leader.

So e8c26c8 made blocks direct, removed the leader's sharing, and doubled `max_direct_bytes_per_second`. `relay_blocks` remains for sites whose links are the limit.

## Smaller changes

| Change | Reason |
|---|---|
| Sharing starts after 200 KB, not after the first 100 ms sample (ca07209) | At a step to 250,000/s, the leader sent six copies of everything for that sample: 34 MB by calculation. The first second is 1.7% of a run of 60 s, so it sets the p99 |
| A request waits 10 ms, and the late copy is discarded | Late copies from a congested origin filled its quota, which dropped its next blocks and caused more requests: about 850 of each in 16 s |
| One shared block per checkpoint interval, up to 256 KB | A busy origin closed one per millisecond, and each costs every voter a message and a job |

The noise between runs was larger than any of their separate gains.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Blocks

A follower whose clients exceed `min_sharing_bytes_per_second` closes one group per batching interval, and also sends its block to every other voter, which verifies it on
arrival. The leader puts those bytes into its frame unchanged, and sends the frame with their digests instead. A follower rebuilds the whole
frame before it executes, stores or co-signs it, so blocks are only a cache, with a quota per sender. A follower that lacks a block after 10 ms
asks its source, which then leaves a silent origin's blocks in its frames for 3 s. Learners and lagging followers get whole frames, and no blocks.
An origin shares nothing for 32 election timeouts after the leader has reported it as a [slow sender](../docs/architecture.md#slow-links).

With `relay_blocks`, the origin sends one copy per site, and the replicas there take turns passing it on.
A relay forwards a block before it verifies it, so each pair of origin and relay has its own quota.
