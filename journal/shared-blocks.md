# Origins spread their own blocks

## Problem

With origins alone, the leader still sends each byte to six followers. At 25,000/s of `bank` it sent 93 MB/s, and the others 7 to 20.

## Design

An origin sends each compressed group, a block, to every voter, which verifies it on arrival. The leader's frame names the block by its digest, and each follower
puts the frame together before it appends (c432f3e). A stored frame holds its blocks, so the log, the spec and the audit see whole frames as before.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A block that has not arrived | The follower asks the frame's sender after 4 ms | Availability certificates before ordering: a further round trip for every transfer |
| When to share | Above `min_sharing_bytes_per_second` for each origin | Always. A small block compresses badly, is stored as it is, and costs six packets |
| Blocks through site relays | Not built | It would cut an origin's six copies to three or four, and is the first thing to try for `batched` |

## Measured

Single runs of 12 s on three sites, `bank`, 100,000 accounts, leader in site a.

| Threshold | Offered/s | Shared | Leader's output, MB/s | p50 in a, b, c (ms) | Worst p99 |
|---|---|---|---|---|---|
| 5 MB/s | 25,000 | Mostly not | 93, in an earlier run | 24, 27, 42 | 334 |
| 1 MB/s | 25,000 | Yes | 24 | 23, 26, 40 | 82 |
| 5 MB/s | 60,000 | Yes | | 40, 36, 61 | 128 |
| 1 MB/s | 60,000 | Yes | | 35, 36, 64 | 254 |

The last two rows differ in nothing that matters, so they show the noise of a p99. The default became 2 MB/s, for the leader's output.

## The next limit

`batched` saturates near 250,000/s: 400,000/s offered gave 259,000/s. No replica had more than 5.6 busy cores. In four runs at 250,000/s, three had one site with a p99
over 1.3 s, and it was not the same site each time. The origins' output is uneven, since a large member has one connection and the largest sends 23% of the load. With incompressible
payloads at 100,000/s offered, the two replicas of site b sent 207 and 22 MB/s, and those of site c 143 and 40. A site's replicas should share the copies of each block.
`BlockCache` and `FrameAssembler` assume that a block comes from its origin, so both need the relay's name.
