# Flow control at the origin

It replaces `BacklogLimit`, and changes the window of [origin-admission](origin-admission.md).

**Problem.** `bank` traffic at 25,000/s on one host completed 14,677/s, at a p99 of 41 s and with about 974,000 resubmissions. Section "Measurements" of
[client-streams](client-streams.md) suspected the streams. Also, `BacklogLimit` reacted to absolute latency: with one slow disk in the quorum, it refused a light load.

## A replay must advance its stream

A resubmission on another connection is signed again at a new position. It made no entry, so every successor in flight was `out_of_order`, and their delay caused more resubmissions.

| Option | Result |
|---|---|
| Advance the stream without an entry | Unsafe by itself. No root covers a skipped batch, so a leader could give two followers different states under one root, and one of them would reject later frames for good |
| A successor signs its predecessor's reference | A funding before that predecessor could be overtaken, so it must name all open predecessors. Every replica would probe the disk for each |
| Send the replay in the successor's frame, as a witness | The leader learns of a replay only at execution, when the next frames are already assembled |
| Give the replay an entry | A new kind of leaf in every feed and verifier, or an AM05 for a payment that has settled |
| **Advance the stream, and cover the batch in the frame's checkpoint leaf** | Chosen. Such a frame always ends with a checkpoint. Clients and verifiers do not change |

The batch must then reach the leader, which a retry should not. So the origin answers it from memory, keeps it in `ReplayedBatches`, and sends it only ahead of a successor that follows it.
A successor still takes a second attempt if it follows over 2 MiB of consecutive replays, which is cheaper than ordering them, or if it moves to another origin than its predecessor.

An advance is exempt from the allowance for wasted bytes, since a position advances its stream once. A bad origin could have cycled through 17 old streams of one set for free, so a replay evicts only a stream that is older than its original.

## One controller

`AdmissionController` measures the wait from a request's arrival until its batch leaves for the leader. That excludes syncs and round trips by construction.

| Option | Result |
|---|---|
| Refuse while the oldest batch has waited too long | Not built. It admits everything or nothing, so it cannot prefer old transfers |
| One controller per member | Not built. When the replica thread is the bottleneck, every member's batches wait, and small ones would be refused too |
| **One per origin, whose budget the waiting members share** | Chosen |

The target is 50 ms, not the 20 ms of the first plan: the libraries back off from 20 ms on, so they meet no refusal, and fair queueing keeps a member's queue from delaying others.
A limit starts only after two periods of 100 ms in which the queue did not shrink, since the first period after an election always has long waits.

A member's limit grows with the request's age, up to twice the base. The queue then settles at the length at which only the oldest requests fit, which approximates first come, first served across retries.

## The window

`CongestionWindow` stays: without it the backlog would wait at the leader, where members take no turns. Two of its rules were absolute.

- **Slow disks.** Batches that wait for the quorum's syncs filled it. The gap between commits would reveal slow syncs locally, but it also grows with the frames of an overloaded ledger. So it uses the sync delays that the replicas already report.
- **The floor of 1 MiB** was 300 ms or more of work on a slow ledger, which is the banks' resubmission timer. Under a lasting backlog it now falls to 100 ms of work, but not below 256 KiB.

The test for a lagging origin also compared the whole commit latency with 150 ms. It now times only entries that the quorum has committed, and redirects the open batches too.

## Not done

A resubmission with the same bytes skips the signature check, as before. One that is signed again does not: it may have to be ordered for a successor, and a bad signature must get `BAD_SIGNATURE`.

## Measurements
