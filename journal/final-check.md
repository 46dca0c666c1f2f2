# The final check of version 1.2.0

The check ran on 33d4c66, on one host with load averages of up to 110. It was **not repeated** after the later fixes: three to starting replicas, one to resends, and one to the clients' reads on slow links.

| Check | Result |
|---|---|
| Each stage of `scripts/test.sh all` | Passed, with 1,423 Python tests and 40 expected failures |
| The 136 scripted cases against 1.1.0 | 127 pass, 8 end in their setup, and 1 fails |
| The 13 browser cases against 1.1.0 | The project's 30 tests of them pass. Their manual steps were not repeated |
| The cases against 1.0.0 | 58 of 58 pass. The six of S3 gained `adopt-archive`. The one that needs XML schemas did not run |
| `lemark-sim` | 99,997 of 100,000. Seeds [33043](bug-corrected-clock-never-expires.md), [82970](bug-starting-follower-complains.md) and [89173](bug-resumed-replica-throttles-leader.md) pass since their fixes |
| `--conditions` | 2,999 of 3,000. Seed 2602, in which a transfer got no final answer, had the [cause of seed 33043](bug-corrected-clock-never-expires.md) |
| `--disasters` | 9,981 of 10,000. In the four failures that were read, every replica backfills until the timeout. The cause was [found later](bug-recovery-across-unarchived-gap.md) |
| `--streams`, `--outages` | 1,000 of 1,000 each |

The failing case is [one large batch on slow links](bug-slow-link-deposes-leaders.md): it settled, but with two elections and a gap of 15 s.
Five setups wait for a behaviour that a fix has removed, such as format version 2. One could not create a directory, one did not reach its load, and one did not evict within 60 s.

## The recorded runs

An independent tester (a model) of the core made 14 runs on seven replicas, with 698 faults of 29 kinds, 1,344,987 receipts and 321,870 reads, and one run with three deaths of a leader that had 54,000 uncommitted entries.
None lost a receipt, paid twice, or gave a stale read. Five of the 14 did not pass:

- One failed through a bug of the checker.
- Two ended unhealthy, because resets of ledger time were refused. One of those also showed the known change of `expired` after a reset.
- In two, voters that were cut off from a working leader served nobody for 30 s. That breaks no promise. In a later check, three of seven voters lost their link to the leader for 36 s, in each direction and in both.
  They answered 503 on `/healthz` and `/readyz`, and every UUID payment and read of the C++ and Python libraries was answered within 0.8 s.

The record did not cover recoveries, upgrades, archives, lost unsynced writes, I/O errors, payment files or the gateway.
The testers and reviewers of that commit made 19 finds. Four are fixed, and the others are among the README's known issues, ten of them without a test.

## Two loads at bccb04b

| Load | Result |
|---|---|
| `scripts/run_faults.sh --rate 50000 --duration 85 --recorded-count 100000 --overlap --seed 1` | All 4,250,000 batched transfers had receipts, none of 223,683 reads was missed, and the traces and audits passed |
| A killed replica of three, 23.5 GB behind, on a RAM disk, at 10,000 transfers/s | It voted after 6.9 s and was healthy after 134 s. The p99 rose from 61 to at most 132 ms, and the traces were valid |
