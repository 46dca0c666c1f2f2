# The final check of version 1.2.0

The check ran on one host, with load averages of up to 110. Each row names the commit that it checked. [Further fixes](#after-the-last-fixes) followed it.

| Check | Commit | Result |
|---|---|---|
| `scripts/test.sh` | 6a55e67 | Passed, with 1,502 Python tests and 61 expected failures |
| The 136 scripted cases against 1.1.0 | 6a55e67 | 131 pass, and 5 end in their setup |
| The same on a busier host | 00525f5 | 127 pass, 6 end in their setup, and 3 fail |
| The 13 browser cases against 1.1.0 | 6a55e67 | The project's tests of them pass. Their manual steps were not repeated |
| The cases against 1.0.0 | 00525f5 | 60 of 61 pass, and one timed out in its setup. Those of S3 gained `adopt-archive`. The one that needs XML schemas did not run |
| `lemark-sim` | 8a5dd6d | 99,999 of 100,000 |
| `--disasters` | 8a5dd6d | Two failures in an unfinished run of 10,000 |
| `--conditions` | bbf6c07 | 3,000 of 3,000 |
| `--streams`, `--outages` | 33d4c66 | 1,000 of 1,000 each |

No fix between the two runs concerns the three failing cases, so they are intermittent. They are [one large batch on slow links](bug-slow-link-deposes-leaders.md), which settled with a gap of 15 s, [repeated recoveries](bug-ids-across-recovery.md) that discard one another, and a paused site that lagged on the loaded host.
The setups wait for a behaviour that a fix has removed, such as format version 2. A further variant of a case against 1.0.0 asks for an evicted receipt while both archives fail, and gets none.

## The failing seeds

No time was left to fix them, or to repeat them on real processes. Since then, 27507 has been [fixed](bug-snapshot-build-in-replay.md), and 3547 [diagnosed](bug-backfill-under-message-loss.md).
`tests/known_issues/test_simulator_seeds.py` runs those that still fail.

| Seed | Failure |
|---|---|
| 27507 | A replica with a truncated snapshot piece exits at every start. By the code, `Snapshotter::handle_commit` builds a snapshot during the replay, and nothing repairs a piece that fails there |
| `--disasters` 3203 | The first recovery resumes from 6.448, so that ID is `invalid`. The second has only an archive of the original ledger, discards the first with a warning, and commits the original 6.448 |
| `--disasters` 3547 | One recovered replica with a damaged disk backfills until the timeout. It was not diagnosed |

## The recorded runs

An independent tester (a model) of the core made 12 runs of 4454dd6 on seven replicas, with 651 faults, power losses and reverted disks among them, 228,958 receipts and 134,488 reads. None lost a receipt, paid twice, or gave a stale read.
Its check of progress failed for four rebooted replicas without `confirm-state`, and for replicas that were cut off from a working leader. Two alarms were attributed to the checker.

Another made 14 runs of 33d4c66 on seven replicas, with 698 faults of 29 kinds, 1,344,987 receipts and 321,870 reads, and one run with three deaths of a leader that had 54,000 uncommitted entries.
None lost a receipt, paid twice, or gave a stale read. Five of the 14 did not pass:

- One failed through a bug of the checker.
- Two ended unhealthy, because resets of ledger time were refused. One of those also showed the known change of `expired` after a reset.
- In two, voters that were cut off from a working leader served nobody for 30 s. That breaks no promise. In a later check, three of seven voters lost their link to the leader for 36 s, in each direction and in both.
  They answered 503 on `/healthz` and `/readyz`, and every UUID payment and read of the C++ and Python libraries was answered within 0.8 s.

Neither record covers recoveries, upgrades, archives, I/O errors, payment files or the gateway.

## Two loads at bccb04b

| Load | Result |
|---|---|
| `scripts/run_faults.sh --rate 50000 --duration 85 --recorded-count 100000 --overlap --seed 1` | All 4,250,000 batched transfers had receipts, none of 223,683 reads was missed, and the traces and audits passed |
| A killed replica of three, 23.5 GB behind, on a RAM disk, at 10,000 transfers/s | It voted after 6.9 s and was healthy after 134 s. The p99 rose from 61 to at most 132 ms, and the traces were valid |

## After the last fixes

Four more independent testers (models) made 26 finds in 1609f7b, two pairs of them duplicates. Five others read the fixes and made 15 more, most of them regressions, which were fixed in turn or are known issues.
No tester has tried a933e01 or eec6c5f, the last changes of code.

| Check | Commit | Result |
|---|---|---|
| The 136 scripted cases against 1.1.0 | eb64eda | 126 pass, 8 end in their setup, and 2 fail: the large batch on slow links, and [a rollback](bug-rollback-unseen-by-a-link.md#still-open) |
| `lemark-sim` | a933e01 | 30,000 of 30,000 |
| `--disasters` | a933e01 | 600 of 600, which do not include 3203 or 3547 |
| 26 recorded runs on 3 to 7 replicas, with 426,612 receipts | 1609f7b | None lost a receipt or paid twice. Their tester attributed four failures to the harness or to allowed behaviour |

`test_large_list_settles_at_1_mbit_per_second` failed in one of three full runs, beside other load, and is unchanged. At load averages near 100 its proxy needs 12 s for the list instead of 9, of the 14 that it allows.
In 1 of 30 such runs, the client also cancelled the upload and started again at another replica. Why it did was not found. Twelve runs on a quiet host passed.

These leads were not followed:

| Lead | Evidence |
|---|---|
| After the duplicate window, a CSV row pays under the `TxId` that an ISO 20022 payment has as its reference | Seen once |
| An earlier run's receipt file stays beside a report that says `expired` | Seen once |
| The Python client raises errors outside `LemarkError` for a surrogate in a reference, or an integer `operation` | Seen once |
| With syncs of 3.2 s on every replica, nothing commits in 75 s | Seen once |
| The Python client confirms only about 450 `expired` answers a second, so a long list times out | Seen once |
| A gateway's array with upper-case UUIDs and no `created_at` may be reordered | By reading |
| An origin below half of its disk reserve may resend committed batches for good | By reading |
| A replica that misses a reset of ledger time may keep its future extrapolation | By reading |
