# A replica's CPU time per transfer

## Problem

On one host the new data path peaked at 219,000 transfers/s, against 341,000 for release 1.0.0, and nobody had profiled it. The goals were to match the release,
to need at most 1 us per transfer on the `replica` thread, and to fit 400,000 `batched` or 100,000 `bank` transfers/s into about 4 of a replica's 8 cores: 10 and 45 us each.

**The first two goals are missed.** A replica needs 9.4 to 9.9 us per batched transfer at the peak, and `bank` was not measured at its target rate.

Unless stated, figures are from seven replicas and one client process on an otherwise idle virtual machine of 32 cores (AMD EPYC family 25, with the SHA extensions and without AVX-512),
in runs of 4 to 8 s. "Per replica" is the CPU time of all threads per completed transfer, averaged over the seven. Three numbers are three runs that alternated with those beside them.

## Diagnosis

The guess was a window or a limit. It was CPU: 26 busy cores, which is all that such a host gives. At 250,000/s of `xml`, in us per transfer:

| Threads | Release 1.0.0 | Before | After |
|---|---|---|---|
| `pool` | 3.8 | 5.2 | 4.4 |
| `replica` | 2.1 | 2.3 | 1.9 |
| `transport` | 0.8 | 1.9 | 1.3 |
| `rpc` and `worker` | 1.5 | 1.8 | 1.6 |
| Per replica | 9.9 | 12.8 to 14.3 | 11.0 |
| Load generator | 19.8 | 19.2 | 18.8 |
| Transfers per signature | 77 | 33 | 51 |

The columns are single runs, and the last is from another machine. It also has the member index and the checks of answers, which came meanwhile.
The work per transfer had hardly grown. The number of batches, messages and wakeups had. Read barriers alone were about 15% of a replica's time; [packet-rate.md](packet-rate.md) has their pacing.

## Roofline

`frame_benchmark` runs each stage on one idle core with warm caches, 1,000,000 accounts and blocks of 128 transfers. Medians of three runs, in ns per transfer:

| Stage | `xml`, 32 per signature | Incompressible | `bank` |
|---|---|---|---|
| Decompress | 518 | 116 | 327 |
| Parse, and hash payloads and batch trees | 967 | 968 | 1,134 |
| Verify signatures | 178 | 179 | 5,296 |
| Prepare, with the reference's key | 122 | 124 | 226 |
| Execute and commit, which is serial | 245 | 242 | 278 |
| Encode and hash leaves | 483 | 476 | 478 |
| A seventh of the compression | 307 | 218 | 309 |
| Sum | 2,820 | 2,320 | 8,050 |

Beside 26 busy cores the same stages take about 1.6 times as long, which is the `pool` row. Indexing, sealing, snapshots and the log add 1.5 us. The remaining 4 to 5 us are sockets, TLS and wakeups.
`bank` at 25,000/s needs 88 us per replica: 27 on `rpc`, 21 on `pool`, 18 on `replica` and 14 on `transport`. At 34,000/s, the most that this host carried, it needed 72 before these changes, so much of it is per second.

## Changes

| Change | Its own effect |
|---|---|
| Two SHA-extension lanes instead of eight AVX2 lanes | The library fell from 7.1% of a replica's samples, on `pool` alone, to about 4.6% on all threads |
| Blocks with over 35% random bytes are compressed without entropy coding | On a loaded family 26 core, `bank`: 2.6 us instead of 4.4 to compress, 0.44 instead of 0.74 to decompress, and 1% more bytes. Incompressible: 1.7 instead of 2.6, and the same bytes |
| Batches are prefetched before a frame is prepared | The same core, `bank`: 0.32 us instead of 0.53 |
| `memmove` for `std::ranges::copy`, which GCC 12 compiles to a loop over bytes if the source is constant | `history`, which copied every sealed file that way, fell from 0.42 to 0.31 us, together with the next row |
| The pool wakes the thread that ran last; text is checked by words | Not measured alone |
| **All of the above** | 13.1, 12.9 and 12.5 us per replica against 14.4, 13.4 and 13.9 |
| Clients send batches up to four times less often while the ledger exceeds 50,000 entries/s | A fixed 8 ms instead of 2 gave 11.8 us against 13.1. So a batch costs every replica about 58 us |
| Signature tables in huge pages | `bank`: the additions were 10.2, 9.6 and 11.7% of the samples against 11.2, 12.0 and 11.2, and `pool` 22.4, 21.4 and 21.7 us against 23.6, 25.1 and 23.0. [The estimate](signature-tables.md) of 0.2 us came from a loop that did nothing else |
| Leaf blocks compare strings by words | `maintenance`: 0.72, 0.73 and 0.69 us against 0.78, 0.80 and 0.76 |
| A flat table of a client's unanswered transfers; no compression of random batches in the client; no `SSL_read` without input | Not measured alone |
| **These four rows** | 10.9 us per replica in each run against 12.3, 11.7 and 11.6. The generator needed 17.2 against 19.1 |
| Checkpoints, groups and read barriers are spaced by eight times the mean wait of pool jobs for their threads, up to 12 ms | 11.0 us against 11.6, and a p99 of 42 to 53 ms after the first second against 59 to 121, in one run. Four times the wait gave 11.4 |
| The signer's ring file is evicted from the page cache once written | In a script, a save took 71 and 83 us of CPU instead of 95 and 120. The kernel had counted up to 2 MiB for each, so `disk_mb_per_second` was four times too high |

The wait of pool jobs alone is a poor sign of saturation: threads of an unloaded virtual machine can wait nearly as long. So the interval is also limited to 3 ms per 75,000 entries/s.
Both kinds of pacing add latency at high rates, up to 6 ms in the client and 9 ms each for a group and a checkpoint. Their balance on three sites was not measured here.

One thread serves a client's connection, at about 12 us per transfer. The largest member sends 93,000 of 400,000 transfers/s, so `lemark bench` now gives an independent member one connection per 40,000/s.
The one-host cases still use one per member, but two more client threads at 250,000/s.

## Not adopted

| Idea | Result |
|---|---|
| Leaves and transfer digests in vector lanes (daf4f8a) | 145 ns against 195 in a loop that only hashes. With the copy that the prefix byte needs, `frame_benchmark` showed no gain |
| Our own SHA-256 for 16 short messages | SHA-256 is about 17% of a replica's time, and half of it is messages of 1 to 4 blocks, on which the libraries' overhead is large. Not built: the design allows no cryptography of our own but the verifier |
| One reference key for the duplicate window and the history, and a smaller index | The second key costs 0.9% of a replica's time. Both are part of format version 1, so stored bytes are unchanged |
| Level -1 for text blocks | Decompression takes 0.36 us instead of about 0.6, but a transfer stores 287 bytes instead of 218 |
| Huge pages for the heap, two arenas and no purging | 12.4 us against 11.4 |
| No separate arena for large allocations | 11.0 against 10.9 |
| One transport thread instead of three | 10.5 against 10.9, and two gave 11.2 against 11.4. One thread would be about half busy with incompressible payloads at 120,000/s, and delay votes |
| Fewer history threads; keeping lookups across a snapshot | Neither appears in a profile |

## Result

`throughput.py` for 8 s, three runs that alternate with the release:

| | Now | Release 1.0.0 |
|---|---|---|
| Completed/s of 450,000 | 285,900, 269,600, 272,900 | 349,600, 337,300, 333,300 |
| p50 ms at 250,000/s | 31, 33, 36 | 33, 38, 47 |
| p99 ms | 116, 163, 164 | 52, 69, 81 |
| p99 of the first second; of the median later one | 186, 237, 224; 57, 84, 74 | |
| `replica` thread, us: leader; follower | 2.09, 2.04, 1.97; 1.69, 1.65, 1.60 | |
| `random` at 120,000/s, p99 ms | 70, 77, 84 | 38, 42, 45 |
| p99 of the first second; of the median later one | 98, 98, 121; 27, 30, 35 | |

On the same kind of machine, runs of 4 s with 400,000/s offered completed 306,700 against 310,400, once each. The new path loses more under a long backlog, which was not profiled.

The first second after a step from idle sets each p99. The heaviest members wait longest then, and `origin_queue` is often the longest stage, so the origins' windows probably open too slowly. The runs that should have shown it were too noisy.

Of the `replica` thread's 2 us, execution is 0.35. Sends are about 0.7, and the rest is spread over wakeups, signatures, reads and copies, none above 0.15. Reaching 1 us needs the sends on another thread,
which adds a handoff to every commit.
