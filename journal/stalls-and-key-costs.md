# Stalls of a replica, and the cost of the keys of version 5

## Problem

Two of three runs at 100,000/s had their worst seconds after about 2.4 million transfers, and periodic work had never been ruled out. `batched` needed 3.1 cores per replica at 200,000/s, against 2.6 in 1.2.0.
The resend keys of format version 5 had been timed only [together with other changes](cost-of-version-5.md).

## Method

A virtual machine with 32 cores (AMD EPYC family 26) and a load average of 70 to 130, so absolute times are high. In a pair, both builds shared one core at the same time.
For stalls, a temporary patch logged the wall time, CPU time, page faults and context switches of each long task, and `perf` recorded where threads blocked. One replica ran `batched` with 1,000,000 accounts.
**Nothing here was measured on separate machines.**

## Stalls

One run of each build, with 60,000/s offered for 25 s:

| Stall | Cause | Change | Before | After |
|---|---|---|---|---|
| Replica thread, after each snapshot point until the matching horizon is full | The new segment's indexes take about 56 MB within 50,000 payments. Only 16 MiB were prefaulted, and the first write to a huge page took 6 to 12 ms | The reserve is half of the pool, up to 96 MiB | Longest task 18.5 ms of CPU; 72 tasks over 2 ms had page faults | 6.4 ms; 22 |
| Log thread, at each new file | It evicted 64 MiB from the page cache before the next sync | 32 steps, during the last quarter of the active file | 5 jobs with 12 to 21 ms of CPU | None over 30 ms of wall time had more than 3 ms of CPU |

The reserve costs up to 80 MiB of memory, and nothing while the tables are below 32 MiB. A host that starves the low-priority `history` threads can still exhaust it.
The eviction's total CPU time is unchanged. `ledger_benchmark` had hidden the faults, because it prefaults every 32 frames, outside the timed part.

Page faults were about two thirds of the samples in tasks with over 3 ms of CPU, and the rest was the execution of large frames. Trace rotation and the freeing of segments did not appear.

## Each change

| Change | Its own effect |
|---|---|
| Execution prefetches the use of `message_transaction_key`, which version 5 had added without a prefetch | `measure_payments`, three pairs: 1,451, 1,599 and 1,823 ns against 1,644, 1,838 and 2,088 |
| A plain payment probes the keys of flagged resends only if its amount has a flagged use, and prefetches the other keys | `measure_payments` with plain payments, two pairs: **2,465 and 2,569 ns against 12,979 and 11,906**. With identities: 1,704 against 1,702 |
| Element names are searched with SSE2, and the key of a message has a compiled format | `frame_benchmark`, one pair, `prepare`: 1,183 ns against 1,516 for `batched`, and 1,504 against 1,680 for `bank` |
| That search compares a candidate in a loop, since the call of `memcmp` made GCC spill the vectors | 1 KB without a match, three alternating runs: 229 to 239 ns against 420 to 432 |
| The codec's error messages are out of line, so its reads and writes are inlined | The same pair: `parse` 1,479 against 1,547, and `leaves` 715 against 763 |
| A snapshot encodes a segment of the matching horizon once instead of copying it | Page faults of `snapshot`: 4,300/s against 6,200 |
| `History::read_transfer` keeps up to 64 decoded frames or 32 MiB | CPU time of `history` for each of 1,000 consecutive payloads of a member: 398 and 389 us against 1,903 and 1,904 |

**Plain payments** were the largest finding. A pacs.008 without an identity looked up about eight absent keys in every segment of the matching horizon, without a prefetch. A full horizon has 11 segments.
By calculation, that limited the replica thread, and the audit, to about 80,000 such payments a second on this machine. Short runs and traffic with identities hid it.
A flagged payment now also records a key of its debtor account and amount. Every key that the gate skips is derived from those values and recorded at the same index, so no result changes. Snapshots of version 5 have one more use per flagged payment.

| Other gate | Why not |
|---|---|
| The member's permanent key, which its first identity stores | A read of the key store in each frame, and no gain for a member that sends both kinds |
| A key per member | A member with one flagged payment in the horizon would pay the whole cost |
| A flag outside the replicated state | It is unknown after a restore, so a replica would be slowest while it catches up |

## Not changed

| Finding | Figure and reason |
|---|---|
| False positives of the stored filters block a pool job on the disk, since pieces bypass the page cache | 663 blocking reads in long jobs of a 27 s run, of 4.9 ms on average on the busy disk. A reference's record needs a lookup only if its permanent key exists, but not on a ledger with records of earlier versions. That changes the check that stops a second payment, for about 1 ms per affected frame on an idle disk, by estimate |
| Snapshots take 6% of a replica under `batched`, against 1% in 1.2.0 | They merge the permanent keys and write the matching horizon, both of which are stored formats. Level 1 of the keys fills after about 2.1 million payments on 1,000,000 accounts, by calculation, so merges are largest near the runs' worst seconds. No run has shown that they cause them |
| Prefaulting takes 5% of a replica under `batched` | It ends when the matching horizon is full, and runs at a low priority |
| Padding short messages ourselves before OpenSSL's SHA-256 | 88 ns instead of 104 for one block, or about 1.5% of a replica. It would be cryptographic code of our own |
| A payment with an identity probes up to nine flag keys without a prefetch, while the table in memory has any | Read, and not timed. Heavy plain traffic makes that table large |

The audit of 1,220,000 plain payments on four shared cores ran at 74,000 (under `perf`) and 140,000 transfers/s, against 57,000 and 73,000 before. That host was too noisy for a comparison with 1.2.0.
Its largest items are now libsodium's verifications, which are [deliberate](signature-tables.md), and SHA-256.

So **`batched` is not shown to be as cheap as in 1.2.0.** The changes above save about 3% of a replica's time, by calculation from the microbenchmarks, and the gap was 19%. The rest is the work for keys that 1.2.0 does not keep.
