# Where the leader runs, and how soon it is replaced

With round trips of 5, 10 and 15 ms, the worst origin's network time per commit is 10 ms with the leader in site a, and 15 ms in b or c.
In 1.0.0, the follower whose random timeout ended first led until it failed, and nothing replaced a leader that was only slow.

| Question | Chosen | Rejected without building it |
|---|---|---|
| Distances | Probes with a random nonce; the minimum of 16 counts, and the larger of the two ends' reports | A preferred site in the configuration: nobody keeps it current. Echoed timestamps: half the messages, but a peer can claim any distance |
| Who stands first | The best-placed follower after exactly one timeout, and the next 20 ms later | A random order and then a handover: two interruptions. A shorter timeout: more false elections under load |
| A slow leader | Its followers' median probe delay, compared with that of the other replicas | Commit latency or queue length: both also rise in an overload |
| False reports | The gain is computed again without each replica. One that depends on a single replica moves leadership once an hour, and former leaders back off exponentially | Only corroborated gains: with one replica per site, there are none |

## The path of a failover

One timeout (300 ms, counted from the last heartbeat; none after a closed connection), up to one tick (10 ms), a round trip for pre-votes,
two syncs and a round trip for votes, three one-way trips to announce the term, subscribe and get its first frame, and one commit.
A voter that grants a pre-vote now defers its own by 80 ms, once, because a split vote costs another timeout. A leader that resigns without a successor
no longer costs a timeout either.

Longest wait in the simulator, at 200 transfers a second from all surviving origins, over 10 seeds each (20 for the site). These are not cluster measurements.

| The leader | ms |
|---|---|
| Hands over | 16 to 32, and up to 50 from a far site |
| Is killed | 33 to 58. It was 283 when a last heartbeat arrived after the notice of the closed connection |
| Is paused or cut off | 302 to 347 |
| Loses its site | 343 to 388 |

## The cost of a far leader

A leader in site b or c was reported to cost 15 ms more than its distance explains. Single runs of 10 s on three sites, with `batched` at 25,000/s, in ms:

| The leader is in site | a | b | c |
|---|---|---|---|
| 1.0.0: p50 of the members beside the leader | 28.4 | 33.0 | 32.4 |
| 1.0.0: p99 of the worst site | 51 | 62 | 58 |
| 17beb3c: p50 of the members beside the leader | 24.7 | 18.2 | 27.0 |
| 17beb3c: p99 of the worst site | 47 | 54 | 50 |
| 17beb3c: the leader's commit stage | 10.1 | 8.9 | 16.2 |

The commit stage follows the round trip to a majority, which is 5, 5 and 10 ms. The extra 15 ms appeared in neither version, so its cause is not known.

## A wrong guess

Comparing the leader's probe delay with the followers' was meant to rule out overload by itself. With every replica running 20 ms of each 100,
the term still changed: pauses with a fixed phase delayed all 16 probes of some links, and so looked like distance. The slowness check was
the first suspect, wrongly. Each replica now reports how late its own timers run, and a link's distance does not rise meanwhile.

## Not covered

A leader whose pool is starved while its replica thread answers promptly is not detected, nor is a slow leader above `max_direct_bytes_per_second`.
A single broken link to the leader moves nothing; the clients of that origin fail over.

## Rules in release 1.3.0

The manual has what users need. These are the details for maintainers.

### Leader placement

Each replica probes the leader every heartbeat interval and its other peers every third, or less often with over eight replicas, and sends them its round trips and its health.
From these, it estimates each voter's commit latency as the leader: from the worst origin to it, on to a majority, and back to that origin.
The leader adds 1 ms per 4% of processor time that the voter's hypervisor steals, and forgives itself 2 ms of that.

| The leader hands over if | For | Except |
|---|---|---|
| Another replica's estimate is lower by 2 ms and 12% | 1.2 s | While its own clients have a backlog, or commits wait for slow links or syncs of over 75 ms. For 15 minutes after an operator has transferred leadership to it. A gain that depends on one replica's reports causes one handover an hour at most |
| Most followers get its replies 15 ms late, and four times as late as each other's | 450 ms | While frames exceed half of `max_direct_bytes_per_second`, or if it has been slow ever since it replaced a slow leader. Both indicate overload |

The successor is the best-placed voter that is not lagging, slow, draining or distrusted. A former leader is excluded for 10 s, and twice
as long each further time, up to 41 minutes. The times scale with `election_timeout`. Slow syncs alone cause no handover, because no commit
waits for the leader's own co-signature.
