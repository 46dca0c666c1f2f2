# Measuring what banks send

## Problem

The release's figures came from clients beside a hand-placed leader, one client process with shared state, shared signatures, compressible payloads and the
library's own retries, on machines that were set up by hand. `lemark bench --traffic bank` and `benchmarks/sites.py` replace that method.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A burst | A member has 3 times its rate in a random tenth of the 100 ms slots, on top of Poisson arrivals. The largest member's burst is 1.35 times the total | Hundreds of transfers at one instant. By estimate, signing and sending 200 takes a client thread 10 to 20 ms, so the p99 would measure the generator. Bulk files cover that case, with their own latency |
| Resubmission | Every 300 ms, with a status poll. An attempt is abandoned after 1.2 s, and a member resubmits at most 3 times its rate | No limit: after 10 s without service at 25,000/s, that is 830,000 signatures a second, over 20 cores for signing alone. The limit makes the storm milder than the worst, and the release still collapses |
| Several generators | Each takes whole members, and pays only among them. The reports carry histogram buckets | Payments across processes need a merged table of 1,000,000 balances, and cost a replica the same. Percentiles cannot be averaged |
| Real connections | One `Client` each, and a count of the established sockets | Trusting the library, whose transport can change |
| Control of the hosts | The same command on each, with barriers that carry only data | A remote shell |
| Delays on one host | A network namespace and a TUN device per site, and a small router | This kernel has no netem. A TCP proxy cannot tell a client's site, since all clients use the addresses in genesis |

## What went wrong in the method

| Symptom | Cause | Change |
|---|---|---|
| The echo's p99 was 880 to 1,320 ms, beside a ledger at 50 ms | Three Python threads per path, on every path, idle ones too | One event loop, and only the paths that carried load: 15 to 333 ms |
| It was still often above the ledger's own p99 | Probably the deletion of the run's data just before it | It runs before the deletion: mostly 11 to 50 ms |
| Three of the five runs that followed etcd were disturbed. Two had stalls of 200 to 550 ms for 10 to 15 s, and one collapsed before its fault | My guess is that a virtual machine stalls while it frees gigabytes | A pause of 3 s per GB freed. No run followed etcd after that, so its effect is unmeasured |
| With the same leader, the p99 before a fault was 46, 72, 154 and 152 ms in four consecutive runs | Probably other tenants: that machine's stolen time was 58% of its busy time | The report has the stolen cores |
| On one host at a load average of 130, seven replicas with 2,000 connections time out, the release too | The router waited for a core for 9 s of 12 | None. Three replicas complete it. The full size is untested on an idle host |

## The release, 7c88a75

Two sets of virtual machines, each with seven replicas of 8 cores in sites of 3, 2 and 2, round trips of 5, 10 and 15 ms, CUBIC, and a validator of 2 cores.
The first set had six member hosts of 8 cores, and ran `bank`, T3 and the lost site. The second had three, and ran the rest of `batched`. The generator had the gRPC client library.
T1, T2, T7 and the bulk files had 1,000,000 accounts, the other cases 100,000. Nobody placed the leader, except for the network faults.

All 61 runs without a power loss passed the balance check, and had the verdict `valid`. Latencies are in ms, for the worst site. Single runs are listed in order, with the leader's site.
Trial runs from before the echo's corrections are omitted, and a missing import in the script lost the reports of 18 more, which were repeated.
**The machines were noisy.** Other tenants took 0.7 to 2.8 cores of the worst machine in each run that measured it, and etcd's rate doubled between the first and the third round.

### Rates

| Case | Offered/s | Runs | Completed/s | p99 | Echo's p99 |
|---|---|---|---|---|---|
| T1, `bank` | 5,000 | 3 of 60 s | All | 91 (b), 73 (c), 67 (c) | 25, 23, 21 |
| | 10,000 | 3 of 60 s | All | 71 (a), 98 (c), 98 (b) | 14, 20, 18 |
| | 25,000 | 3 of 60 s | 1,544 (b), 1,672 (c), all (a) | Timeout, timeout, 52 | 49, 25, 29 |
| etcd, single puts | 384 outstanding | 3 of 60 s | 11,900, 15,600, 22,900 | 74, 62, 40 | 25, 38, 131 |
| | 3,072 outstanding | 3 of 60 s | 20,000, 22,000, 43,000 | 401, 360, 207 | 71, 151, 89 |
| T2, `batched` | 25,000 | 3 of 60 s | All | 78 (b); after etcd, 436 (b) and 285 (c) | 25, 28, 31 |
| | 100,000 | 3 of 60 s | All | 68, 2,818, 68 (all a) | 117, 16, 37 |
| | 200,000 | 3 of 60 s | All (c), 188,000 (c), 193,000 (a) | 123, timeout, timeout | 71, 119, 122 |
| etcd, 128 puts per request | 96 outstanding | 3 of 60 s | 27,000, 23,800, 20,400 | 967, 1,057, 1,130 | 2,126, 680, 125 |
| T3, incompressible | 25,000 | 1 of 15 s | All | 52 (a) | 32 |
| | 50,000 | 1 of 15 s | All | 123 (a) | 93 |

No rate of T1, T2 or T3 has a median p99 within 50 ms. I expected `bank` never to reach 25,000/s. With the leader in site a it did, and in T7 it once carried
45,000/s for 30 s at a p99 of 240 ms. That run stayed below the 300 ms of the timer, and had no resubmission at all. The limit is a cliff at that timer, not a rate.

### Steady load and faults

`batched` at 25,000/s unless stated, in runs of 13 to 30 s. Every transfer was receipted.

| | Case | Result |
|---|---|---|
| T4 | `bank` for 10 minutes | Not run. Two of the three runs of 60 s collapsed |
| | Site a is lost | p99 73, reads 115; the generator reported a limit |
| | `bank` at 5,000/s beside files of 50,000 | p99 45 (a); the slowest file took 1,038 |
| T5 | Leader killed | Longest wait 301, 225, 273 |
| | Leader paused | 508, 524 |
| | Leader cut off | 539 |
| | Its site killed | 335, 305 |
| | Its site's replicas cut off | 634 |
| | Handover | 92, 148 |
| | Leader killed, `bank` at 5,000/s | 2,211, 2,476, 2,844; normal after 3 s |
| | Leader paused, `bank` at 5,000/s | 1,999, 3,251, 1,856; normal after 3, 5 and 2 s |
| T6 | The leader's syncs take 40 to 300 ms | p99 57, 58, under a new leader |
| | The leader runs for 20 ms in 100 | p99 291, 229; it stays the leader |
| | The leader loses 2% of its packets | p99 196, but 154 before the fault: inconclusive |
| | The leader hears no replica | Longest wait 755, then p99 62 |
| T8 | All replicas are killed and restarted | First receipt after 989, 996, 829 |
| | All lose power, within 3.5 s | First receipt about 2 s after the restart; verdict `partial` |
| | A follower returns 1,250,000 behind | Caught up and voting after 6.6, 8.2 and 6.2 s; the live p99 did not rise |
| | 20,000,000 behind | Not run |
| T9 | The leader dies with a tail, at 100,000/s | First certificate after 49, 23, 26. The default limit stops the tail at 16,000 entries, not 50,000 |

The faults of a follower were not run.

### T7 and the collapse

`bank`, in runs of 60 s with the fault at 10 s.

| Case | Offered/s | Receipts/s in the last 5 s | Notes |
|---|---|---|---|
| **The leader is killed** | 25,000 | **4,810** | p99 69 before. Receipts resume after 229 ms, yet 899,000 of 1.5 million transfers time out, after 5.3 million resubmissions. 39 were rejected, probably for lack of the funds that the others would have brought |
| | 10,000 | 6,261, 4,350, 9,125 | None recovered. The third had collapsed before the kill |
| No fault, leader in b or c | 25,000 | 63, 85 | The first two runs of T1 |
| All replicas are down for 10 s | 5,000 | All | Normal 6 s after the restart |
| One member adds 40,000/s for 30 s | 5,000 | 3,884 | Goodput 4,543 during the surge. The others keep a p99 of 70, but that member is still not served 20 s after it. No election |
| All members send 45,000/s for 30 s | 5,000 | All | Not an overload: I had guessed a capacity of 15,000/s, and it served everything |

In the collapsed runs, 1 to 17 of the 21 generator processes reported a limit, so the storm was weaker than scheduled. They used up to 33 of their 48 cores,
and 5 to 8 in steady runs at 5,000 to 10,000/s. Three of the six `bank` runs of T5, and the outage, reported a limit too.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Load generator

| Option | Default | Meaning |
|---|---|---|
| `--rate`, `--duration` | 1,000, 10 | Transfers per second, and seconds |
| `--traffic` | `custom` | `bank` or `batched` change the defaults: see [Traffic](../docs/cli.md#traffic) |
| `--payload` | `xml` | Varied pacs.008.001.08, which compresses 4 to 6 times at 1 KB and less when larger; `random`; or `mixed` |
| `--payload-bytes` | 1,024 | Up to 61,440; `xml` needs 1,000 |
| `--transfers-per-signature` | 1,024 | The most transfers in a batch. The report gives the mean |
| `--read-fraction`, `--read-kind` | 0.05, `mixed` | Reads come in addition to `--rate`: `balance`, `status`, `receipt`, or `old-receipt` for that of a random account's funding |
| `--accounts` | 10,000 | Accounts in all |
| `--connections` | One per member | Submitting connections in all. By default an independent member has one per 40,000 transfers/s |
| `--members` | All with a key | Comma-separated names |
| `--validator` | That of a local cluster | `host:port` of the live validator |
| `--metrics` | Those of a local cluster | `host:port` of each replica's `/metrics`, for the stage latencies |
| `--record F` | | Saves every request and answer |
| `--workload F` | | Replays a schedule instead |

### Traffic

| Option | `bank` | `batched` | Meaning |
|---|---|---|---|
| `--independent-members` | Yes | Yes | Members share no verified certificates or knowledge of the replicas. They share the `--threads`, except a `--surge-member` |
| `--accounts` | 1,000,000 | 1,000,000 | |
| `--uuid-references` | Yes | Yes | References are UUIDs. `=false` turns this and the next two off |
| `--identities` | Yes | Yes | Each transfer signs the identity of a pacs.008 with its own message ID, as the gateway does |
| `--confirm-reads` | Yes | Yes | A second replica confirms each read, as in the libraries |
| `--transfers-per-signature` | 1 | | |
| `--connections` | 2,000 | | `open_connection_count` in the report counts the established sockets |
| `--payload` | `mixed` | | 150 bytes plus an exponential part, with a mean of `--payload-bytes` and at most 8 times that. Half are pacs.008, half random |
| `--burst-factor` | 3 | | Poisson arrivals. In a random tenth of the 100 ms slots, a member sends at this multiple of its rate in the others |
| `--resubmit-interval` | 0.3 | | Seconds until a transfer without a receipt is sent again on the next connection, and its status polled. An attempt is abandoned after four intervals |

These options apply to any traffic:

| Option | Meaning |
|---|---|
| `--congestion-control false` | Clients send every new transfer at once, whatever their origin reports, like those of other libraries. Refused batches are resent after the retry delay |
| `--share-requests false` | Every resubmission and poll is sent, as from separate processes. `--congestion-control false` implies it |
| `--max-resubmit-ratio` | A member resubmits at most this multiple of its rate, 3 by default. A larger backlog takes turns |
| `--bulk-transfers N`, `--bulk-interval S` | Every S seconds the next member submits a file of N transfers at once, in batches. `bulk` in the report has their latency, apart from the single payments' |
| `--surge-rate`, `--surge-start`, `--surge-duration`, `--surge-member` | Further load for a time, from one member or from all |
| `--feeds` | Every member follows its incoming payments, with payloads. `feeds` in the report has the latency from the scheduled send to the creditor |
| `--ledger-wide` | Rates, accounts and connections are totals of all the ledger's members, and this process sends the part of `--members`. Its transfers stay among those members |
| `--coordinated` | Prints `ready` after the setup and `finished` after the load, and reads a line after each. The load starts 1 s after the first. The report has histogram buckets, which [sites.py](../benchmarks/README.md#several-sites) merges |
