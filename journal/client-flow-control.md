# The clients' half of flow control

**Problem.** `bank` traffic at 25,000/s completed 14,677/s on one host, at a p99 of 41 s and with 974,000 resubmissions. The load generator was saturated, also with 1.2.0.
With syncs of 100 ms, the C++ client completed half of 1,000/s. On three sites, load moved between origins in stampedes.

## The window

The old window took any latency above 120 ms for queueing. Latency cannot tell a queue from a slow disk, and the two need opposite reactions. So the origin now reports each batch's own wait.

| Option | Result |
|---|---|
| Slow start from 64 batches | Not built. It doubles once per round trip, which is 9 s with syncs of 3 s |
| No limit until the origin signals congestion, and a limit that expires 2 s after the last decrease | In the unit test's model, a stable limit never decreases. So it expired, the whole backlog was sent, and the median wait was 245 ms instead of 20 |
| **The same, but any wait above half of the target renews it** | Chosen. The model keeps 95% of the throughput and a median wait under 60 ms, for commits of 5 to 400 ms |

With syncs of 100 ms, the case now has 976 of 1,000 receipts/s and a p99 of 416 ms, in one run on a loaded host.

A refused batch used to be signed again, and so were all its successors. Now the stream pauses and resends the same bytes. Failover uses the same queue of resends, so the window limits those too.

The first version still collapsed, with 500 connections, resubmissions, and seven replicas on four contended cores. Each second had 7,300 refused batches, 20,000 refused reads and 370 receipts.
A window cannot fall below one batch per client, so the pause now doubles while refusals continue. Refused reads had been retried at once elsewhere; they now shrink a window per stream. Polls and requests for configurations became rarer too.
Together, that gave 700 refused batches and 2,400 receipts a second in the same phase, in single runs on a loaded host. The replicas then still spent much of their CPU on the banks' status polls.

## A collapse that remains

On a quiet host, `bank` survives a surge with the library's congestion control, and [collapses without it](release-figures.md#an-early-build-of-130-on-one-host). The generator was then saturated too.
One run on a loaded host counted 4,460 answered batches a second, of which 3,430 were `batch_sent_in_vain`, and 1,030 receipts.

**The replicas collapse, also without a saturated generator.** With three replicas on one core, 800/s and a surge of 6,000/s, the generator reported no limit, and goodput fell below 100/s. Of 1,203 batches answered a second without an error, 1,029 were sent in vain.

**The cause is that admission ignored the signed order.** Such a client resends its whole backlog after each retry delay. By then the oldest batch has often timed out, so every other one follows a position that will never execute.
The origin admitted those like any other, and all replicas stored and skipped them. The same generator without signed positions keeps nearly the goodput of congestion control, under even more refusals.

The origin now answers `out_of_order` itself, in two stages. Neither acts on a stream that has had no refusal, since the predecessor may then be at another origin. The answer is always safe: it only makes the client sign again.

- `StreamAdmission` does so before admission and the signature check, if it has refused the predecessor.
- `LeaderStream` does so before sending, if the predecessor has neither executed nor been sent. That covers one that timed out in the queue.

Seven replicas on 12 cores of a quiet host had 5,000/s and a surge of 35,000/s for 5 s, with 10,000 accounts and `--timeout 7`. Rates are means of the 2nd to the 8th second after the surge began.
Each row is one run of a prototype with switches, so differences of 2,000/s mean nothing. The generator had a saturated thread in every run without congestion control.

| Variant | Receipts/s | Sent in vain/s | Missed, of 240,000 |
|---|---|---|---|
| Before | 1,800 | 12,900 | 181,000 |
| The check in `LeaderStream` | 7,500 | 1,200 | 102,000 |
| **Both checks** | **11,500** | 600 | 72,000 |
| Both, and `out_of_order` also during the retry delay, which makes the libraries sign again | 11,300 | Under 100 | 74,000 |
| Both, and no timeout within 500 ms of arrival, which would execute abandoned batches | 9,100 | 300 | 91,000 |
| The last, and 16 more requests admitted per message | 10,700 | 200 | 69,000 |
| No checks, and a generator that signs no positions | 17,200 | 2,300 | 25,000 |
| With congestion control: no checks; both checks and the 500 ms | 19,300; 19,500 | 300; under 100 | 20,000; 25,000 |

Wrong guesses: that not ordering those batches would suffice, and that the timeout of the oldest batch was the rest of the cause.

**The goal of 90% is missed, at 30 to 60%.** The generator still sends 390,000 requests a second, and the RPC threads use 4.6 of the 12 cores, against 3.4 with congestion control. A faster answer only makes it resend sooner.
The final code had one pair of runs, with three replicas on three contended cores that can complete 11,500/s. At 2,000/s and a surge of 22,000/s, it kept 3,200/s, against 1,200 before.
On one contended core for three replicas, where those threads take 60% of the CPU, the checks gain much less: 100 to 500/s, against 1,500 to 2,700/s with congestion control. No profile was taken.
[paused-streams](paused-streams.md) continues this.

## Origins

All clients of a context left a replica that was slow for 300 ms. Now they leave in ten groups, 45 ms apart, and only while the replica stays slow. A context with one client is in a random group, so separate processes also leave gradually.

"The ledger commits while my batch waits" was judged by gaps of 60 ms between commits. Now the polls show when the majority appended an entry and when that entry committed.
An origin is slow only if an entry that was appended long after the batch was sent has committed, which holds at any speed of the disks.
The first version missed one timer: after 2 s without a receipt the client still moved, which cancelled 4,761 batches with syncs of 3 s. That timer now adds twice the measured commit time.

Polls were an amplifier too: one client that waited for 35 ms made its context poll every voter 55 times a second. That now needs silence toward the whole context, and the rate falls to 10 a second as the wait grows.

## Resubmissions

| Option | Result |
|---|---|
| Join a resubmission to the open request of any client of the context | Not built. The second client's later transfers could overtake it, or would wait for a whole extra latency |
| **Join within one client, also without `created_at`** | Chosen. The gateway has one client |

After the first call's timeout, the oldest waiting call used to be sent, with its own deadline. A bank that resubmits every 300 ms then got requests that lived for 300 ms, and starved behind any longer backlog. The newest call is sent now.

`bank` still sends each resubmission on another connection, newly signed, so the replicas get as many as before.

## Reads

An attempt that times out now stays open, and its answer counts. That needed no second state machine: a read has one current attempt, and starting another does nothing while that exists.
Cancelling a page had saved nothing, since its bytes were already in the replica's socket. A third page is requested only after two thirds of `timeout`, because on the client's own slow link it would delay the two that are needed.
Python's reads block a thread, so it still cancels. It keeps the answers that have arrived, and now tries every site before it waits.

## The cost of a transfer in the generator

In 1.2.0, 58 threads made 63,000 context switches a second at 25,000/s, and 1% of the requests were sent 27 to 48 ms late. Most transfers woke a sleeping thread twice.

| Change | Effect |
|---|---|
| Members share threads, which poll every 600 us at most. Each keeps its own context | At 12,000/s, 12,700 switches a second. At 25,000/s, 1% are 1.4 ms late |
| One thread per 5,000 signatures a second | Too few: once resubmissions began, the generator signed four times as much and stayed saturated. It has one per 3,500 |
| Handshakes on their own thread, and calls on the connections of other clients with the same key | Handshakes were 12% of the generator's CPU in a collapse, on the threads that serve transfers. Not measured alone |
| A direct-mapped cache of certificates | The old one's search was 1.5% of the profile |
| The heap in huge pages | No gain in one pair of runs. Not kept |

Together, the generator went from 230 us per transfer without UUIDs to **168 us** with them, in runs of 20 s with 23 of 32 virtual cores busy. The replicas then used 1.09 times the CPU of 1.2.0. In later runs of 60 s, the three pairs had 1.12, 1.13 and 1.06. **The goal of 100 us is missed.** The profile is flat, at 12,000/s on a loaded host:

| Part | Share |
|---|---|
| Kernel: TCP on loopback, waking the replica, and the thread's own sleep | 33% |
| The library and the generator; no function above 2% | 26% |
| Signing | 12% |
| TLS and hashes | 11% |
| Copies, locks and allocation | 12% |
| HTTP/2 and protobuf | 5% |

Each of the 2,000 connections is used every 80 ms on average, so its state is probably never in a cache. Fewer connections or several transfers per signature would remove most of this, but `bank` is defined with neither.
