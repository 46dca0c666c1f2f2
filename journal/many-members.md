# A ledger of 2,000 members

## Problem

T13 asks for T4's latency with 2,000 members, and nobody had run that: `sites.py` stopped at 99 members, and `cluster up` at 999. Both now take 4,000.
All figures are single runs of 6 to 8 s on one 32-core host, unless stated. None is from separate machines.

## Clients' polls

The first run, with seven replicas in three simulated sites on a busy host, settled a tenth of 5,000 transfers a second, and held elections.
Each member polled every voter twice a second, and every 18 to 100 ms while an answer was late. For 2,000 members that is 28,000 polls a second, and up to 780,000
exactly when the ledger is slow. Idle connections added a ping every two seconds each.

| Option | Judgement |
|---|---|
| Longer intervals for everybody | Slows the failover of the members that carry the load, and of small ledgers |
| A token bucket per member | After one stall, 2,000 full buckets empty at once |
| Replicas push their health | Still grows with the members, and needs a new message |
| A share of a fixed total, which receipts raise (chosen) | `PollShare`. Up to 50 members nothing changes, nor for a context with 1,000 answered batches a second |

Only the last was built. The price, by calculation: the smallest of 2,000 members polls every 20 s, and once a second after it has waited for 200 ms. So it needs one to two seconds to leave a
silent origin, and 30 s to replace a half-open connection. No failover was run with 2,000 members. The Python library still polls at the full rate.

Seven replicas, round trips of 5, 10 and 15 ms, `bank` traffic and 20,000 accounts, on a host that ran nothing else. Cores are those of all processes.

| Code | Members | Rate | p99, ms | Median p99 of the seconds | Worst small member, ms | Cores | `rpc` cores | Packets/s of one site's members | Stolen cores |
|---|---|---|---|---|---|---|---|---|---|
| Before | 2,000 | 5,000 | 199 | 42 | 256 | 14.8 | 4.0 | 21,700 | 5.0 |
| After | 2,000 | 5,000 | 27 | 25 | 47 | 11.1 | 1.7 | 3,400 | 0.1 |
| After | 2,000 | 10,000 | 49 | 35 | 78 | 14.5 | 2.6 | 5,900 | 1.4 |
| After | 2,000 | 20,000 | 136 | 35 | 200 | 19.0 | 3.5 | 10,000 | 0.5 |
| Before | 40 | 20,000 | 51 | 37 | 54 | 17.6 | 3.5 | 11,900 | 2.3 |

"After" has every change of this file. The stolen cores differ, so compare the packets and not the latencies. No run had a miss or an election.
In three of the four runs with 2,000 members, the last second had by far the worst p99. That is when each host of the harness listed 20,000 sockets. It now does so after the load, but the runs were not repeated.
A small member has a few dozen transfers in a run at most, so its p99 is its maximum.

Wrong guess: that the polls were the only cause of the collapse. On a busy host, two runs with the shares (the first without the 200 ms) at 5,000 a second collapsed too, and did not recover while their transfers were retried.
After a stall of 300 ms, every member resubmits and polls its status, and opens connections for that. TLS handshakes then took 2.1 to 2.4 cores. Whether they or the shortage of CPU sustain the collapse is not known.
The first of those runs also showed a fault of the generator: its floor of 100 resubmissions a second per member sent each transfer 34 times, where `--max-resubmit-ratio` is 3. The floors now total 4,000 at most, as with 40 members.

## Signature tables

Only 256 keys had a table, so by Zipf's law a quarter of the signatures of 2,000 members went to libsodium. A table of 396 KB for each would take 790 MB.
Now the 128 most used keys have one, and up to 4,096 others have a table of 55 KB, with a window of 4 bits: 88 additions instead of 56, and 155 MB in all for 2,000 members.

| Keys | Before, us | After, us |
|---|---|---|
| 47 | 1.7 to 2.3 | 1.7 to 2.6 |
| 2,000 | Not measured | 3.6 |
| 5,000 | 28.7 | 7.2 |

These are from `signature_benchmark` with IFMA on a busy host, with three or four runs each. After the change, it registers keys as a replica registers members, so that each gets its table at its first use.

## Other work per member

Three replicas on loopback at 3,000 transfers a second, before the two fixes below:

| | 40 members | 2,000 members |
|---|---|---|
| An idle replica, cores | 0.06 | 0.06 |
| A replica under load, cores | 1.1 | 1.2 |
| All clients' threads, cores | 0.5 | 1.4 |
| A replica's memory, MB | 200 | 460, with 3,400 connections |
| p99, ms | 11 | 15 |

The profile had two loops over all members. Each client checked every 10 ms whether a poll was due, and that interval now follows its share.
Each tick counted the members with a debt, which now happens only while there is one. Neither gain was measured by itself.

## Governance changes and a command's start

With 2,000 members and four currencies, a change adds 283 KB to the history file, and costs a replica 65 to 90 ms of CPU time. Forty changes in a row raised its resident memory from 67 to 220 MB.
`lemark balance` takes 51 ms of CPU time with 40 members, and 94 ms with 2,000. After 40 changes it took 1,010 ms, and now takes 480 (two alternating sets of five runs). The three causes were removed together:

- A command verified the file twice, since the context's first check for a newer file loaded it from genesis. A reload now skips the links that equal known ones.
- Each thread of the parallel verification decoded the link before its own again. A thread now takes consecutive links.
- libsodium's constant-time base64 took 29%. Abseil's, with a comparison against the canonical encoding, replaces it. No secret passes through it.

That is still 10 ms per change, so the goal, a cost that follows what changed, is **missed**. Governors sign the whole configuration and the leaf holds it, so every verifier must hash it.
[Differences in the file](outside-programs.md#governance-with-thousands-of-members) would save bytes but no verification, and a cache of verified links would make a writable directory as trusted as genesis.
[A signed cache](history-cache.md) later removed the cost for commands. What remains is a proposal that is itself a difference, in a later rules version.
