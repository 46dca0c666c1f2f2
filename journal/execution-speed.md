# The cost of executing a transfer

## Problem

Every replica executes every transfer on its replica thread, so this cost caps the cluster's rate. The aim was 1 us per
transfer with 1,000,000 accounts. The floor is SHA-256: a leaf of about 200 bytes is 4 blocks and its tree node 2, and
`openssl speed` gave 1.2 GB/s (53 ns per block) on this host, so about 0.32 us. The rest is five cache misses: one reference
slot, two account slots and two accounts.

## Structure

- **One index type for accounts and references.** `HashIndex` maps a keyed XXH3 hash to a position in a chunked array, with
  8-byte slots. A new reference, the common case, touches only its slot. The index has 256 shards that double separately, so
  the largest rehash moves 1/256 of the entries. One preallocated table was rejected: the simulator constructs about 400 ledgers
  a second, and the table's size would have been a limit to configure.
- **One 16-byte record per settled transfer** (two account IDs and the amount) serves three purposes: rollback subtracts it,
  commit adds it to the account's committed balance, and the snapshot builder adds it to its own copy. Reading committed balances
  by walking an undo chain was rejected, since a hot account's chain is as long as the uncommitted tail.
- **A retry of a transfer that was rejected with AM05** needs its own index. It gets a second record, keyed by its digest, in the
  same table. No reference has a list.

## Measurements

`ledger_benchmark`: frames of 512 transfers, execution, commit and tree pruning, CPU time per transfer. The host ran other
builds throughout (load average in brackets), and its cores are hyperthreads, so only figures of one row compare.

| Change | Accounts | Before | After |
|---|---|---|---|
| Keep the account prefetch (8) | 1,000,000, uniform | 1.39, 2.18 us | 1.17, 1.71 us |
| Prefetch in groups of 32 instead of a sliding distance of 8 (85) | 1,000,000, skewed | 1.47, 1.76, 1.85 us | 1.30, 1.31, 1.42 us |
| Prefetch an account's second cache line too (85) | 1,000,000, skewed | 1.30, 1.31, 1.42 us | 1.12, 1.36, 1.46 us |
| Transparent huge pages for the heap (85) | 1,000,000, skewed | 1.12, 1.36, 1.46 us | 1.05, 1.28, 1.48 us |

- **GCC 12 deleted the account prefetch.** A function whose only effect is `__builtin_prefetch` counts as pure. The profile showed
  7% in the account lookup, and the object file had three prefetch instructions instead of five. `prefetch_address` now holds an
  empty `asm volatile`.
- **A prefetch is not free.** After that fix, 13% of all samples were on the instruction after a prefetch. The likely cause is the
  page walk in a virtual machine. Issuing 96 prefetches back to back removed much of it.
- **Wrong guess: short names need one cache line.** The hot fields and 19 bytes of the name share a line, but `memcmp` had 4.7% of
  the samples, probably from its 32-byte load. The gain of the second prefetch is within the noise of this host.
- **Huge pages** (`glibc.malloc.hugetlb=1`) gave no clear gain in three comparisons, so there is no special allocator.

## Not done

A follower knows each result from the frame, so it could encode and hash leaves on the pool. That would not raise the cluster's
limit, because the leader cannot.
