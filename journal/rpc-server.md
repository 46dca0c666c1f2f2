# The client port on our own event loops

## Problem

With 2,000 connections and one transfer per message, gRPC 1.51 cost about 190 us per message, in four handoffs between threads, and a second
polling thread made it worse. It also parsed 8 MB before the caller was known, had no memory limit per party, and never accepted again after one EMFILE.

## Options

| Option | Result |
|---|---|
| Tune gRPC | Tried earlier ([server-threads.md](server-threads.md), [single-signature.md](single-signature.md)) |
| A second, plain protocol | Not built. Existing clients and grpcurl would stay on the slow path |
| nghttp2 on Asio | Not built. Grouping needs a step at the end of each iteration, which Asio lacks, and the client package would need Boost |
| nghttp2 on epoll, for both ends | Chosen: `src/http2` |

An iteration reads every ready socket once, admits batches in turn by member, verifies the small ones as a group, and posts one task to the replica thread.
Each connection gets one write. A loop with many sockets starts iterations up to 500 us apart; other intervals were not measured.

## Numbers

One replica with 2 RPC threads, `lemark bench --traffic bank --read-fraction 0 --accounts 2000`, on loopback. Each figure is the threads' CPU time over 4 s,
divided by the receipted messages. The front end is the RPC threads and workers and, before, also gRPC's timer and the trace streamer, which polled the sockets.
It includes the kernel, TLS, parsing, hashing and the signature check. Both versions have the signature tables, and the same client.
**The 32-core machine had a load average of 60 to 215**, so the times are high and noisy, and a backlog lowers them by enlarging the groups.

| Offered | Version | Front end, us per message | Process, us | Resident MB | p50 ms | Missed | Load |
|---|---|---|---|---|---|---|---|
| 5,000/s | gRPC | 247 | 330 | 432 | 27 | 0 | 70 |
| | Own loops | 139 | 240 | 252 | 6 | 0 | 78 |
| | gRPC | 129 | 174 | 517 | 1,130 | 8 | 120 |
| | Own loops | 96 | 152 | 281 | 1,417 | 0 | 176 |
| | gRPC | 309 | 431 | 506 | 6,717 | 2,136 | 191 |
| | Own loops | 79 | 145 | 279 | 1,048 | 0 | 215 |
| 10,000/s | gRPC | 142 | 184 | 609 | 284 | 2,544 | 69 |
| | Own loops, four runs | 110, 102, 92, 95 | 155 to 184 | 318 to 369 | 8, 1,982, 10, 7 | 0 | 62 to 85 |
| 25,000/s | Own loops, which served 13,500/s | 73 | 129 | 412 | 8,159 | 0 | 89 |

**The goal of 30 us is missed here**, and no idle machine was measured. In the last run, the RPC threads spent 33% in the kernel, which on loopback includes the
client's receive path, 26% in our code, 15% in OpenSSL, and 7% each in nghttp2, libc and jemalloc. Signature arithmetic was 4%. The profile is flat, and
one hash-table lookup takes about 1 us, which suggests cache and TLB misses on the state of 2,000 connections.

Huge pages for the whole heap (`MALLOC_CONF=thp:always`) gave 80 us against 92 and 95, and 62 us with a backlog. They cost 170 to 280 MB, and are not enabled.

## Limits

| Question | Choice | Rejected |
|---|---|---|
| How to bound buffers | A window of 2 MiB per stream, and a byte quota per party | Windows of 64 KiB limit a stream to 4 MB/s at 15 ms |
| Which connection to close at a limit | The oldest of the largest group | Refusing the newest lets idle or half-open connections lock a party out |
| When to refuse a batch | When 16 MiB of its member's batches wait. A stream stops reading at 1 MiB, so a file on one stream is only slowed down | A limit on the waiting time refuses the middle of an ordered file during an election, and later payments overtake it |
| Retries | A table of 131,072 valid signature commitments. A retry is still parsed and hashed | |

## Wrong guesses

- Credits in bytes and signatures were not enough. Replays of 1,024 transfers without payloads occupied the replica thread, and the other members' p99
  was 860 ms. A charge per transfer gave 264 to 467 ms. A further charge per replayed transfer gave 688, 68 and 85 ms, at a load of about 160.
- The first version never reset its keepalive counter, and closed every connection after three intervals. No test lasted that long. It appeared as
  handshake CPU that did not end, and 8,400 accepts for 2,000 connections.

Beside each of 12 misbehaviours of one member, the others' p99 at 2,000/s was 34 to 196 ms, against 25 ms without one, and the leader grew by at most 237 MB.
Goodput at three times the capacity is not measured: on this machine the load generator saturated first.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Limits per party

A proposal's signatures are verified on a worker thread, in the caller's share, before anything else reads it. A read's caller is checked again
against the configuration that its answer comes from.

A client with an unknown key gets `PERMISSION_DENIED` before any message is read. All such clients share 256 connections, 8 MiB and
20 MB/s. Handshakes have their own threads. Incomplete ones may use a quarter of the file descriptors, up to 4,096, and established connections half, up
to 32,768; beyond that, the IP address or party with the most loses its oldest. A flood of handshakes can still delay new connections, so admit only the
consortium's networks. The validator's port has the same rules, with 32 connections, 32 calls and 16 MiB per party.

The memory that clients can make a replica allocate is bounded by the sum of these:

| Part | At most |
|---|---|
| Each party: messages, waiting batches and calls | 220 MiB |
| Admitted batches of all members | 128 MiB, plus 12 MiB per member and RPC thread |
| Recent resubmissions | 16 MiB |
| Each connection | About 200 KiB |

So one misbehaving member with 2,048 connections can add about 700 MiB, and 40 members with 2,000 connections about 10 GiB if all misbehave at once. The ledger's
[own memory](../docs/deployment.md#capacity) and up to 1 GiB of uncommitted frames are additional.
