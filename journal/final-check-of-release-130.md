# The final check of release 1.3.0

The check ran on one shared host. All testers were models that had written none of the code.

| Check | Commit | Result |
|---|---|---|
| The promises, in three records | b5aecbcf to 518ec0ea, and the returns before they landed | None broken, in 1,012,000 receipted answers and 67,000 reads |
| The same after the last fixes | 268a4e8e | None broken, in 445,000 receipted answers, 22,600 reads and 10,500 feed entries |
| `lemark-sim` | 268a4e8e | 8,000 of 8,000 seeds |
| `--disasters` | 268a4e8e | 999 of 1,000 |
| [The scripts of earlier bugs](earlier-bug-scripts.md) | 5c50b774 | 135 of 149 pass, 12 end in their setup, and 2 show a bug. The 11 on stress did not run |
| The examples of release 1.2.0's guides | 5c50b774 | All pass unchanged |
| Four new fuzz targets | 7083779b | No crash in 100 s each |

The goals were 100,000 seeds, and 10,000 with disasters. The README's two commands were not run on a fresh machine; a simulated install found that `nodejs` was missing from the list of packages.

**`--disasters --seed 200888` fails its check of progress.** One transfer keeps getting the refusal that replaces `expired` after [a jump of ledger time](finality-across-recovery.md), for longer than the simulator waits. No safety check failed, and the check is unchanged.

## The record

The checker imports nothing from the project, and found all 12 errors that were planted in a real record. Each run has seven replicas and five scenarios: faults, an upgrade from 1.2.0 under load, a disaster recovery, a long tail and a catch-up.
The faults are kills, pauses, partitions, old and empty disks, lost signer state, a reverted machine and archive outages. The clients use gRPC, the gateway, CSV and pacs.008 files, feeds, queued payments, delegated keys and returns.

| The brief's case | Reached |
|---|---|
| A leader dies with 50,000 uncommitted entries | Four times in the first records, with both outcomes. On the final code only once in eight attempts, with 66,254 that committed. So the checker's line on this precondition failed, also when repeated. The shorter tails passed every check |
| A replica is 20 GB behind | 1.3 GB, healthy after 8.8 s |
| 200,000 trace events a second | 40,000 at 25,000 transfers/s, since frames are shared. [The validator's benchmark](../docs/performance.md#one-host) has 225,000 |

Not covered: dishonest replicas, losses of unsynced writes, clock steps, full disks, S3, approvals, pacs.004, statements, the export, backups, HSMs and Java. The project's own tests have those.

## The testers of features

| Feature | Finds | State |
|---|---|---|
| Finality across a recovery, and the gateway's reads | 6 | Fixed, with two remainders that need wrong clocks |
| Delegated keys and four eyes | 3 | Fixed, but delegated keys still share their limits |
| Returns and recalls | 9, of which 6 moved money wrongly or reported it so | Fixed, with three remainders |
| Backups, the export, the history cache, joined resubmissions, payload verdicts | 0 | |

The remainders are [known issues](../docs/known-issues.md). No tester has tried the fixes beyond the scripts of these finds, nor the last changes of flow control and of balance reads.
