# What an origin admits under overload

**Problem.** A review named three causes of long waits at the origins' RPC threads: admission precedes deduplication and prefers copies, one refusal makes a stream start over, and polls and refusals delay a member's reads.
The third is [fixed](bug-polls-delay-reads.md). The first is small, and the second remains for clients without congestion control.

## Copies and polls already cost less than payments

CPU time in us per request, for 20,480 single transfers with 900 bytes of payload, in messages of 64, at a follower of three replicas. Single runs on a loaded host; the sums include the idle cost of the run's duration.

| Request | Origin, before; after | All three, before; after |
|---|---|---|
| Payment | 32; 35 | 56; 64 |
| Copy with the same bytes | 18; 13 | 20; 16 |
| Copy with a new signature | 24; 18 | 28; 23 |
| Poll of an unknown transfer | 27; 16 | 44; 23 |
| Poll with a receipt | 30; 18 | 43; 22 |

The polls took 2.0 s before, at their limit of 10,000 a second, and 0.65 s after. That explains their difference. The other differences are noise.

So looking up a batch's key before admission was not built. It needs a table that the RPC threads share, and the key of an unverified batch. On three sites, during a surge of 225,000/s, about 2% of the libraries' requests were copies.
Without congestion control, a copy has a position that its successors need, so it must be verified and ordered anyway.

## Clients that keep sending

Three replicas on three cores, `bank` with `--congestion-control false` on 400 connections, 2,000/s and 16,000/s more for 6 s. Single runs with a load average of 80 and a saturated generator, so only the counts mean much. Rates are per second.

| Variant | Requests | Refused unverified | Dropped or refused later | Commits |
|---|---|---|---|---|
| No change | 55,900 | 39,900 | 8,400 | 6,800 |
| An admitted batch outlives its `timeout_ms` by 1 s | 85,100 | 75,400 | 0 | 7,900 |
| That, without the preference for old requests | 32,900 | 19,500 | 0 | 7,400 |
| That with the preference, and 2,000 refusals a second per member instead of 60,000 | 38,000 | 25,000 | 700 | 11,200 |

Such a client resends its backlog from the oldest attempt, which then has a few milliseconds left. The origin admits it, drops it at its timeout, and must refuse all its successors. That is the waste in the fourth column.

None was kept. Each variant executes batches that were abandoned at their origin, and the manual promises that those never execute. Without that part, the last variant [pauses streams](paused-streams.md) until their requests are about to expire, which failed on three sites.
The last variant is the one to try on separate machines if that promise ever changes.

The goal of 90% would be missed even so. In every variant, 26 to 42% of the ordered batches were copies that a successor needed. And a client caps the retry delay at 1 s, so it uploads its backlog at least once a second.
`DISABLED_surge_of_ordered_streams_keeps_goodput` gets 26 to 40% in 12 seeds. In `DISABLED_backlog_of_ordered_streams_drains`, a member at half of the capacity still has 860 to 1,260 open transfers 4 s after a burst. Without positions, the same backlog drains.

Also tried, with congestion control: never refusing a member whose queue is below half of its limit, or below all of it. Goodput was 11,500 and 10,800/s, against 10,700 and 7,000, so within the noise.

## Bounds

The requests that wait for credit had 16 MiB per member and no total, so 31 GiB with 2,000 members. Beyond 256 MiB, a member now gets an equal share of that, so the total stays near 512 MiB.
The debt of reads is at most `read_timeout_ms`, and that of unary calls a minute. The queues of `TaskLoop` and `WorkerPool` are still bounded only by these limits, without an assertion.
