# The cost of one request, at both ends

## Problem

On [three sites](three-sites.md), a `bank` transfer cost its client 200 to 270 us, and its origin's `rpc` threads about 90. The goals were 100 and 45 us, one packet each way,
and a first second like the others. **None of them is met.** The client fell by 16%, and the first second's p99 by about 8 ms. The `rpc` threads gained nothing beyond the noise.

The profiles at 50,000/s are flat:

| Share of the samples | Client threads | `rpc` |
|---|---|---|
| Kernel: sockets and wakeups | 23% | 27% |
| OpenSSL | 13% | 17% |
| Signing | 17% | |
| Verifying certificates, or the batch's signature | 5% | 12% |
| nghttp2 and protobuf | 8% | 11% |
| Our other code, libc and allocation | 34% | 33% |

A thread wakes for a few requests, each on a connection that it last served milliseconds ago. Cold caches are the likely reason why every layer is slower than in a loop.

## Method

`benchmarks/sites.py --one-host --replicas 3 --generators 3`, case `T1,rate=24000,duration=8,accounts=20000,connections=600`, with 2 `rpc` threads, on 32 otherwise idle cores with IFMA.
One build had a switch for each change, and the variants alternated three times. CPU time is in us per transfer, and includes the 5% of reads. Nothing here ran on separate machines.

| Variant | Client threads | `rpc` | p50, ms | First second's p99, ms |
|---|---|---|---|---|
| Before | 172, 171, 159 | 84, 83, 76 | 23.8, 23.7, 23.4 | 48, 47, 52 |
| **Changes 1 to 4** | **144, 141, 148** | **78, 77, 80** | 24.2, 24.2, 24.4 | **37, 42, 43** |
| Without 1 | 181, 175, 171 | 88, 83, 81 | 24.4, 24.1, 23.7 | 40, 37, 35 |
| Without 2 and 3 | 149, 146, 144 | 82, 80, 79 | 24.8, 24.7, 24.3 | 48, 48, 50 |
| Without 4 | 147, 145, 139 | 80, 80, 75 | 24.7, 24.4, 24.1 | 42, 48, 32 |
| With 5, as today | 148, 143, 136 | 82, 78, 74 | 24.7, 24.3, 23.9 | 41, 36, 43 |
| With our own TLS records | 135, 127, 126 | 71, 66, 66 | 24.4, 23.8, 23.7 | 36, 37, 40 |
| With `rpc` polling every 2 ms | 147, 146, 136 | 71, 70, 64 | 26.1, 25.7, 25.0 | 35, 36, 34 |

The generator's `load` threads add 26 us, and added 28. The seconds in the middle of a run have a p99 of about 28 ms.

## What was kept

1. **Fewer wakeups in clients.** A loop polls at intervals only if several events are due meanwhile, and its interval was 8 us per socket. A generator with three threads of 30 sockets never got there.
   Client loops now count 32 us per socket, and `bank` starts with one thread instead of two. This is the client's whole gain. A bank's program gets only the first half, which was not measured alone.
2. **No cold start.** After 2 s without requests, the client that polls the voters gave up its role. Another one took it, with a handshake for every voter and member, in the first second.
   The poller now sleeps and keeps its connections. A replica also built a member's signature table only after 64 uses, of which setup makes about 55. It now builds it at the first.
   The two were measured together. The remaining 12 ms are unexplained.
3. **One protobuf merge per request** instead of one per field, and no output buffer per connection. At most 2 us, within the noise.
4. **Small full batches share a packet.** With `max_batch_size = 1`, each batch left at once. While others are in flight, it now waits for up to a tenth of the latency, 4 ms, or the batch interval, whichever is least.
   In the table's runs, that saves 1% of the data packets, because few connections send so often. With 40 connections at 6,000/s, the largest member's connection has the rate of its burst at 100,000/s.
   Data packets per transfer then fell from 1.01, 1.01, 1.03 to 0.97, 0.96, 0.95, and the p50 went from 17.9, 18.0, 19.2 to 18.6, 18.8, 18.9 ms. That host was busy, and the two builds also differed in changes 1 to 3 and in their TLS records.
5. **`TCP_QUICKACK` is turned off after each write.** Clients' packets per transfer fell from 1.47, 1.44, 1.44 to 1.40, 1.40, 1.38. The replicas' stayed at 1.18.

Clients still send 0.28 bare ACKs per transfer, and replicas 0.12. We know two causes in Linux, and did not count them apart. It delays an ACK by only 40 ms, which is less than the gap between a small member's requests on one connection.
And it acknowledges at once when the reader has drained two short segments in a row. One write per response would avoid the second, but would add up to a checkpoint interval to the largest members' latency. That was not built.

## What was built and removed

- **Our own TLS 1.3 record layer** (commit c7642d2b), after OpenSSL's handshake, with the AES-GCM of Intel's multi-buffer library. It passed tests against OpenSSL, with key updates, tickets and padding.
  It saved 17 us in the client, 12 in `rpc`, and 4 of 18 in `transport`: the largest gain on a replica. It was removed because a bank would not accept it, and the project leaves such code to maintained libraries.
  OpenSSL's own interface offers little more. We already use a direct BIO and one `SSL_write` per flush. Read-ahead would save one BIO call per record, and was not tried.
- **Signing in the verifier's vector lanes** (commit b29a1c6f), in constant time, with libsodium's exact signatures. Memcheck found no branch or address that depends on the seed.
  In a loop, it took 10.3 us with AVX2 and 7.4 with IFMA, against 15.3. We had expected less than half with AVX2. 5 us do not justify our own code for secret keys.
- **Polling every 2 ms in `rpc`** saves 10 us per request, or 0.08 cores per replica, but adds 1.4 ms to the p50. Latency is the scarcer one.

## Wrong guesses

- The connections beyond 2,000 were not caused by load. Each member also has a reader, a bulk writer, and a poller with a connection to each voter.
- There was no `pending` answer to remove, and a context already verifies each checkpoint once. One check per process would share state between members, which `bank` forbids.
- The send window is not cold at the start: it has no limit until an origin reports a queue.

## A reconnect storm

`benchmarks/reconnect_storm.py` opens 20,000 connections to three replicas, which took 8 s on the idle 32 cores. All succeeded, and the established clients missed none of their 5,000 transfers per second.
But their p50 rose from 8.2, 7.5, 7.8 to 11.2, 11.3, 11.3 ms, and their p99 from 13, 12, 12 to 35, 29, 32 ms. **So the storm does delay them.** Its 16 processes shared the host.

One run on a busy host, where the storm and the load generator also shared one scheduling group, had a p99 of 9.7 s, without a miss. A replica spent 81% of its CPU time in `handshake` threads, and 7% in `rpc`.
Only separate machines can tell how much of either delay is the replicas'.

## What is left

Without the kernel, OpenSSL and signatures, less than half of either cost remains, spread over many small functions. The goals need fewer connections, so that requests share packets,
or a TLS library with cheaper records.
