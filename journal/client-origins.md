# Clients choose a nearby origin

## Problem

Once every replica takes writes, a client that still seeks the leader pays a round trip between sites and notices every election.
But the quorum no longer hides a slow replica: its clients wait for it. A plain timeout would fix that, and would also resend
everything during each election or overload. gRPC's poller and a connection from every busy client to every voter cost CPU too.

All figures are from one shared 32-core host at a load average of 70 to 215, in runs of 3 to 6 s. They compare designs at best.
Nothing here was measured on three sites.

## Decisions

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Distance | The least round trip of status polls, per site. It can double in 60 s | The kernel's TCP round trip, which ends at a proxy. A configured site |
| Who polls | One client per context | Every client: 14,000 connections for 2,000 clients |
| The first request | A random voter; polls start 30 ms later | Waiting for polls: seven handshakes for each short command |
| When an origin fails | It is silent, lags or lacks a leader in comparison with a majority, or leaves a batch unanswered while the majority's commit index rises. Suspensions for slowness are limited to one per second and two at once | A plain timeout |
| Returning | Probe the nearer replica, wait for the current one's answers, then switch | Switching at once, which stores duplicates |
| Format version 1 | The leader, at five times the pacing interval | Forwarding, which carries 8 MB/s there |

## Measurements

CPU of the client's threads per transfer, one signature each, 200 connections, 5,000/s, alternating against the same replicas:

| Client | us per transfer | Descriptors |
|---|---|---|
| gRPC, to the leader (334d13b) | 217, 144, 191 | 792 to 959 |
| Own HTTP/2, to origins | 163, 113, 139 | 217 to 315 |

The transport and the routing changed in one commit, so their gains are not separated. The goal, little more than the signature, is
missed. In a profile of `bank` at 5,000/s (369 us per transfer), signing was 8%, `send` 11%, waiting calls 12%, input 13% and TLS handshakes 30%.

`batched` at 1,000/s, one run each:

| Fault | p99 ms | Longest wait ms | Longest read ms |
|---|---|---|---|
| None | 42 | 71 | 45 |
| An origin paused | 54 | 126 | 59 |
| A followers' site paused | 69 | 148 | 165 |
| An origin stopped for 150 of every 180 ms | 52 | 137 | 199 |
| An origin killed | 49 | 157 | 336 |
| The leader paused, with two elections | 705 | 768 | 210 |

Python waited 173 to 194 ms when its origin was paused.

| Transfers/s, alternating | Release | Now |
|---|---|---|
| Gateway | 25,100, 34,000, 37,400 | 26,400, 34,700, 36,800 |
| `submit`, other references than UUIDs | 124,400, 124,900 | 110,300, 131,400 |
| `submit`, UUIDs, each of which is now looked up | 104,600, 115,900, 125,800 | 59,800, 60,900, 55,800 |
| Python list | 20,400, 23,100 | 21,600, 27,800 |
| Python list without `created_at`, which gains from grouped lookups | 245, 248 | 6,800, 7,100 |

## What went wrong

- The first `bank` runs collapsed, with 56% of the client's CPU in libcrypto. The guess was that clients moved too eagerly, so moves
  were spaced. The main cause was a keepalive counter that was never reset, which closed each connection after 3 s (a7def04).
  Counting the reasons for each new connection showed the reconnects, and also that a fixed probe timeout added handshakes to a backlog.
- Python's list fell to 16,000/s. It signed a batch only after the previous one was ordered. It now signs a full batch meanwhile.
- Resetting about 2,900 connections delayed `bank` transfers by up to 9.9 s. Clients of one thread and key now share a connection
  after a failure, and return to their own at one per answer timeout. Streams of reads stay on the shared one.
  The longest wait was then 4.5 to 6.0 s, and 2.5 to 6.8 s with a site paused, at load averages of 120 to 215. Runs without a fault had
  0.07, 1.4 and 2.3 s. So failover with 2,000 connections misses its target on this host, and the gain of sharing is unproven.
- Those returns competed with the handshakes that restore service. Postponing them for 3 s after a lost connection lowered the longest
  wait after a reset to 0.95 and 2.6 s.
- Two thirds of a client's handshake is the key exchange, because this host's OpenSSL configuration prefers P-384. Lemark follows
  the host's preference.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### What the library does

| Concern | Behaviour |
|---|---|
| Batching | A transfer leaves at once if nothing is in flight, or if its batch has reached `max_batch_size` or 256 KiB. Otherwise it leaves with whatever is waiting at the end of the batch interval |
| Choosing the [origin](../docs/architecture.md#terms) | One client per context polls every voter twice a second, from 30 ms after the first request. Until then, requests go to a random voter. Clients spread evenly over the healthy replicas of the site with the shortest round trip. One that reports itself unhealthy is avoided while a majority is healthy |
| Changing the origin | A client has one origin at a time, and resends its unanswered batches in order. It moves to a nearer one only after the current one has answered |
| A silent or stalled origin | Polls become frequent once it has sent the context no receipt for 35 to 100 ms. All clients leave it if a majority answers and it does not, or if it commits or answers nothing for 300 ms while the ledger commits. An election or slow commits cause no resend |
| A slow origin | It is slow if, for 300 ms, it lags a majority, reports twice their queue delay, or takes three times as long as the fastest origin while later entries commit. A tenth of its clients then leave every 50 ms, for as long as it stays slow, unless most replicas have as long a queue. They return gradually after 4 to 32 s |
| A delayed origin | Its `frame_delay_us` is 6 ms above 1.5 times the median for 300 ms, and the median is at most 10 ms. The C++ clients then leave within 0.2 s, and return 4 s after it has recovered |
| A slow link | An origin's timeouts pause while a batch is still arriving there, at 128 kbit/s or more. The replica reports that every 20 ms, with an HTTP/2 `WINDOW_UPDATE` of 1 byte. The Python library polls over a second connection instead. Timeouts also pause while receipts, answers to lookups or, in C++, a page are arriving: for the time that their expected size takes at that rate, and at most two thirds of `timeout`. Reads first try another site, in case only one is slow. `timeout` must cover the upload and the answers, or a page from two replicas |
| A replica that does not serve it | The client moves to another after 2 s without a receipt, or 7 s if the context's other clients get receipts there. Twice the ledger's commit time is added, up to 12 s. A second replica confirms a permanent refusal |
| A lagging replica | `permission_denied` is final only if a majority answers, and no replica reports a later configuration than the request named |
| Half-open connections | A connection that answers no ping is replaced within 3 s |
| Over 50 members, in C++ | Pings and polls are [rarer](many-members.md#clients-polls), unless the context is busy. Among 2,000, a small member polls every 20 s, or every second while it waits, and replaces a half-open connection within 30 s |
| Retries | They repeat the transfer unchanged, after the replica's retry delay plus an exponential backoff with jitter, until `timeout` |
| A postdated transfer | It is retried until `timeout`, and holds up no other. In Python, later calls wait for one that becomes valid within `timeout` if the client has funded one of the member's own accounts |
| A repeated call | A transfer that the same client still has in flight, with or without `created_at`, is not sent again. The call gets the first one's receipt, with `is_replay`. If the first times out, the transfer is retried until the last call's `timeout` |
| A repeated call on another client of the context, in C++ | With the same key and `created_at`, it gets the receipt of whichever is sent first. While that is in flight, the client's later transfers wait, for up to 300 ms in which its origin answers. Then the copy is sent |
| The status of such a transfer, in C++ | A query with `created_at` waits 250 ms for that receipt. A client then sends two such queries at a time |
| Receipts | Each certificate is verified once, each range proof always, and each leaf must equal the transfer that was sent. A wrong answer counts as a failure of that replica |
| Reads | They go to the nearest site, and carry the newest receipted index. A further replica is asked as soon as polls show that the first fails, or else after 300 ms. In C++, the earlier attempts stay open, and the first answers count. None waits for another, except that reads of one account's balance wait for the one in flight, and then share the next |
| Answers without a receipt | A second replica [confirms](../docs/trust-model.md#reads) a balance, a status, a page of a feed, a search and a refusal, so a client must reach two. A read that names its replica gets that replica's view, and only `invalid` and `expired` are confirmed |

| `ClientOptions` field | Default | Meaning |
|---|---|---|
| `max_batch_size` | 1,024 | Most transfers under one signature. Full batches of under 16 KiB in all wait up to a tenth of the latency, to share a packet |
| `min_batch_interval`, `pipeline_depth` | 2 ms, 16 | The batch interval is the larger of `min_batch_interval` and the commit latency divided by `pipeline_depth`. A shorter one lowers latency and costs every replica more signature checks. Above 50,000 entries/s in the whole ledger it grows in proportion, up to four times |
| `uses_congestion_control` | true | The limit below. Only load tests turn it off |
| `shares_requests` | true | Joins repeated calls and status queries across clients. Only load tests turn it off |
| `confirms_reads` | true | The confirmation above. Only load tests turn it off |

A client limits its unanswered batches only while its origin reports congestion, and never because of their latency:

| Signal | Reaction |
|---|---|
| `queue_delay_us` stays above 20 ms | The limit falls by the share of the latency that the excess is, at most by half per round trip, and not below 8 batches. It grows below 20 ms, and ends after 2 s without a queue |
| `OVERLOADED` | The limit halves. The client sends nothing for `retry_delay_ms`, or for a time that doubles up to 1 s while refusals continue. It then resends the refused batches unchanged and in order, to the same origin |
| A balance or status read is refused for overload | The client keeps only as many queries open at that replica as it answers, and pauses if it refuses even two |

The other transfers wait in the client. While the ledger answers, a transfer that has waited almost until its `timeout` fails unsent, with
`overloaded`. If that keeps happening, the wait is limited to a tenth of `timeout`, until the overload ends.
