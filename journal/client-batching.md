# When the client library sends a batch

## Problem

Every batch costs a signature check on each of 7 replicas and several gRPC messages, whatever its size.
Few batches save CPU, and many batches save waiting. The library must not wait for a batch to fill.

All figures are single runs of 3 to 5 s on one 32-core host that compilers kept saturated (load average
40 to 80). They compare options; they are not the product's latency.

## Options

1. **A fixed number of batches in flight.** Not built. Answers arrive together, once per checkpoint, so the
   free slots would go to the first few transfers and the rest would wait a whole commit latency.
2. **Pacing, at most 10 ms apart:** `pipeline_depth` batches per smoothed commit latency. The cap was a
   wrong guess. It kept 40 members sending up to 4,000 small batches a second to a cluster that was already
   behind: at 25,000 transfers/s, 22% timed out after 5 s.
3. **Pacing without that cap** (chosen). Batches grow with latency, so overload corrects itself. The next run
   at the same rate had no miss and a p99 of 168 ms, though the host's other load also differed.

| p99 at 25,000/s | Depth 4 | Depth 2 (chosen) |
|---|---|---|
| Pair 1 | 168 ms | 102 ms |
| Pair 2 | 322 ms | 190 ms |
| Pair 3, at real-time priority | 73 ms | 38 ms |

Depth 2 adds up to half a commit latency of waiting, so depth 4 may win between sites, where CPU is
plentiful. That was not measured; `lemark bench --pipeline-depth` selects it.

The interval is now the larger of 12 ms and a quarter of the latency; [write-path-cost.md](write-path-cost.md) has the reasons. Between
sites, depth 4 won: p99 38 ms against 48 at 25,000/s, and 175,000/s against 148,000/s at the limit.

## Cost per message

A profile of `lemark bench` at 25,000/s was flat, with gRPC, TLS and the kernel above half of it. Two
changes remove messages, and their gain was not measured separately: `omit_pending` drops one of a batch's
three messages, and `Read` carries the reads that arrive while a call is in flight.

At 150,000/s, glibc's allocator was about a fifth of the profile, because transfers are allocated on one
thread and freed on another. CPU seconds of a 450,000-transfer run, setup included, alternating:

| glibc | jemalloc (chosen) |
|---|---|
| 17.1, 16.7, 18.3 | 14.8, 16.0, 16.0 |

The jemalloc runs also formed larger batches, which explains part of the difference.

## Finding the leader

Leaving a leader after a fixed silence would make every client resend its batches when the leader is merely
overloaded. Instead, 100 ms of silence starts a status poll of all replicas, shared by the clients of a
process, and a client moves only when they name another leader. A new stream carries a probe first, so a
search resends nothing.

Reads use the same polls. With a silent site, a read first waited out timeouts of 300, 600 and 1,200 ms on its three replicas, 2.4 s at worst.
A retry now goes to a replica that answers polls, and the longest of four runs waited 464 ms.
