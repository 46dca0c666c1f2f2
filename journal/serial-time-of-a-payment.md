# The serial time of a payment

## Problem

On three sites, capacity ended at 80,000 to 97,000 singly signed transfers a second, with the leader's replica thread running 0.77 of the time and
2.5 cores idle. About 40% of that thread's samples were in the ledger's tables, and about half with batches. The aim was to halve the thread's time per transfer.

**The aim was missed.** Execution takes 35 to 40% less time, which is about a sixth of the thread. That share is calculated, and not measured on separate machines.

`frame_benchmark` had hidden this cost. It reports medians, which omit the growth of tables, and it has no UUIDs and no snapshot points.
`measure_payments` of `ledger_benchmark` has them, and 1,000,000 accounts. Its profile has the same functions at the top as the leader's.
Tables in memory stay small however old the ledger is: an interval has 400,000 references, 800,000 names and 1,600,000 recent uses.

## The limit

| A payment with an identity touches | Cache lines |
|---|---|
| The index, for seven inserts: its reference record, two names and four recent uses | 7 |
| The index of a sealed segment, until its snapshot is built | 0 to 3 |
| Two accounts and their index | 6 |
| Its stream, once per batch | 3 |
| The appended records, 230 bytes | 4 |
| What the pool has prepared | 6 |

Independent random reads of 256 MiB take 10.5 ns each on this virtual machine. So 26 to 29 lines need about 0.3 us, if all computation overlaps them.

## Result

CPU time of the thread in frames of 256 transfers, on a host with a load average of 170. Both builds shared one core, so that they had the same neighbours. Three such pairs:

| | Before | After |
|---|---|---|
| Execution, one transfer per batch, ns | 1,391, 1,493, 1,550 | 880, 970, 1,010 |
| Execution, 32 per batch, ns | 1,156, 1,165, 1,189 | 699, 709, 739 |
| Commit, one per batch, ns | 93, 104, 104 | 91, 97, 103 |
| A frame at p99, one per batch, us | 552, 622, 762 | 374, 420, 494 |
| The longest frame, one per batch, us | 807, 841, 1,017 | 783, 606, 742 |

## Each change

Each row compares with the previous one. The first four ran on different cores, twice, where a sibling hyperthread changes a result by up to 30%. Together they gained 26 to 30% on a shared core.

| Change | Its own effect |
|---|---|
| A probe starts at a cache line and tests its 8 slots together | No gain: 1,479 and 1,509 ns against 1,358 and 1,448. Its parity check then copied the line, which the fourth row removed. Not measured alone again |
| A new segment grows in steps of 8 toward the size of its predecessor | 1,267 and 1,443 ns, within the noise. In profiles, `grow_shard` fell from 2.0% of all samples to 0.9%, of which half clears memory |
| An inlined hash of two multiplications replaces XXH3, and a new use is probed once | 1,000 and 1,077 ns |
| Prefetches slide 4 transfers ahead, and checksums read words in place | 739 and 809 ns against 795 and 975. The same build with groups of 32 took 911 and 1,185 |
| The addresses of one payment are collected, and prefetched back to back, 2 transfers ahead | 3.5 to 4.2%, on a shared core |
| No lookups in an empty set of flag keys, and inlined probes | 7 to 8%, on a shared core. The first part ends while a flag key is in memory |
| The leader prefetches for `CopyDetector`, and `find_frame` searches from the log's end | From 1.7 and 1.2% of a real leader's thread to 1.2 and 0.8%. These are single profiles, and the host was overloaded in the second, so no gain is shown |

## Wrong guesses

- **Mispredicted probe loops.** The samples after each bucket's first load stayed with branch-free probes. A third of the time is now on prefetch instructions, probably their page walks.
- **Groups of prefetches** had won [when a transfer touched five lines](execution-speed.md). With variants alternating by frame in one process, groups of 2, 4 and 8 payments were 2, 7 and 10% slower than single ones.
- **Prefetching the next bucket too**, for the probes that overflow, cost 7 to 20%. The number of lines is the limit, and not only the number of pages.
- **Stalls from growth.** No frame of the earlier build took more than 1.3 ms of CPU, so growth does not explain waits of 8 to 13 ms. Those fit a queue at a utilization of 0.94.

## Not built

| Idea | Reason |
|---|---|
| The pool probes sealed segments | At most 3 lines, and a preparation would become stale at each snapshot point |
| One index for a reference's record and its name | One insert of seven. The two tables have different keys for duplicates, and different rules for replacement |
| Recent uses are indexed only when a search needs them | Every file reads them, so only a benchmark would gain, and the first reader would wait for up to 1,600,000 inserts |
| A flat hash table of open batches | 2.5% of the thread, on origins only. Abseil's order of iteration depends on addresses, and the simulator must be deterministic |

The rest of the leader's thread is spread thin: wakeups of other threads are about 7%, copies 4%, and no other function of the replica has more than 3%.
