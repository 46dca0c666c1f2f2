# The C++ library's cost under a backlog

**Problem.** Testers ran 48 clients with `max_batch_size = 1` on one thread. After an outage of 12 s at half of the capacity, the library's CPU time per receipt rose from 44 to 3,100 us, and the backlog never drained.
With resubmissions through other clients, two of three requests were copies. `lemark bench` showed neither, since each of its members has few clients and a short backlog.

## Invariants

| Before | Now |
|---|---|
| A connection read 64 KiB per iteration, while each client signed 128 batches | A client reads until its socket is empty. `SendScheduler` lets all clients of a thread sign and resend for 2 ms per iteration, in slices of 0.4 ms |
| Every 5 to 30 ms, each client scanned all its batches three times | Deadlines and retry times have indexes. The scan for old batches runs only if a lower bound of `created_at` permits one |
| A copy on another client was encoded with its payload, and hashed again when its receipt came | A `TransferCopy` is a callback, a deadline and a handle. The content is stored once, and compared with the receipt once. Only a copy that must be sent is encoded, at its position |
| A repetition on the same client held its payload | Equal repetitions share it |
| Each client scanned all its waiting polls, and sent two at a time | A receipt notifies its polls. The context sends at most 400 a second. A poll by UUID alone joins too |
| Copies waited 300 ms in total, which any backlog exceeds, and were then all sent | See the next section |

Short iterations also removed the timeouts of responses that had already arrived. The shared connection after a failover is unchanged: it was a limit only through the 64 KiB.

## When a copy is sent

Its successors must not pass it, so they wait with it. Waiting forever limits the throughput to one interval of the caller's timer per commit.

A copy that was submitted 300 ms after its original now waits until that has been *in flight* for 300 ms. So time in a queue does not count, and the wait leaves its client no further behind than the original's.
It also waits while its origin reports a queue or is silent, since a copy would then only add load. `CopyDelay`'s 300 ms apply to the remaining waits, which slow commits cause.
After an outage of 8 s with a timer of 300 ms, the library signed 1.00 to 1.02 batches per receipt in most seconds, for about 30 calls.

## Measurements

Three replicas and the members shared 7 cores of a host with a load average of 55 to 165 on 32. All are single runs, so only the CPU times and large differences mean anything.
The changes were not measured apart, except for the polls. The testers' patches showed that reading until the socket is empty suffices for the first case, and that nothing of that kind does for the second.

| The testers' cases: an outage of 12 s | Before | Now |
|---|---|---|
| No resubmission, at half of the peak | The backlog doubles or triples | 66,800 transfers are gone after 20 s, at 52 to 68 us each, against 62 without a backlog |
| Resubmissions through the next client every 2 s, at 35% | The backlog grows | 39,900 are gone after 8 s, at 77 to 100 us, against 61 |

`benchmarks/client_backlog.py` has 48 clients and one signature per transfer unless stated. No run had a transfer out of order.

| Fault, and the caller's resubmissions | Share of the peak rate | CPU per receipt at the peak; in the drain |
|---|---|---|
| A burst of 3 s, three members, none | 0.99 | 67; 66 us |
| An outage of 5 s, every 300 ms on the same client | 1.17 | 60; 51 us |
| The same on the next client | 0.58 | 49; 91 us |
| A burst of 3 s, three processes, on the next client | 0.57 | 62; 107 us |
| An outage of 10 s, on the next client with a poll each. All were answered within 15 s | 0.31 | 61; 174 us |
| An outage of 5 s, default batches, on the next client with a poll each | 0.17 | 7; 40 us |
| A burst of 4 s, four processes, a timeout of 2 s, at once after each error | 0.57 | 66; 98 us |

Balance reads took at most 0.4 s in the bursts, and no longer than the writes in the outages. A gateway with 2,000 connections and arrays of 20 had 36,000 receipts/s before a pause of 6 s, and 43,000 to 46,000 after it.

## What stands in the way of 80%

A caller with a timer of 300 ms and a backlog of 8 s makes about 30 calls per receipt, or 60 with polls. Each now costs the library's thread a constant 1 to 3 us, and the caller's 3 us. The profile is mostly cache misses on the transfer's entry, its receipt and the callback.
So the cost per *call* is independent of the backlog, but the calls per receipt are not. A transfer in a default batch costs only 7 us, which is why its share is lowest. Refusing a transfer's further polls would bound half of that; it was not built, since they have answers today.

| Step for polls, after an outage | Drain CPU per receipt |
|---|---|
| Notified by the receipt, but each with its own query, and two reads at a time per client | 281 us |
| A shared key, subscription by the caller's thread, and 400 reads a second | 187 us |
| In default batches: before; after prefetching and a release without a lock | 53; 40 us |

Wrong guess: that notifying polls instead of scanning them would suffice. That version still collapsed after an outage of 10 s.

## Not built

- **Sending only the oldest batch after a gap or a refusal.** The counted runs had under 100 refusals and no skipped batch, so this host could show no gain, and it costs a round trip.
- **A faster tail on three sites.** Once only the two largest members had a backlog, the ledger completed 55,000 to 80,000 of 160,000/s, without a queue at their origin. Their generators have at most four threads, which may be the limit; that was not measured.
- **A faster signature.** libsodium is most of the 50 to 65 us of a singly signed transfer, and a replacement would have to run in constant time.
