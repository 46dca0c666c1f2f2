# Threads, flow control and peer connections of lemarkd

## Problem

One replica thread runs consensus and execution, so everything else must stay off it. One member must not delay another.
After a partition heals, peers must talk again within a second. The alternatives below were reasoned out, not built.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who verifies a batch | A worker pool with start-time fair queueing per member; a stream's batches are then put back in order | The RPC thread: one stream would use one core, and bad signatures would block other members' reads |
| Too much input | The stream stops reading | Refusals: they cost as much as the request, and the client resends |
| Who restarts a stalled stream | Its own responses; an idle stream always reads | A wait list per member: a dead connection could hold the whole budget |
| Polling above the rate | Delay the call | Refuse it: a polling loop would only run faster |
| Heartbeats behind a backlog | Control messages, then timers, run before each ordinary task | One queue: after a stall, the election timer fires before the heartbeat that has already arrived |
| Peer connections | One per sender, peer and channel | Shared by both directions: it needs a tie-break, and keepalives queue behind frames |
| Dead connections | 800 ms without input, counted in ticks; attempts end after 400 ms | TCP's own timers: retransmission backs off for minutes |
| Shutdown | Hand over, stop the replica thread, close the trace, `_exit` | Unwinding gRPC and the lanes: a second path, when a kill must be safe anyway |

## Measured

On 7 virtual machines with 2 cores each, in 3 sites that were 5, 10 and 15 ms apart, a site was cut off three times
(for 8, 3.3 and 4.6 s). All of its channels were open again 0.47, 0.23 and 0.17 s after the network returned.

## What failed

- gRPC reports a malformed stream message as the end of the stream, so the client saw OK. Submit now parses raw bytes.
- When all replicas stopped at once, the leader waited 2 s for a handover to followers that had gone. It now stops
  waiting when no majority is connected.
- A restart right after an exit found the directory still locked, in 2 of 7 restarts: the kernel frees memory before
  it closes files. The lock is now retried for 2 s.
- Under ThreadSanitizer, uninstrumented gRPC and OpenSSL caused over 1,000 false reports. Suppressing them by library
  name made the tests exceed 100 s. Ignoring the accesses of interceptors works, but hides races that only `memcpy` or
  `free` would show.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Threads

| Name | Count | Work |
|---|---|---|
| `rpc` | `rpc_thread_count` | The clients' HTTP/2 connections. Each iteration writes the responses, reads the ready sockets, admits the members' batches in turn by [credit](../docs/operations.md#limits-per-party), verifies the small ones together, and posts one task to `replica` |
| `handshake` | 2 x `rpc_thread_count` | The clients' TLS handshakes. Beyond a burst of 512, and 20 a second, they run on the half that has a low priority |
| `transport` | `transport_thread_count` | Peer connections. Control messages, frames and bulk data have one each, so that frames delay no vote. Both replicas connect, and then share the first two of the lower ID |
| `pool` | `worker_thread_count` | Signature checks of peers' batches, compression, leaves and receipts. The last two stay on `replica` for a small frame |
