# Files, the gateway, Python and the audit in 1.3.0

## Problem

Format version 4 and confirmed reads changed every interface, and none had been timed since release 1.1.0. Nothing timed one pacs.008 per HTTP request at all, although that is how a bank's core system sends payments.
The first runs, on a host with a load average of 25 to 35, gave 18,200 pacs.008 transfers/s from a file, against 67,600 in 1.1.0, and 8,600 requests/s, against 59,000 for JSON.

## Changes

Each gain is from single runs on that shared host, whose load average rose to 60, so only large ones show.

| Change | Cause | Gain by itself |
|---|---|---|
| `KeyPipeline` computes a file's transaction keys on up to seven threads | They parse each payload again, and took 49% of the CPU time, on the thread that reads the file | 18,200 to 48,300 transfers/s |
| The gateway's requests share a read per millisecond, one `MemberDirectory` and one `BranchAdmissions` | Each made its own read, of which a replica serves a member 10,000 a second, and built four maps of all members | 8,600 to 10,200 requests/s. With 2,000 members, the rate now equals that with 40 |
| A thread reuses its XML parser | libxml2 creates and frees each under a global lock, with 34% of the gateway's samples in it | 10,200 to 13,100 at a load average of 56; 42,000 on an idle host |
| `watch --json` escapes a receipt by lines | `Json::dump` took 31% | 60,000 to 82,000 entries/s against 1.2.0, on an idle host |
| Python starts a balance's or unprovable status's second call with the first | It waited for two barriers in sequence | None on one host, where the interpreter is the limit. It saves a barrier between sites, which was not measured |
| Python shares its polls as [C++ does](many-members.md#clients-polls) | Each of 2,000 members would poll at the full rate | Not measured |
| The audit prepares transfers on its pool | 10% of the executing thread | 603,000 to 651,000 transfers/s, on two idle machines |

Wrong guess: that the member's quota of reads was the gateway's limit, because the rate was just below it. Sharing the reads gained little until the parser's lock was gone.

Python's feed pages are not paired. Two pages at once would halve a slow link, and the second request's wait depends on the first answer.

## Misses

| Figure | Bottleneck |
|---|---|
| The audit: 651,000 transfers/s, against 962,000 in 1.2.0 | Storing permanent keys takes 30% of the executing thread, over half of it in growing the index of each new table. The last snapshot's build, with its key merges, then runs alone for 0.7 s. Allocating an index at once would stall a replica's thread at each snapshot |
| CSV: 145,000 transfers/s, against 222,000 in 1.1.0 | The check takes 3 us per row. Sending is bound by the client's thread, and `TransferMerger` and `OpenTransfers` each keep an entry per transfer, for 2 us together |
| pacs.008 files: 49,800 transfers/s, against 67,600 | One thread parses the file, at 11 us per transfer, and nothing is sent before it ends |
| Scattered entries: 14,700/s in a feed, against 21,200 | Two replicas build each proof. Not profiled |
| Python: 28,700 transfers/s, against 35,500, and feeds 10% slower than 1.2.0 | Not profiled. 1.2.0 sends no faster |
| A pacs.008 over HTTP takes a read more than the goal allows between sites | Omitting the read needs a signed condition on the configuration's number, which execution enforces. That changes the format in every implementation |

The figures of 1.1.0 are from another machine of the same type.

## Every small request

In ms, with the method of [docs/performance.md](../docs/performance.md#one-request-at-a-time). Two of the three runs of 1.2.0 were up to 85% slower than the third, for no known reason, so the page shows the third.
On another machine, three runs of 1.2.0 agreed with it: `watch` took 49 ms against 62, the audit 91 against 120, and CSV files gave 114,000 transfers/s against 142,000.

| | 1.3.0 | 1.2.0 |
|---|---|---|
| `lemark transfer` | 44 (53) | 88 (94) |
| `lemark balance` | 42 (45) | 55 (59) |
| `lemark status` | 39 (40) | 47 (51) |
| `lemark receipt verify` | 20 (21) | 24 (29) |
| `lemark submit`: one CSV row | 63 (72) | 100 (108) |
| One pacs.008 | 83 (86) | 115 (126) |
| 100 of them | 119 (120) | 174 (183) |
| `lemark statement export` | 84 (86) | 99 (110) |
| `lemark statement verify` | 21 (22) | 24 (26) |
| `lemark watch --no-follow` | 54 (59) | 63 (80) |
| `lemark audit` | 119 (119) | 108 (114) |
| HTTP: a JSON transfer | 4.0 (4.3) | 5.3 (5.6) |
| A pacs.008 | 5.6 (6.0) | 18 (19) |
| A balance | 1.3 (1.4) | 2.3 (2.3) |
| A status | 1.2 (1.2) | 1.5 (1.5) |
| Python: a new client and its first transfer | 38 (43) | 50 (55) |
| A further transfer | 7.4 (7.7) | 10 (11) |
| A balance | 3.0 (3.2) | 3.7 (4.2) |
| A status | 1.8 (1.9) | 2.1 (2.3) |
| An unknown reference | 2.7 (3.0) | 3.6 (3.9) |
| An empty feed page | 2.9 (3.2) | 3.5 (3.9) |

## A replica with a billion keys

[permanent-key-store](permanent-key-store.md) had measured only the store. `old_ledger.py keys` now gives those keys to a running replica.
Beside the [idle host's figures](../docs/performance.md#an-old-ledger), two series were disturbed. On a busy host at 100,000 transfers/s, a restart took 6.1 (7.4) s.
On a machine whose virtual CPUs waited for 1,200 s in all, it took 11.6 (11.8) s, which misses the goal.
