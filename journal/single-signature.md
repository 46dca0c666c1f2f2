# One signature per transfer

## Problem

On one host, 7 replicas should receipt 25,000 transfers/s with one signature each at a p99 of 25 ms. They took 58 to 64 ms, and 248 on a bad host.
The related case of 2,000 connections had 358 ms. **Both goals are still missed.** Two changes took about an eighth off the first.

## Method

The same binary had a p99 between 30 and 128 ms within 40 minutes, with nothing else running in the virtual machine. Alternating runs cannot show a gain
of 10% in that. So experimental builds, which were not committed, switched between variants every 300 ms within one run of 14 to 24 s, in all processes at
once. A sample of the batches wrote a timestamp at each stage to shared memory. These are the *paired* figures below. Two identical variants had a p50 of 20.9 and
20.4 ms, but a p99 of 62 and 33, since one stall of the disk decides it. So the comparisons use p50 and the means of the stages.

## Profile

Cores before the changes, in a run with p50 24 ms and p99 44 ms, of 22.0:

| Cores | Work |
|---|---|
| 12.4 | Members' signatures on seven replicas, 71 us each. No process verifies one twice |
| 2.8 | Client library: signing and certificates 0.7, kernel 0.7, gRPC and Abseil 0.5 |
| 2.2 | Replica threads, of which the leader's has 0.55, and the followers' checks of certificates and proposals 0.3 |
| 1.3 | The rest of the followers' pools: kernel 0.5, zstd 0.3 |
| 0.8 | The followers' transport |
| 2.5 | The replicas' gRPC and intake, log, signer, indexing and the generator |

Threads together wait for a core 0.8 times as long as they run, although 8 of the 32 virtual CPUs are idle. The mean of each stage in ms, in single runs:

| Stage | Before, p50 27.5 | After, p50 20.9 |
|---|---|---|
| Signing, and to the leader's RPC thread | 2.1 | 1.3 |
| The leader's signature check | 1.5 | 1.0 |
| The replica thread's queue | 1.6 | 1.2 |
| Until the frame closes, is compressed and is executed | 2.3 | 2.6 |
| Until the next checkpoint | 4.0 | 3.1 |
| Verified and executed on three followers | 5.8 | 5.2 |
| Log sync, signer sync and co-signatures | 5.2 | 4.3 |
| Response | 5.0 | 4.4 |

The two columns are 40 minutes apart, so they show the proportions and not the gain. When the host slows, every stage that waits for a thread grows, and the two that pass
through the leader's replica thread grow most: from 3.6 to 14 ms in a run with a p50 of 71. No part of that thread's work has more than a third of it.

## Changes

| Change | Its own effect, paired |
|---|---|
| Frames hold 64 batches instead of 16, and a follower shares a frame's signature checks among pool threads, which each take the next batch | p50 49.4 to 39.9, 55.6 to 46.2, 53.8 to 45.2, 63.8 to 59.8 and 219 to 209 ms. In the first of these, larger frames alone gave 44.1, with the followers' stage at 13.0 ms instead of 9.7, and shared checks alone 51.9. Frames of 32 and 48 were as good within the noise, and frames of 256 were worse: 29.0 against 26.7 |
| A response that becomes ready during a write goes to a worker. The RPC thread had encoded and sent it, which was 35% of that thread with 2,000 connections | The stage up to the RPC thread fell from 3.0 to 1.8, 4.5 to 2.8, 8.9 to 4.0 and 36 to 18 ms. p50 was 27.8 to 25.1, 50.8 to 45.2, 58.9 to 59.8 and 222 to 209 ms |

Alternating runs of the benchmark scripts, before (`dac48f0`) and after (`dcf2565`), in the order of running:

| Case | Goal | p99 ms before | p99 ms after |
|---|---|---|---|
| One signature per transfer, 10 s | 25 | 46, 49, 56, 74, 54 | 49, 44, 52, 47, 40 |
| The same, 6 s, a quarter of an hour earlier | 25 | 59, 31, 34 | 36, 24.8, 34 |
| 2,000 connections, 6 s | | 328, 401, 362 | 340, 322, 307 |
| `xml` at 25,000/s, 5 s | 50 | 26.4, 26.4, 26.2 | 27.0, 26.8, 26.2 |
| `xml` at 250,000/s, 5 s | 50 | 51, 117, 69, 59, 92, 252, 175 | 47, 123, 67, 75, 106, 132, 128 |
| The other members beside one that offers 900,000/s, 4 s | 100 | 87, 113, 91 | 99.8, 88, 99.3 |
| Goodput in those runs, in thousands per second | | 319, 270, 295 | 287, 285, 308 |

At 250,000/s, whichever binary ran second tended to be slower. Paired, p50 was 70, 113 and 117 ms before, and 72, 111 and 114 after.

## Not adopted

| Idea | Result |
|---|---|
| Ed25519 from wolfSSL or Android's BoringSSL | 86 and 59 us, and 77 and 51 us, beside 76 and 73 us for libsodium, in two rounds on a noisy host. That shows no clear gain, and it would risk other rules of validity. Debian 12 has no dalek crate |
| The client sends a stream's batches at most every 1 or 2.5 ms | Paired p50 33.1 and 34.5 ms against 31.1. I had expected fewer messages to pay for the wait, but a busy stream already groups its requests |
| The leader builds all responses of a commit before it writes one | 34.4 against 31.1. It did shorten the requests' stage, which led to the second change |
| Threads wait for a certificate's check on a shared lock, in case the mutex woke them one by one | 31.2 against 31.1 |
| The pool wakes the thread that slept last | 43.6 against 45.6, 39.3 against 38.6, and 51.9 against 51.5 |
| A yield after each signature | The followers' stage fell by 0.5 to 2.4 ms, and p50 changed by -8% to +4% on an idle machine. Beside other load it was 14% and 17% higher in two runs, and 18% lower in one |
| Time slices of 0.3 or 3 ms for pool threads | 45.2 and 46.9 against 45.6 |
| Workers at nice 4 or 10 | 20.0 and 20.4 against 21.1 |
| Each process pinned to its own CPUs | One run: p50 24 and p99 59 ms, against 28 and 46 |
| Checkpoints every 4 or 2.5 ms | 20.3 and 20.9 against 20.9. The wait for the checkpoint moves to the later stages |
| One client thread polls gRPC (commit `622a301`), and the others take their writes' completions from gRPC's thread-local cache | From the leader's write to the client took 2.7 ms instead of 4.7, and 4.1 instead of 6.8, in separate runs. With 2,000 connections that thread was saturated, and p99 was 774 and 905 ms. The cache is an experimental interface |
| The same with completion queues that do not poll | gRPC 1.51 fails an assertion in a client call on such a queue |
| `GRPC_POLL_STRATEGY=poll` | p99 277 against 128 ms. With 2,000 connections, over 2 s |

## The limits

**One signature per transfer.** Verification alone needs 12.4 cores, and everything else 9 to 10, in pieces of which none is large. At that load a transfer's path has
about 20 handoffs between threads, each of which waits for a core, besides 3 ms for the checkpoint and two syncs in series. The one run under 25 ms had a p50 of 16 ms. To meet the
goal reliably on such a host would need batch verification or precomputed keys, which no C library in Debian 12 offers. This is a limit of sharing one host: a follower needs 2.5 cores, and the leader 4.2.

**2,000 connections.** From the leader's RPC thread to the commit takes only 12 to 35 ms. The rest is queueing inside gRPC, 65 to 150 ms on the way in and 60 to 100 ms on the way out. Each
message is a socket event of its own, and gRPC's `epoll1` engine handles one event and then wakes another thread to take over the polling. Each process levels off at 15,000 to 20,000 messages/s, and
the latency rises until the client's pacing brings the rate down to that. Relieving one side moves the queue to the other. These are single runs:

| Variant | p99 ms | In, ms | Out, ms |
|---|---|---|---|
| Default | 240 | 67 | 60 |
| `rpc_thread_count = 2` | 243 | 23 | 78 |
| `--pipeline-depth 1` | 209 | 53 | 22 |
| Both | 220 | 5 | 86 |
| Two RPC threads, without bandwidth probes or connections to the other voters, which I had suspected | 246 | 22 | 92 |
| Two RPC threads and two polling threads in the client | 408 | 37 | 113 |

The benchmark puts all 2,000 connections in one client process. Separate members would not share that process's limit, but would share the leader's; that was not measured.

**Overload.** The other members' mean of 57 ms is spread over all stages: 10 of pacing in their client, 2 of intake, 16 on the leader until the checkpoint, 14 on the followers, 9 for the syncs and
co-signatures and 6 for the response. Only 4 of it is the fair queue, so nothing was changed.
