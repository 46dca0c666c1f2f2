# UUID payments timed out although others settled

**Found by** an independent tester (a model) of the [barrier before a reference check](bug-lagging-reference-check.md), which had caused it.

| Trigger | Cause | State |
|---|---|---|
| Slow links delay every barrier beyond `read_timeout_ms` | The check failed like a read, and each retry began a new barrier | Fixed |
| A bare majority lacks links between its followers | Only the leader can finish a barrier, and a payment needs two checks | Open |

**Fix.** A check waits for its barrier for 128 election timeouts, which is as long as slow links may delay a commit. The barrier still begins after the call, so the check is as strict as before.

**Cost.** A replica that knows a leader but reaches no majority holds each check for 38 s instead of 2 s, up to a [limit per member](bug-held-checks-memory.md). Those calls count toward the member's limit of active calls, even after their cancellation. Clients ask another replica meanwhile.

**What remains.** On slow links, the barrier takes about as long as a commit. With saturated links of 200 kB/s, a plain payment took 12 s, one with a UUID 17 s, and another exceeded its `timeout` of 25 s.

| Design for the open case that was not built | Why |
|---|---|
| The follower accepts the leader's barrier, or the client accepts one check | A bad leader alone could then confirm a paid UUID |
| The leader relays the other followers' replies | They would need signatures, which changes the protocol |
| The follower requests a nonce entry, and waits for its commit | Checks would append to the ledger, by a step that exists for a replica's recovery |

**Tests.** `test_uuid_settles_although_barriers_exceed_the_read_timeout` in `tests/integration/test_slow_links.py`. The other case, which [format version 4](client-streams.md) fixed, is `tests/integration/test_uuid_without_barriers.py`.
