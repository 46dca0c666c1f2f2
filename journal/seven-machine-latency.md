# The p99 at 200,000/s on seven machines

## Problem

The p99 was 167 ms against a goal of 50, with stalls of 100 to 500 ms every few seconds. A CPU profile showed no hot function and three idle
cores, so it explained nothing. A temporary build then logged a timestamp for every batch and checkpoint, at each stage on each machine.
Clock offsets were estimated from the fastest message in each direction.

Figures are p50 / p99 in ms, from single runs of 12 to 25 s unless stated. The same binary on the same machine varied by a factor of two in p99.

## Causes

I had guessed snapshots, sealing and compaction. Their jobs take 50 to 500 ms, but run beside the write path, and none lined up with a stall.

**1. The network stalls for 200 ms.** The machines' traffic passes through TCP tunnels that use BBR, which shrinks its window to four packets for 200 ms when it
has not seen its lowest round trip for 10 s. The timestamps show one link at a time falling 150 to 250 ms behind, and catching up within a second. A plain TCP
stream of 60 MB/s for 60 s, without Lemark, shows the same. On four pairs of machines at once:

| Pair | Delay above the minimum |
|---|---|
| 1 | p99 2 ms, maximum 15 ms |
| 2 | p99 4 ms, one stall of 52 ms |
| 3 | p99 161 ms, three stalls of 184 to 223 ms |
| 4 | It could not carry the rate. The tunnel's window was at four packets for about 200 ms, four times, 10 to 16 s apart |

A majority hides the stall of one link to a relay: commits then take 3 to 10 ms longer. Nothing hides one between the clients and the leader, and all 40 members
share that tunnel here. In one run the leader's own stages stayed flat while that path's p99 was 81 ms, and the whole was 35 / 105.

**2. A slow machine is saturated as leader.** The tunnels take about 2 of its 8 cores, and Lemark 3 to 4. The guest kernel packs threads onto fewer cores, so
at 6 busy cores the workers wait as long as they run, while two cores idle. The three machines of the first site differed by up to a third in CPU time for the same work:

| Stage | Slowest leader, 5.8 busy cores | Fastest leader, 4.7 |
|---|---|---|
| The client's pacing, on average | 6 | 6 |
| To the leader | 4.3 / 19 | 2.1 / 8 |
| Its checks, queue and compression | 20 / 72 | 4.3 / 13 |
| The next checkpoint | 2.8 / 14 | 2.7 / 8 |
| Certified by a majority | 23 / 42 | 14 / 23 |
| The response, to the client | 6 / 25 | 3.5 / 11 |
| Whole | 67 / 125 | 34 / 52 |

The slowest had 32 / 50 at 100,000/s and 35 / 62 at 150,000/s. Its cost hardly follows the rate: 4.5 cores at half the load, since 40 members send 3,300
signed batches a second either way. Its profile at 200,000/s, in cores: zstd 0.76, gRPC and TLS 0.6, the replica thread 0.65, hashes of batches 0.35, Ed25519 0.29,
peer transport 0.3, indexing and snapshots 0.3.

**3. Two things in Lemark,** both fixed below: all replicas started a log segment at the same frame, and the leader's finished syncs queued behind frames.

## Changes

| Change | Its own effect |
|---|---|
| Each replica's log segments have another size | A new segment holds up the log for 11 ms, every 1.5 s. The slower of the two commits at that moment took 23 to 26 ms instead of 15 to 17, and now takes 15 to 17 (three alternating runs each). The overall p99 did not move beyond the noise |
| Completions of the log and the signer skip the leader's queue | On the slowest leader, its own sync took 7.9 / 49 before and 3.3 / 12 after, and its co-signature, which had taken a further 3.9 / 281, now 1.8 / 8 |
| Receipts omit what the client sent | The leader sends 140 MB/s instead of 184. I expected 0.4 cores less; neither cores nor latency changed measurably. It stays, since some leaders' uplinks end at 150 MB/s |
| Each of the two pools has half the cores, not all | With 3 threads instead of 8, in alternating runs: 32 / 46, 33 / 48 and 32 / 52 against 34 / 51, 34 / 77 and 35 / 52. With 2, the workers' wait for a core fell from 0.5 to 0.2 cores. No gain on the slowest leader. The default of 4 leaves more for one signature per transfer |

Two things in the earlier method also cost time. The data was on a loop device that emulates power loss, where a log sync takes 2.7 ms instead of 1.3. And these
machines default to BBR, not to Debian's CUBIC: at 100,000/s that had 39 / 67 against 32 / 50, though in three pairs at 200,000/s the difference was within the noise.

## Not adopted

| Idea | Result |
|---|---|
| The replica thread on a core of its own | Its wait fell from 0.15 to 0.06 cores, and the workers' rose as much: 48 / 82 against 47 / 91 |
| Every worker pinned too | 51 / 93 |
| `remote_relays`, with the bandwidth that receipts freed | 30 / 45, 33 / 72 and 38 / 62 against 32 / 46, 33 / 48 and 32 / 52; on the slowest leader 62 / 713 |
| A batch interval of 8 ms instead of 12 | 28 / 38, 31 / 101 and 37 / 60 against the same three. It makes 40% more batches, which only a fast leader can afford |
| CUBIC set on Lemark's own sockets | Not built. Where BBR is the default, Linux refuses CUBIC to an unprivileged process. [deployment.md](../docs/deployment.md#plan) names the setting |
| Relays forward a frame before they execute it | Not built. It would save 2 ms on one path, but a correct relay would then send a bad leader's frames |

## The limit

With a fast leader and no stall, the p99 is 44 to 55 ms: about 12 of pacing, 6 of waiting for a checkpoint, and 14 for the majority, of which 5 are the round trip to the second site.
The goal is thus at the edge of these machines, and either a tunnel's stall or a slow leader puts a run over it.
The final runs of 60 s had 57 to 94 ms, against 167 (226) before. Those were other machines and the method changed too, so only the rows above are gains of the code.
