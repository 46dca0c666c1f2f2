# Packets, stolen time and the p99 on three sites

## Problem

`bank` at 25,000/s had a p99 of 47 to 59 ms against a goal of 35, with fewer than four busy cores per replica.

## What sets it

Single runs of 10 s, with the leader in site a. Latency is that of site c, in ms.

| Machines | Load | p50 | p99 |
|---|---|---|---|
| Other tenants take up to 1 core | 200/s | 22 | 38 |
| Up to 2.3 to 2.7 | 25,000/s | 36 | 57 |
| | Without reads | 34 | 53 |
| | Over 40 connections | 37 | 61 |
| | A checkpoint every 6 ms | 39 | 61 |
| Up to 1.6 | No shared blocks | 35 | 61 |
| Up to 0.6 | 25,000/s | 24 | 26 to 44 per second over all sites, and 78 in the first |

So on machines with stolen time even an idle ledger misses 35 ms, and no setting gains more than 4 ms. A virtual core that has slept waits for the host
when it wakes, and a transfer passes about 28 such points. In one run, ordering and commit took 28 ms on a replica with 1.4 stolen cores and 23 on its neighbour with 0.2.
A machine's stolen time changes within minutes.

On quiet machines the next limit is the test network's tunnel, which is one thread per machine. It used 0.75 cores at 25,000/s and 0.85 to 0.98 at 80,000/s, while
no thread of `lemarkd` exceeded 0.6 in a typical sample. At 25,000/s a follower sent 13,600 packets a second:

| Packets | Per second |
|---|---|
| Answers to clients | 4,400 |
| Co-signatures and read barriers | 3,900 |
| Blocks | 1,900 |
| Bare TCP acknowledgements | 3,200 |

Above about 5 MB/s, a link also has the [stalls of 200 ms](seven-machine-latency.md) that the tunnel's congestion control causes.

## Options

| Option | Result |
|---|---|
| A token bucket for barriers: 1 per ms, or per 3 ms beside many writes (2b7d049, 1775716) | Chosen. On one host at 250,000/s, barriers ran back to back and took 15% of the replicas' CPU |
| Barrier messages wait for the next co-signature's packet beside many writes (dfe85a4) | Chosen, for up to 4,000 fewer packets a second by calculation. Two pairs of runs at each of two loads showed no difference beyond the noise |
| Clients leave a slow origin only after 300 ms (df05884) | Chosen. At 80,000/s, a burst moved one replica's clients to its neighbour, whose handshakes then took 0.7 cores and whose tunnel reached 0.98 |
| Signature tables are built in the background | Chosen. Those of all voters became due at one certificate, on the replica thread and in each client |
| One connection for both directions, or blocks and co-signatures in one packet | Not built. Removing all reads saves as many packets, and gained only 2 ms |
| Voters subscribe to the candidate with their vote | Dropped without a commit. It would save one round trip per election, and changed the outcome of six scripted scenarios |
| The first follower stands after three quarters of the election timeout (7bb6424) | Chosen. It takes 75 ms from the wait after a silent leader |

## Wrong guesses

I suspected TCP's congestion window, since it counts small packets. The peers' sockets had windows of 15 to 58 packets with at most 10 in flight.
I also suspected reads of the duplicate window behind snapshot writes. In 16 s at 300,000/s, no thread of the leader's write path waited 20 ms for the disk,
while three pool threads waited that long for a core although two were idle.

## Pacing at high rates

[cpu-per-transfer.md](cpu-per-transfer.md) stretches the intervals of batches, groups and checkpoints under load, and was tuned on one host. On three sites, in alternating runs of 8 s of `batched`, p99 in ms:

| Variant | 150,000/s | 300,000/s |
|---|---|---|
| As tuned; chosen | 249, 59 | 122, 70 |
| With a burst allowance of at least 4 MiB per origin (3e0ad1e) | 53, 57 | 123, 93 |
| That, with fixed intervals on the replicas and half the client's stretch | 79, 57 | 528, 151 |

The allowance was meant to remove the first second's higher p99. That stayed at 68 to 115 ms, so the origin's window is not its main cause.

## Results against the roofline

[docs/performance.md](../docs/performance.md#three-sites) has the figures of 17beb3c. Its highest rates for 60 s, at any latency:

| Traffic | Receipts/s | Bound | Share |
|---|---|---|---|
| `bank` | 99,000, which was all that was offered | 990,000: eight cores that do only the [necessary work](cpu-per-transfer.md#roofline) | 10% |
| `batched` | 369,000 | 2,800,000, in the same way | 13% |
| Incompressible | 99,500, which was all that was offered | About 170,000, from an earlier measurement of the network | 59% |

The CPU bounds omit sockets, TLS and wakeups. Both `batched` at 300,000/s and `bank` at 100,000/s had one run in three with a backlog of seconds, whose cause was not isolated.
