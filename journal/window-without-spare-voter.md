# A slow survivor of a lost site shrinks the windows

## Problem

On three sites at 25,000/s, the leader's site was paused or killed in ten runs. In six, the longest wait was 0.25 to 0.42 s. In the others it was 1.8, 2.4, 2.6 and 12.9 s, and release 1.3.0 had three such runs beside them.
The election took as long in all. The waits began up to 7 s later, whenever other tenants took 4 to 5 cores from one of the four remaining machines.

Every commit then needs that machine, and took 80 to 170 ms instead of 30. An origin's window reads any latency above its round trips plus 50 ms as a queue that it has caused, and shrinks by that ratio in each round trip.
The latency did not fall with it. So the windows reached their floors, the ledger completed 12,000 to 17,000/s on two busy cores of eight, and the banks' resubmissions did the rest.

`T6-leader-starved,lost-site=a` shows it on purpose. My first guess had been that clients were slow to leave the paused site; their stages showed that they had left it within the first second.

## Options

| Option | Judgement |
|---|---|
| A floor from the highest recent rate | The floors are capped at 1 MiB, and this needs 3 MiB. Near the capacity, a higher cap would keep a queue of 250 ms for small members |
| Probe whether a lower window lowers the latency | It covers every cause, but is a further controller, whose probes cost goodput when it is scarcest. Not built |
| Followers report their delay, as they do for syncs | The slow machine's own stages explained only a third of it. The rest was before its sockets |
| **150 ms more while no voter is spare** | Chosen. With a spare voter, the quorum hides a slow machine. Without one, its latency is expected |

It applies while at most a bare majority answers the origin's probes. Its cost is that small members can wait up to 150 ms longer in an overload during that time.

## Result

Site a is down, and one survivor is slow, at 25,000/s. Two alternating runs each, with an earlier condition that required exactly a bare majority:

| The survivor runs for | | Receipts/s | Longest wait, s |
|---|---|---|---|
| 20 ms of every 100 | Before | 13,800; 18,600 | 9.8; 9.4 |
| | After | 25,000; 23,300 | 5.8; 4.9 |
| Half of the time | Before | 24,000; 24,700 | 0.20; 0.89 |
| | After | 24,500; 25,900 | 0.22; 0.24 |

A fifth of a machine is about what 25,000/s needs, so that case keeps a backlog. [The runs that lose a site](speed-of-version-5.md#after-the-work) were repeated afterwards.

`slow_survivor_of_a_lost_site_causes_no_backlog` has a longest wait of 0.16 s, and of 1.5 s without the allowance.
