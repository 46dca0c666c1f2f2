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

Commit 17beb3c had these highest rates for 60 s, at any latency:

| Traffic | Receipts/s | Bound | Share |
|---|---|---|---|
| `bank` | 99,000, which was all that was offered | 990,000: eight cores that do only the [necessary work](cpu-per-transfer.md#roofline) | 10% |
| `batched` | 369,000 | 2,800,000, in the same way | 13% |
| Incompressible | 99,500, which was all that was offered | About 170,000, from an earlier measurement of the network | 59% |

The CPU bounds omit sockets, TLS and wakeups. Both `batched` at 300,000/s and `bank` at 100,000/s had one run in three with a backlog of seconds, whose cause was not isolated.

## Reads and acknowledgements, in 1.3.0

On [three sites](three-sites.md), 5% of reads doubled the packets between replicas, and a third of the rest were bare acknowledgements. The deferral above
never applied to a follower at `bank` rates: it needed 768 uncommitted entries, and at 50,000/s a follower's 5 ms until the commit hold about 250. A confirmed balance also took up to six
barriers in sequence: two replicas, then the page of receipts between their answers, and all of that again for the account's earlier read.

| Change | Commit |
|---|---|
| From 16 entries per co-signature on, a barrier starts with a co-signature, and a reply waits for the responder's next one. After two mean intervals, both go alone | 41fba19e |
| A balance, or a status that no receipt will prove, asks two replicas at once. Neither answer ever depended on the other's time | 41fba19e |
| The page between two balances ends below the commit index, so it is final and needs no barrier. Four reads of one account may run at once | 41fba19e |
| Both replicas still connect, and the higher ID sends on the lower one's connection, so data carries the acknowledgements | a9bac44c |

The messages and the barrier's steps are unchanged, so the specification is too. A replica of 1.2.0 reads nothing on its own connections, and gets no messages there.

Seven replicas on a quiet host of 32 cores, in three alternating runs. Rates are per replica and second, at 21,000 batched transfers/s with shared blocks and confirmed reads, over loopback:

| | Packets | Of them bare | Wakeups of `transport` | Its cores |
|---|---|---|---|---|
| Before, no reads | 4,800 to 5,700 | 1,590 to 1,880 | 3,060 to 3,540 | 0.15 to 0.17 |
| Before, 5% reads | 11,000 to 11,300 | 3,640 to 3,730 | 5,940 to 6,150 | 0.27 to 0.28 |
| After, no reads | 4,100 to 4,300 | 520 to 620 | 3,370 to 3,610 | 0.15 to 0.16 |
| After, 5% reads | 4,300 to 4,400 | 540 to 650 | 3,430 to 3,680 | 0.15 to 0.18 |

The rows without reads show the shared connection alone. The changes to reads alone were measured once, on a saturated host at 14,000/s: 5,700 packets became 4,200, against 4,100 without reads.
The three changes to the client's reads were not measured separately. `benchmarks/sites.py --one-host` with `bank`, in the same runs, in ms:

| | Reads' p99, site a | Site c | Writes' p50, site a | Writes' p99, site c |
|---|---|---|---|---|
| 1,000/s, before | 21 to 23 | 37 | 11.3 to 11.6 | 23 to 28 |
| 1,000/s, after | 10 to 13 | 15 to 18 | 11.2 to 11.5 | 22 to 26 |
| 10,000/s, before | 34 to 45 | 45 to 57 | 13.5 to 13.9 | 28 to 31 |
| 10,000/s, after | 21 | 25 to 29 | 14.0 to 14.5 | 28 to 30 |

Under load, a barrier waits for up to two co-signature intervals, which is why reads at site a take twice as long as at 1,000/s. Writes' p50 rose by 0.4 ms there, and the cause was not isolated.

| Not built | Why |
|---|---|
| `TCP_QUICKACK` off | The counts show one acknowledgement per two segments already, and a delayed one covers no more |
| Only one replica connects | It would save about 200 keepalives a second. But a replica that cannot be reached would send and receive like a healthy one, and `peer_addresses` would matter in one direction only |
| A barrier asks only the nearest peers | Its messages now cost no packets, and the far peers are its reserve |
| One task for all messages of a packet | The later ones find the replica thread awake |
| The replica thread reads the control sockets | It would save a wakeup per packet, but a stall of that thread would stop the keepalives, and so close the connections |
| Co-signatures in the packets of blocks | Frames would delay votes |

What remains is one packet and one wakeup per co-signature or block and peer, so only the batching interval lowers it further.
