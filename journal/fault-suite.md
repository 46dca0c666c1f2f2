# The black-box fault suite

## Problem

The simulator and the validator were written with the server, so they can share its misreading of a promise. They also skip
sockets, TLS, gRPC and threads. The fault suite was written from the promises and the user documentation, before reading
the server's source.

## What the checker compares

| Option | Verdict |
|---|---|
| A general linearizability search | Not built. Receipts state the serial order, so sorting and bisecting suffice |
| The client libraries as the only clients | Rejected. They send `min_commit_index` and fail over, which would hide a stale replica |
| Raw calls to every replica, in the record format of `lemark bench` | Chosen. One checker reads both kinds of record |

A bench record takes 2.6 KB per transfer, or 15 GB for 4 minutes at 25,000/s. So at most 500 transfers/s of the bench load are
recorded, and a second bench on other members checks its own answers. The checker read 20,000 lines in 0.7 s, start included.

An outage is checked without a timing assertion: a transfer that was created after the majority was removed must have no receipt
before it returns. A slow host makes this check see less, and never makes it fail.

## Partitions

1. A proxy with two threads per connection. Replicas keep dialling across a partition, and eight concurrent clusters exhausted
   the host's process IDs within a minute.
2. One asyncio thread. On a host with a load of 200 on 32 cores, a cluster lost all peer connections for 30 s: the proxy was
   too slow for the 800 ms handshake timeout, and the retries added work. Linux's autogroups gave each replica a share of the
   CPU, while the proxy shared one with the whole test run.
3. Chosen: the same in a session of its own, with `peer_timeout_ms = 5000`. The two changes were not measured separately. Because
   a short partition then closes no connection, healing resets those of 0, 2 or 7 replicas.

A trap in the test of four signers: the proxy holds back frames from the signer that will be wiped. Delivered later, they would
let the other three catch up legitimately. Its connections are reset first.

## Clock jumps

libfaketime deadlocks in jemalloc's initialization, where its `dlsym` call allocates. Preloading libstdc++ and libc after it
selects the default allocator. A replica's log timestamps confirmed the jump.

## Findings

A truncated reference run passed the start, and stopped the replica 0.1 s later at the first lookup (seed 3, 25,000/s). The stop
is documented, and the runner had wrongly assumed that a corrupt replica always stays up. It now restarts a replica only if the
fatal message names a piece that the runner damaged.
The start now checks the size of each piece.

## Runs on commit 913ed0b

One shared host with 32 cores and a load average of 45 to 70, with one fault after another. No check failed, and all traces
were valid. In both runs with misses, the first was an overflow of the bench's 256 MiB client queue.

| Offered per second | Seconds | Seed | Faults | Offered | Receipted | Missed | Entries in the records | Last fault to healthy and drained |
|---|---|---|---|---|---|---|---|---|
| 25,000 | 240 | 21 | 49 | 6,000,000 | 6,000,000 | 0 | 149,017 | 21 s |
| 80,000 | 40 | 22 | 9 | 3,200,000 | 3,142,019 | 57,981 | 26,069 | 8 s |
| 130,000 | 40 | 23 | 9 | 5,200,000 | 5,147,708 | 52,292 | 27,073 | 15 s |
