# A slow machine leads through an overload

## Problem

In [the first runs](speed-of-version-5.md) on three sites, 75,000/s once completed at 46,800/s for all 20 s, with waits of 26 s. On the same machines with another leader, 73,000/s completed with a p99 of 154 ms.
The first leader's machine was 1.5 to 2 times slower than the others, with only 0.7 stolen cores. Its replica thread ran for 0.71 of the time and waited for a core for 0.22, so each of its three pool stages took 11 to 16 ms instead of 1.
When the backlog ended, placement moved the leadership, and the next second had 107,000 receipts.

Both rules for a handover were off during the overload, since a saturated leader always has late replies and slow links. `T6-leader-preempted,rate=50000` shows it every time.

## Options

| Signal | Judgement |
|---|---|
| [Stolen time](stolen-time.md) | It misses a busy sibling hyperthread, a slower processor and other processes. This leader lost less than a follower that was 1.3 times as fast |
| Late timers or replies | They are also late on a fast leader that is overloaded |
| Hand over once per overload, and compare the rates | An election in every overload, and a backlog's rate varies too much to compare |
| **The time per executed entry** | Chosen. All replicas execute the same frames on the same thread, so the ledger's own work is the benchmark |

Microseconds per entry, in each second of one run at 120,000/s. Leading (bold) does not raise the figure, which was the doubt:

| r0 | r1 | r2 | r3, r5, r6 |
|---|---|---|---|
| **3.7, 4.2**, 4.2, 3.9, 3.3 | 3.0, 3.1, 3.1, 3.2, 3.1 | 2.2, 2.5, **2.2, 2.1, 2.1** | 1.6 to 2.8 |

Every 10 heartbeats, each follower tells the leader its figure. The leader hands over once all of this has held for 1.2 s:

- Its pool's jobs and completions wait for 2 ms on average, so it limits the ledger.
- Execution takes a tenth of its time. In less, single preemptions would decide.
- Half of the reporting voters, and at least two, are 1.35 times as fast. The successor is the best placed of them, so one false notice neither causes nor directs a handover.

A successor that is slow from its start stays, as for late replies. With three voters, both followers must be faster.

## The weight of the replica thread

That thread waited for a core for a fifth of the time, although two or three cores were idle: its short time slice lets it preempt others, but gives it only an equal share of a core on which the kernel has queued them.

## What each change gains

`bank` on three sites, in single runs.

| The leader is preempted for half of the time, at 50,000/s | Receipts/s during the fault | Longest wait, ms |
|---|---|---|
| Before | 33,600 | 11,800 |
| With the handover | 51,100; 50,200 | 2,230; 850 |

In four runs at 110,000 to 120,000/s without a fault, the leadership left the slowest machine both times that it began there. It left the second slowest in one of two runs.

| 95,000/s for 8 s, three alternating runs without the handover | Receipts/s | p99, ms | The replica threads' wait for a core, median |
|---|---|---|---|
| Equal weights | 90,800; 89,500; 92,000 | 1,425; 3,686; 1,712 | 0.19 |
| **The replica thread at nice -12** | 96,200; 93,700; 95,700 | 823; 950; 975 | 0.10 |
| Also `transport`, `log`, `signer` and `sender` at -6, and `rpc` at 2 | 94,100; 93,700; 90,800 | 285; 1,384; 4,178 | 0.10 |

A lower nice value needs `CAP_SYS_NICE` or `RLIMIT_NICE`, which the systemd unit sets. Raising all other threads' values instead would need no privilege, but would let every other process displace them.

## Tests

`saturated_leader_hands_over_to_a_faster_machine` fails without the rule, and `leader_stays_unless_its_machine_limits_the_ledger` covers equal machines, an idle leader and a faster minority.
The simulator only sets the measured times; it does not slow the replica down by them.
