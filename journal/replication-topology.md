# The routes of frames

## Problem

On seven machines, one cluster stopped at 175,000 transfers/s while its leader sent 251 MB/s: four copies of each frame, and the receipts.
The followers used under half of their cores. Fewer copies from the leader might raise that limit, at the price of a hop before a majority has a frame.

## Options

All four are built, as the setting `topology`. Seven machines of 8 cores in sites of 3, 2 and 2, with measured round trips of about 3.5 ms inside
a site and 6 and 12 ms from the leader's to the others. The leader was the same, and the options alternated. Latencies are p50 / p99 in ms.

| `topology` | Copies | Leader's MB/s at 200,000/s | 200,000/s for 15 s | 25,000/s for 7 s |
|---|---|---|---|---|
| `direct` | 6 | 327 | 51 / 159 | 23 / 32 |
| `remote_relays` | 4 | 245 | 46 / 1,475 (the first run, on cold machines), 54 / 108 | 25 / 37 |
| `site_relays` | 3 | 188 | 43 / 123, 65 / 168 | 27 / 37 |
| `chain` | 2 | 147 | 45 / 101, 54 / 186 | 27 / 39 |

On one host at 250,000/s, `site_relays` and `remote_relays` had the same p99, 105 to 113 ms in two runs each.

## First decision: `remote_relays`

The guess was wrong for these machines, which were newer than those of the 175,000/s: every option receipted all 200,000/s, and none won beyond the noise.
The leader's cores limit p99. Its intake and compression come in bursts, and wait for a core as long as they run.

`direct` saves 2 ms but sends a third more, all of it between sites, where bandwidth costs most. `site_relays` and `chain` cost 2 ms more, and suit a leader
whose uplink is below about 2 Gbit/s at that rate.

## Second decision: `site_relays`

On a set of machines whose uplink stopped at 250 to 265 MB/s, 200,000/s collapsed: 2.3 of 12 million transfers got no receipt. On a faster set, single runs of
30 s at that rate gave:

| `topology` | p50 / p99 / maximum, ms | Leader's MB/s |
|---|---|---|
| `remote_relays` | 61 / 151 / 311 | 234 |
| `site_relays` | 50 / 115 / 159 | 188 |
| `chain` | 49 / 105 / 181 | 145 |

`site_relays` is now the default. `chain` makes one remote site depend on the other for little more gain. The collapse itself was a feedback loop, see
[overload-elections.md](overload-elections.md).

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Replication

A follower subscribes to one source with a description of its log, and the source streams frames from the last common entry.
The source is the leader, the site's relay, another voter if the follower [lags](../docs/architecture.md#catching-up-under-load), or any peer if it is recovering and there is no leader.
A source needs no trust: a term's first frame holds the leader's votes, and each checkpoint holds its signature.
The leader replaces a relay that is silent or slower than its site, but not one that lags because the leader's uplink is full.
A follower leaves a relay that sends an invalid frame, or nothing for 1.5 election timeouts. If the leader sends an invalid frame, or
stalls while nothing commits, the follower stops supporting it, and once a majority agrees, another replica is elected.
No timeout counts the time in which the replica itself did not run.

### Catching up under load

A follower *lags* once it has lacked a committed entry for an election timeout, and until it is within two heartbeat intervals. It tells its peers, and origins then send it no blocks,
so it receives each batch once. Of several lagging followers, the one with the lowest ID stays with the leader, and the others subscribe to different healthy voters.
The first leaves the leader once another has caught up. One whose lag has not shrunk after 16 election timeouts moves to the next source, and gives that twice as long. They return to the leader once no replica has lagged for 16 election timeouts.
