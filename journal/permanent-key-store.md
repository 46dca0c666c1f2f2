# Keeping every key for good

**Problem.** Format version 4 asks, for each payment, whether its reference and its message were ever used. At 25,000 payments/s that is 1.6 trillion keys a year. The set is part of the snapshot, so its
files must be equal on all replicas, an edit must never read as a miss, and the work of a snapshot, the memory and the manifest must not grow with the set.

## Options

Only the chosen ones were built. The figures of the others are calculated, for one year.

| Question | Option | Result |
|---|---|---|
| Shape | The window's tree, with several overlapping runs per node | About 30 probes per key, which need a filter of every key in memory |
| | **Levels of disjoint runs**, merged in key order | One probe per level. A key is written 26 times on its way to a billion |
| Authentication | The design's page MACs | A MAC needs a secret, which would make the replicas' files differ |
| | A digest of each page in memory | One read per level, but 90 GB |
| | **Index pages on disk**, whose digests are in memory | Two reads per level, twice the design's, and 1 GB |
| Manifest | One descriptor per run | 55 MB in each snapshot, against a limit of 64 MiB |
| | **Directory pieces** with boundaries that the runs' digests select | 80 KB. A fetch takes one more round trip |
| Filters | Up to the last day, as designed | **Levels 0 to 4**, with more bits per key on the small ones: 7.5 GB. Each cache line has a checksum, so no scrub is needed |
| Flag keys | 64 MiB of filters per member | **A second tree with the same limits**, since a key does not show its member |

## Measured

`key_benchmark` on a shared 32-core virtual machine with a load average of 20 to 40, so CPU times are noisy. It writes the levels directly, adds snapshots of 800,000 keys through the production code, and evicts
its files from the page cache before every 1,024 lookups. The host may have cached the virtual disk. The last column drops the filters of the two largest levels, which gives the reads of a ledger between one month and three years.

| | 3.2 million keys | 1.016 billion | 1.002 billion, two levels without filters |
|---|---|---|---|
| Disk, bytes per key | 14.0 | 10.8 | 9.2 |
| Memory, MB | 13 | 1,877 | 218 |
| Key directory in the manifest, bytes | 236 | 956 | 1,076 |
| Merges: bytes written per key; most per snapshot, MB | 45; 51 | 291; 293 | 317; 274 |
| Merges: CPU per key, us | 0.31 | 1.50 | 1.78 |
| New key: page reads | 0.0003 | 0.023 | 3.8 |
| New key: CPU, us; the same from the page cache | 0.12; 0.07 | 2.9; 1.1 | 83; 32 |
| Stored key: CPU, us | 40 | 47 | 93 |
| Loading all summaries on one thread, s | 0.03 | 7.8 | 1.2 |
| **Per payment of two keys: disk bytes; reads; CPU, us** | 28; 0; 0.9 | 22; 0.05; 8.9 | 18; 7.7; 170 |

| Change | Gain by itself |
|---|---|
| Runs of 262,144 keys instead of 1,048,576. Their buffers cause fewer page faults, and their filters fit the cache | Merges: 1.72 to 1.12 us per key, side by side at 100 million keys |
| Hashing the pages of 32 probes in parallel | Without filters: 97 to 83 us per key, and 46 to 32 from the page cache, in runs at different times |
| Finding a page's bit width from the union of its differences | None that exceeded the noise |

## Wrong guesses, and what is open

- **The design assumed 3 us per read. It is 22 us here:** 13 for the virtual disk, and 8 to open, copy and hash. So from the second month on, 25,000 payments/s need 4 more cores and up to 200,000 reads/s.
  Index pages are 0.8% of the keys, so a page cache that holds them halves the reads.
- A billion keys add about 8 us of CPU per payment, on pool and snapshot threads, to a transfer's 15 us. Where CPU is the limit, that misses the goal of 80% of an empty ledger's throughput.
  No replica has run with a billion keys. The alternative of short hashes was not built: it would shrink the files, but not the number of reads.
- **The window's filters are still in memory,** at 2.5 bytes per reference, or 27 GB at 25,000/s. The design reads them from disk after a key hit. In their format, a hit would probe about 20 runs with two
  blocks of 10 KB each, an estimated 1 ms per retry, so a resubmitted file would stall the pool. It needs window runs in the shape of the key runs, and old runs until they expire.
- Each snapshot copies and hashes the list of runs, and removing unused pieces lists the directory, once per 1/256 of the pieces written. Both are linear in the 500,000 runs of a year, and are not measured at that size.
- The default disk reserve of 512 MiB does not grow with the merges, which write 300 MB per snapshot at a billion keys.

## A changed scenario

`full_disk_with_archives_down_refuses_writes_and_resumes` settles over 18,000 transfers on disks of 768 KiB, which their permanent keys alone outgrow. It now runs with the same limits at format version 3.
`full_disk_with_archives_down_needs_further_space_only_for_keys` runs it at version 4, and adds 28 bytes of disk per transfer after the outage.

That scenario later failed in 3 of 16 seeds, with a replica stopped by a full disk in a build. Unused pieces were removed only after a save, and a lookup in flight at that moment kept the replaced snapshot,
so the next build wrote a third copy of the keys. A build now starts with a removal, which fixed those seeds. With a backlog of builds, a snapshot that awaits its certificate can still be that third copy.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Permanent keys

A permanent key is 96 bits of the SHA-256 of a member and a name, and is never removed. One set holds references and message keys, and another the fingerprints of flagged payments.
A plain transfer adds one key, and an ISO 20022 payment in a message of its own adds two.

Each set is a tree of levels, whose runs have disjoint key ranges. A snapshot adds its keys to level 0. A level above its capacity moves keys to the next one, in key order from where it last stopped.
So the work of a snapshot follows its new keys: on each level after the first, it stops once it has rewritten 64 keys per new key.

| Levels | Capacity in keys | Full at 50,000 keys/s after | Memory | Page reads for a new key |
|---|---|---|---|---|
| 0 to 4 | 1 million to 4.3 billion, each eight times the last | 27 hours | Filters, 7.5 GB in all | 0.024 in all |
| 5 | 137 billion | 33 days | 2 KB per run of 3 million keys | 2 |
| 6 | 4.4 trillion | 2.9 years | The same | 2 |
| 7 | Unlimited | | The same | 2 |

Every page is checked against its parent when it is read, up to the certified manifest, so an edited file causes an error and never a missed key. The reads of up to 32 keys overlap.
Summaries load in the background after a start, like the window's filters. [performance.md](../docs/performance.md#permanent-keys) has the measured costs.
At a billion keys, a snapshot writes 300 MB before it frees any. From then on, raise `min_available_disk_bytes` to 4 GiB, or a full disk can stop a replica in a merge.
