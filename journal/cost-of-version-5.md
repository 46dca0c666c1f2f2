# What the fixes of format version 5 cost

The fixes add permanent keys, checks of answers and reserve files. They landed together with the [speed work](unreleased-features.md), so this comparison shows only their sum.

**Method.** `lemark bench` with the workload `bank`, 100,000 accounts and 20 s per run. Seven replicas and the clients shared one otherwise idle host of 32 cores. Release 1.3.0 (3e76b12b) and c9cb32b5 ran alternately, three times each.

| Offered load | Measure | 1.3.0 | c9cb32b5 |
|---|---|---|---|
| 25,000/s | CPU time of all replicas: median and range | 328 s (313 to 336) | 336 s (324 to 347) |
| 75,000/s, which saturates the host | Receipts per second | 35,300, 35,000 and 48,800 | 59,600, 59,300 and 66,400 |
| | Transfers that the generator missed | 56,000, 71,000 and 0 | 0 |
| | p99 of transfers | 15 to 33 s | 7.3 to 8.8 s |
| | p99 of reads | 18 to 30 s | 0.4 to 1.0 s |
| | Resident memory of all replicas | 6.2 to 6.5 GB | 7.2 to 9.1 GB |

At the brief's load the ranges overlap, and the medians differ by 2.5%. The saturated runs of the newer build hold more memory, and also more entries. We did not separate those causes.
Nothing here was measured on several machines.

**Other costs.** Each bug's entry has its own. The largest are these:

- After a disaster recovery, every member must resume its queued payments.
- `expired` comes later after an outage of over 60 s.
- A failed transfer also fails the later ones of its list or file.
- Each volume holds a reserve file of up to 32 MiB.
- A payment with a `TxId` has one more permanent key.

**The testers' reproductions.** Two of their harnesses wait for a format version of exactly 4, and so end in their setup on this build. We ran copies that wait for at least 4, and changed nothing else in them.
