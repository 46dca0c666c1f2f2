# A member's polls and refusals delayed its other reads

**Found** by a design review, after a run on three sites at 75,000/s in which the largest member's writes waited 3.4 s and its reads 21 s.

**Causes.**

- Polls and other reads shared 10,000 calls a second. Each `Read` stream could reserve 256 queries ahead, so 400 streams made a debt of 10 s, and every read of the member waited for all of it.
- A waiting poll paused its stream, and counted toward the member's 4,096 calls in progress.
- Each refused batch was charged to the input limiter of all the member's sockets.
- Polls were paced only while the origin's window was saturated, which it need not be while admission refuses requests. Paced reads failed only after their timeout.

**Fix.** Polls and refusals have limiters of their own. A waiting poll pauses no stream, and is no call in progress. A refusal pauses only its own stream.
A call whose delay would exceed its timeout is refused at once, and adds no debt. Reads are also paced during retry delays, and one behind half a timeout of its party's own is refused at once.

| One member polls on 400 streams; three replicas, two alternating pairs | Before | After |
|---|---|---|
| Its own balance read | 10.3 s, four times | 14 to 23 ms |
| Another member's payment, median | 15; 15 ms | 8; 19 ms |

The run with 21 s was not repeated, so this cause fits it but is not proven: later runs of 1.4.0's library sent few polls, and the p99 of their reads was 0.1 to 0.3 s before this fix.

**Cost.** A party may now start 30,000 polls a second beside its 10,000 other calls, which is about 0.5 cores of a replica without a backlog of writes.

**Tests.** `test_waiting_polls_delay_no_other_read_of_their_stream`, `test_read_beyond_the_call_rate_is_refused_if_it_would_time_out`, `ReadSchedulerTest.RefusesAtOnceWhatWouldTimeOut` and `RateLimiterTest.RefusedEventsAddNoDebt`.
The limiter of refusals has no test: it acts only beyond 60,000 a second of one member.
