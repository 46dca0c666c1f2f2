# Taking work off the replica thread

## Problem

At 250,000/s the replica thread needed 2.8 us per transfer on the leader and 2.4 on a follower. The goal is 1 us. Only references and balances
must be serial. With one batch per transfer, each batch also cost that thread a lookup, a search for its member, a range proof and several cache misses.

**The goal is not shown.** Every figure below is from a 32-core host with a load average of 75 to 220, where the generator offered at most 115,000/s of
the 250,000/s. Most of what remains on the thread is per message, so it falls per transfer as the rate rises, but that was not measured.

## Options for the leader

A follower can hash the leaves that a frame states before it executes the frame, and then only compare results. A leader has no results before it executes.

| Option | Result |
|---|---|
| Hash in a parallel loop, and wait for it | Not built. The thread would wait for a preempted helper |
| Append the frame to the log, and add its root later | Not built. A trace event and a signature need the root, so the specification would gain a step |
| Execute, hash on the pool, and then append | Adopted. The ledger runs ahead of the log by at most 8 frames, which no step, query or peer sees. They are rolled back if the leadership ends, and a control entry first hashes them inline. The specification is unchanged |

Below `min_job_transfer_count` (24), leaves and receipts are built inline. That value is an estimate, and was not tuned. The stage `frame_encoding` gives the added latency.
One `issue_receipts` event covers the new batches of a commit, and the object that builds their receipts refuses any entry beyond that event.

## Whole replicas

CPU time of the replica thread in us per transfer, leader and followers: 3 replicas, 100,000 accounts, 5% reads, single runs of 5 s, clients at the leader.
The last row also has shared blocks and the new RPC server.

| Build | Batched `xml`, 88,000 to 111,000/s | One signature each, mixed payloads |
|---|---|---|
| Before | 3.3 and 3.0; 3.5 and 2.9 | 29 and 12.4, at 12,000/s |
| Leaves, frames and receipts on the pool; one lookup and one compact array of transfers per frame | 2.0 and 1.8 | 13.7 and 7.5, at 18,000/s |
| All changes below | 1.9 and 1.9; 2.0 and 2.0. Without reads, 1.4 and 1.2 | 12.0 and 7.6, at 23,000/s |

The right column compares different rates, which flatters the later builds. A follower's total CPU for batched traffic did not move beyond the noise: 11.5 to 12.5 us
before, and 11.0 to 12.2 after.

In a profile of the thread at 140,000/s, execution is 18%, sends are 19%, read barriers and their queries at least 12%, co-signing and checking co-signatures 10%,
waiting for tasks 8% and submitting jobs 5%. These overlap where a step sends.

## Each further change

A share is that of all samples of three replicas, in one profile before and one after. The shares of unchanged code fell by up to a quarter between the two.

| Change | Its own effect |
|---|---|
| Accounts, references and their indexes in huge pages | In `ledger_benchmark`, with 1,000,000 accounts, 0.46 us per transfer against 0.69 with huge pages disabled, and 0.35 against 0.50 if skewed. Medians of three; version 1.0.0, which also hashes there, took 1.00 and 1.10 beside them |
| Those pages are faulted in by a background job | Page faults had become 10% of the thread while tables grew. Not measured afterwards |
| One checksum per filter in the scrub | From 2.2% to 0.5% |
| A block's payloads are hashed together, in 2 lanes unless 16 would be full | For 16 messages of mixed sizes, 16 lanes took 1.5 times as long as none, and 2 lanes 0.70 times. For 512, they took 0.58 and 0.70 times |
| A segment's extents are hashed in lanes | From 1.5% to 0.9% |
| Leaf blocks are written without growth checks | From 1.7% to 1.2%, so no gain is shown |
| A replay prepares its frames in parallel | A restart with 400,000 entries and 10,000 accounts took 1.1 and 1.3 s against 2.3 and 2.5, side by side |
| A snapshot's accounts are indexed in one pass | The inserts were a fifth of the 1.0 s of serial CPU in a start with 1,000,000 accounts. Not measured afterwards |
| An installed snapshot shares the runs of the previous one | In a scale model, a restarted follower installed three snapshots, read its filters once, and was healthy after 13 s |

## Not adopted

| Idea | Reason |
|---|---|
| Vector lanes for leaves, tree nodes and reference keys | 188 ns against 236 for 200 bytes, and a loss for 65 bytes or fewer |
| One reference index, or a smaller history index | Each changes a stored format. Stored bytes are unchanged: about 420 per batched transfer, and 950 to 1,100 with mixed payloads and a signature each |
| Keeping lookups across a snapshot | Only the frames in flight repeat theirs, once per 400,000 entries |
| Fewer history threads | The 32 are idle unless lookups wait for an archive. A replica has 75 threads on 32 cores |
