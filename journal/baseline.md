# The baseline

Commit `40bfbef`, the baseline, is the first on which the main job ran whole: seven replicas, receipts verified by the client,
and the live validator. No tuning precedes it. Later speed work is measured against it.

One 32-core virtual machine (AMD EPYC) for everything, `xml` payloads of 1 KB, library batching, 5% reads.

| Offered/s | Length | Receipted/s | p50 ms | p99 ms | Maximum ms | Validator lag p99 | Largest replica |
|---|---|---|---|---|---|---|---|
| 25,000 | 60 s | 24,993 | 19.3 | 44.3 | 99 | 25 ms | 466 MB |
| 25,000 | 60 s | 24,992 | 20.7 | 38.9 | 76 | 25 ms | 461 MB |
| 25,000 | 60 s | 24,992 | 20.4 | 36.4 | 70 | 25 ms | 477 MB |
| 100,000 | 10 s | 99,763 | 38 | 91 | 153 | 25 ms | 398 MB |
| 175,000 | 10 s | 170,613 | 116 | 823 | 987 | 25 ms | 588 MB |
| 250,000 | 10 s | 170,875, with 48,612 refused | 1,712 | | | 25 ms | 676 MB |
| 25,000, one signature each | 10 s | 12,501 | 6,390 | 13,435 | 13,473 | 27 ms | 371 MB |
| 75,000, `random` | 8 s | 74,753 | 28 | 57 | 82 | 26 ms | 306 MB |

The balances were right and the traces valid in every run.
