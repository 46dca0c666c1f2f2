# The new data path on one host

The goal was that nothing on one host is slower than release 1.0.0, and that the `replica` thread needs at most 1 us per transfer. Both are missed.
Commit af8726b alternated with 7c88a75 three times on an idle 32-core virtual machine. [figures-of-1.1.0](figures-of-1.1.0.md#one-host) has the commands, and the figures of the second comparison.
The runs were shorter than [those of the release](release-figures.md). They predate 94ea40e, which changes the origins' windows.

| Runs of 8 s | af8726b | 7c88a75 |
|---|---|---|
| Completed/s of 450,000 | 228,000, 218,600, 216,200 | 345,300, 341,000, 337,300 |
| Completed/s of 250,000 | 231,300, 223,700, 218,200 | 249,200, 249,100, 249,000 |
| p50 ms at 250,000/s | 76, 228, 105 | 31, 36, 38 |
| p99 ms at 250,000/s | 1,606, 2,572, 2,753 | 51, 60, 67 |
| Leader's `replica` thread at 250,000/s, us per transfer | 2.36, 2.41, 2.58 | 2.49, 2.46, 2.48 |
| Median follower's | 2.21, 2.24, 2.39 | 2.08, 2.07, 2.07 |
| Leader's at 25,000/s, for 5 s | 19.4, 20.1, 20.7 | 13.0, 12.8, 12.7 |
| Median follower's | 18.8, 19.2, 20.1 | 9.3, 9.1, 8.9 |

The cause of the lower peak was not profiled. The leader's `replica` thread is about 55% busy at the peak, and already about 50% at 25,000/s.

## The second comparison

Commit ba6caf6 alternated with 7c88a75 in the same way. The release ran with the current `throughput.py`, `integrations.py` and `harness/usage.py`.
The rows of `submit-csv` and `python` with `--numbered-references` were dropped, since a UUID no longer costs a lookup.

| | ba6caf6 | 7c88a75 |
|---|---|---|
| Completed/s of 450,000 | 251,200, 270,800, 279,700 | 336,400, 342,000, 340,800 |
| Transfers per signature in those runs | 67, 70, 71 | 194, 192, 191 |
| p99 ms at 250,000/s | 250, 127, 122 | 52, 57, 50 |
| Leader's `replica` thread at 250,000/s, us per transfer | 1.95, 2.05, 1.97 | 2.53, 2.43, 2.51 |
| Leader's at 25,000/s | 21.3, 20.2, 19.9 | 12.5, 12.1, 11.9 |
| Transfers per signature at 25,000/s | 2.3, 2.3, 2.3 | 7.4, 7.3, 7.3 |
| `submit-csv` with UUIDs, transfers/s; 61,000 at af8726b | 222,000, 221,800, 195,200 | 193,300, 200,700, 200,000 |
| Python's list with UUIDs, transfers/s; 9,360 at af8726b | 31,600, 35,500, 35,800 | 32,500, 33,600, 35,400 |
| Audit, millions of transfers/s; 1.33 at af8726b | 1.13, 1.01, 1.06 | 1.28, 1.27, 1.44 |

In the first round of ba6caf6, the virtual CPUs waited 68 s in total for the host's, against 1 to 12 s in the other rounds. The slower audit was not profiled.

## A misbehaving member

Commit 0f4a67a, three replicas on tmpfs, 25,000 transfers/s for 8 s, one run of each kind on a new cluster. Every trace validated with no lost event.
Without misbehaviour, af8726b had a p99 of 11 ms, 356 MiB and 1.0 cores.

| Kind | The others' p99 ms | Peak memory of any replica, MiB | Leader's cores |
|---|---|---|---|
| Bad signatures | 36 | 389 | 2.1 |
| Unread `Submit` responses | 13 | 445 | 2.1 |
| Status queries | 14 | 485 | 1.6 |
| Feed scans | 28 | 353 | 15.0 |
| Connections, of which about 1,300 were open at the end | 13 | 381 | 1.5 |
| Calls with an unknown key | 13 | 347 | 1.3 |
| Large calls with an unknown key | 12 | 355 | 1.2 |
| Empty queries | 12 | 357 | 2.1 |
| Empty further requests | 16 | 360 | 2.9 |
| Messages of 8 MiB | 15 | 460 | 1.9 |
| Compressed invalid batches | 12 | 468 | 1.4 |
| Compressed valid batches | 12 | 400 | 2.0 |

Feed scans take more cores than a replica of 8 cores has; that case was not measured on such a machine. A first attempt, at af8726b, restarted one cluster between the kinds.
It reached 553 MiB under messages of 8 MiB, from 334 MiB after the restart. It ended early three times, because the script found no replica with `is_leader` set in its metrics just after `lemark cluster up`.
