# Audits and recoveries of an old ledger

## Problem

The audit always began at genesis and kept a record of every checkpoint in memory. It also listed every archived object, and read each
segment's index whole. `recovery prepare` audited each source from genesis, and copied all frames into one log while the ledger was down.
At 25,000 transfers/s that is 180 TB per year of ledger.

The audit also executed with the replicas' code, so a bug there gave the same wrong results and passed.

## Memory

| Option | Outcome |
|---|---|
| Keep only the checkpoints that receipts name | Not built. Blame needs both branches after a fork, whose position is unknown until the end |
| Replay all directories in lockstep | Not built. It excludes parallel ranges |
| Keep the list, in a temporary file | Chosen. The comparisons are unchanged, and cost 64 bytes of disk per checkpoint |

With one checkpoint per transfer, the first version peaked at 51, 63 and 73 MB for 0.11, 0.59 and 1.22 million checkpoints: still 19 bytes each.
The model's final check ran on all 32 threads, each with a partition of the references in memory. With four threads the peaks were 51, 57 and 61 MB,
or 9 bytes per checkpoint. Within one run, memory stayed at 54 to 56 MB after the first tenth.

## Ranges

Execution can start only where the state is known, and a replica keeps one snapshot.

| Option | Outcome |
|---|---|
| Archive the snapshots | Not built. A full window is 432 GB per snapshot, and existing ledgers have none |
| A first pass without signatures that produces the states | Not built. It is the serial part of the present audit |
| Split at the snapshots that the auditor has kept | Chosen |

A split point is only a hint. A range stops there if its ledger has that checkpoint, and otherwise continues, so a directory on
another branch gets the result of a serial audit. The frames after a snapshot point hold certificates and attestations of earlier
entries; the join checks them. The simulator compares a split and a whole audit after every disaster.

A saved result holds the audit's own recomputed snapshot, not a replica's, so a chain of audits trusts only genesis. It also names the last
committed checkpoint. Otherwise the entries between the snapshot and that checkpoint could be replaced unnoticed.

## Recovery

One snapshot for all sources was my first plan. It fails if a disk holds a recovery only in its log, while another disk has a later snapshot
of the discarded branch. Each source's own snapshot fails too: a disk that is a year old replays a year of archives. So each source takes the
latest snapshot on its branch.

A snapshot is used only if the sources reach its certificate, which the recovery would otherwise revoke, and if the unarchived frames hash from
an archived frontier to its root. With a gap in the history, new replicas would never become healthy.

## Cost against age

`benchmarks/audit_by_age.py --duration 20 --rate 50000`: one replica, a window of 10 s, files on tmpfs. Each step also opens 10,000 accounts.
The host's load average was 70 to 110 on 32 cores, so the table gives CPU seconds. Parentheses hold the worst of three runs; the others ran once.

| Transfers | 1 million | 2 million | 3 million | 4 million |
|---|---|---|---|---|
| Whole audit | 26 | 39 | 62 | 90 |
| Audit that resumes the previous step's result | | 27 (27) | 21 (23) | 26 (27) |
| `recovery prepare --from-genesis` | 50 | 86 | 132 | 170 |
| `recovery prepare` | 12.5 (12.8) | 5.6 (5.9) | 5.0 (5.3) | 2.6 (2.7) |
| MB written with `--from-genesis` | 268 | 537 | 805 | 1,006 |
| MB written without it | 165 | 166 | 99 | 167 |
| Peak MB of the whole audit | 237 | 245 | 254 | 274 |
| Peak MB of the resumed audit | | 251 | 255 | 275 |
| Wall seconds of the whole audit | 13 | 27 | 69 | 38 |
| The same, split at each step's snapshot | 10 | 18 | 38 | 23 |

A recovery costs the entries since the last snapshot, which varied. The resumed audit's memory grew like the whole one's, so
the cause is not the number of entries read; I did not isolate it.

Extrapolated: neither cost has a term in the ledger's age, but both read the whole snapshot. That is 432 GB with a full window of five days,
or 7 minutes per pass at 1 GB/s. A recovery reads it twice and writes it once. A resumed audit reads it twice and writes it for the model.

## The execution model

The simulator's model checked only funds and sequence numbers, with the caps of genesis, and held everything in memory. The new one derives
the exact result of each leaf, and follows governance by itself. It failed every ledger at first, because I had overlooked the salt in a leaf's unused field.

References are appended to 256 files by key, and each file is checked and summarized when it has doubled. A filter would have repeated the design under test.

| Account table | CPU of the model's thread, with 1,000,000 accounts |
|---|---|
| Keyed by name, with the leaves parsed on that thread | 1.65 us per entry, which would limit the audit to 610,000/s. With 10,000 accounts it took 0.57, which hid the problem |
| Keyed by a 128-bit hash that the pool computes, with prefetching | 0.55 and 0.63 us. The replay's own thread took 0.58 and 0.62 |

On that ledger of 5 million entries, the audit used 33 and 36 CPU seconds, against 29 for 1.0.0.

The model finds each of 18 bugs in `tests/mutation/execution_mutants.toml`: in the simulator, in an audit from genesis, and in one from a snapshot.
The model's author wrote them. Two first attempts were replaced, because the replay itself caught them: swapped sequence numbers, and ignored stored references,
whose effect depends on when a snapshot build ends.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Disaster recovery

`salvaged` gets the snapshot, whose pieces may come from several disks, the certified catalog, and the entries from the first segment that no archive among the
sources has intact. Older entries stay in the archives, so **configure the new replicas with those archives**. `prepare` checks the digests of the archived objects from
10 million entries before the oldest surviving log on, and reads nothing earlier. Of an S3 archive, download the numbered
subdirectories from 20 million entries before that log on. `prepare` warns of a snapshot that is damaged, that the entries before it contradict, or whose certificate no source
reaches, and then starts at an earlier one or at genesis. `--from-genesis` trusts no snapshot, and verifies and copies every entry.

### Cost by age

`benchmarks/audit_by_age.py --duration 20 --rate 50000` adds one million `xml` transfers per step to one replica, with a duplicate window of 10 s and
files on tmpfs. The 32-core host was overloaded, so the figures are CPU seconds. Parentheses hold the worst of three runs; the other rows are single runs.

| Transfers in the ledger | 1 million | 2 million | 3 million | 4 million |
|---|---|---|---|---|
| `audit` | 26 | 39 | 62 | 90 |
| `audit --resume`, for the last million | | 27 (27) | 21 (23) | 26 (27) |
| `recovery prepare --from-genesis` | 50 | 86 | 132 | 170 |
| `recovery prepare`, which depends on the entries since the snapshot | 12.5 (12.8) | 5.6 (5.9) | 5.0 (5.3) | 2.6 (2.7) |

The table is of release 1.1.0. In version 1.2.0, `recovery prepare` also hashes the archived objects from 10 million entries before the oldest log on.
That is not measured, and nor are older ledgers. A resumed audit and a recovery each also make about three passes over the snapshot. Extrapolated to a full window
of 432 GB, a pass takes 7 minutes at 1 GB/s.

### What it checks

The replay uses the replicas' own code. So the **execution model** (`src/execution_model`), a second implementation of the
[execution rules](../docs/execution.md), also derives each entry's outcome, sequence numbers and recorded balance, and checks that no entry breaks a rule on
references, [conditions](../docs/execution.md#conditions), markers or streams. It does not check a transfer that got no entry, a batch's `check_time`, or the fingerprints in a marker.
It may miss a permanent key from before the audit's start, or from more than 67 million entries earlier. The replay checks all of those.
