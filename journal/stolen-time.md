# Leadership leaves a machine with stolen time

## Problem

On [three sites](three-sites.md), the machine that led decided the latency more than the rate did. All three replicas of site a are equally placed, so chance selected it. Single runs of `bank`, with means in ms:

| Rate | The leader's stolen cores; busy cores | `group_verification` | `frame_preparation` | `frame_encoding` | Site b's p50; p99 |
|---|---|---|---|---|---|
| 50,000/s | 2.5; 3.4 | 2.5 | 2.6 | 1.4 | 37; 101 |
| 75,000/s | 0.2; 4.0 | 0.9 | 1.0 | 0.4 | 29; 48 |
| 100,000/s | 1.2; 4.6 | 5.6 | 5.2 | 3.4 | 54; 553 |

The differences lasted. In five runs over three minutes, one of those machines lost 0.1 to 0.4 cores, and another 0.6 to 1.5.
The check for a slow leader needs probes that are 15 ms late, and so saw none of this.

## Design

Each replica averages `steal / (steal + busy)` of `/proc/stat` over 3 s, and tells the leader every 400 ms. The leader adds 25 ms times that fraction to each voter's estimated commit latency.
The factor is an estimate from the first two rows: 37 points cost 4.2 ms in three stages, which have six of about twelve wakeups on that machine, and the tail grows more than the mean.
The leader subtracts 2 ms from its own figure, so it stays unless another replica of its site is about 16 points better, or one of site b about 36.

The other rules of [placement](leader-placement.md) apply unchanged. A gain that only the candidate's own notice supports moves leadership once an hour.

| Rejected without building it | Why |
|---|---|
| The lateness of timers, or the wait of pool jobs | Both also rise because a replica leads. Leadership would circle on a saturated host, and each handover delays every open transfer |
| Stolen time in the ranking of candidates | All followers would need every notice, and followers that disagree split their votes. After an election, the new leader hands over if it must |

Replicas on one host measure the same fraction, so tests see no handovers from it. Contention inside the machine is not measured.
